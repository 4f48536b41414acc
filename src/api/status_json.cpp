#include "api/status_json.hpp"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "records/record_json.hpp"

namespace pomona::api {
namespace {

namespace json = boost::json;

json::object format_counters(const control::Counters& counters) {
  return {{"created_call_count", counters.created_call_count},
          {"deleted_call_count", counters.deleted_call_count},
          {"refused_call_count", counters.refused_call_count},
          {"reaped_call_count", counters.reaped_call_count},
          {"detached_leg_count", counters.detached_leg_count},
          {"repinned_call_count", counters.repinned_call_count},
          {"engine_failure_count", counters.engine_failure_count},
          {"mapping_commit_count", counters.mapping_commit_count},
          {"takeover_count", counters.takeover_count}};
}

json::object format_relay(const RelayDescription& relay) { return {{"name", relay.name}, {"api_url", relay.api_url}}; }

json::object format_voter(const failover::VoterStatus& voter) {
  return {{"name", voter.name},
          {"state", to_string(voter.stage)},
          {"listed", voter.is_listed},
          {"omitted", voter.is_omitted},
          {"control_reachable", voter.is_control_reachable},
          {"media_reachable", voter.is_media_reachable},
          {"round_trip_ms", to_milliseconds(std::chrono::round<std::chrono::microseconds>(voter.round_trip))}};
}

json::object format_quorum(const failover::QuorumStatus& quorum) {
  json::object survives;
  for (const auto& [failure, is_survived] : quorum.list_survived_failures()) survives[failure] = is_survived;
  return {{"has_quorum", quorum.has_quorum},
          {"tolerated_voter_failures", quorum.tolerated_voter_failure_count},
          {"survives", std::move(survives)}};
}

json::object format_group_status(const control::GroupStatus& group) {
  constexpr std::array kStateNames{"up", "silent", "gone"};
  return {{"id", to_underlying(group.id)},
          {"state", kStateNames.at(to_underlying(group.state))},
          {"same_configuration", group.has_same_configuration}};
}

json::object format_fleet(const control::FleetStatus& fleet) {
  return {{"synchronized", fleet.is_synchronized},
          {"claim_count", fleet.claim_count},
          {"pending_leg_count", fleet.pending_leg_count},
          {"groups", format_array(fleet.groups, format_group_status)}};
}

}  // namespace

std::string_view get_role_name(Role role) {
  switch (role) {
    case Role::joining:
      return "joining";
    case Role::standby:
      return "standby";
    case Role::active:
      return "active";
    case Role::table_lost:
      return "table_lost";
  }
  std::abort();
}

std::string_view get_event_type_name(control::Event::Type type) {
  using enum control::Event::Type;
  switch (type) {
    case takeover:
      return "takeover";
    case step_down:
      return "step_down";
    case engine_up:
      return "engine_up";
    case engine_down:
      return "engine_down";
    case repin:
      return "repin";
    case call_reaped:
      return "call_reaped";
    case call_detached:
      return "call_detached";
    case call_reattached:
      return "call_reattached";
    case call_wrong_source:
      return "call_wrong_source";
    case call_failed:
      return "call_failed";
    case call_ended:
      return "call_ended";
    case call_unpinned:
      return "call_unpinned";
  }
  std::abort();
}

json::object format_engine(const control::EngineStatus& engine) {
  return {{"name", engine.name},
          {"failure_domain", engine.failure_domain},
          {"media_address", to_string(engine.media_address)},
          {"up", engine.is_up},
          {"connected", engine.is_connected},
          {"draining", engine.is_draining},
          {"capacity", engine.capacity},
          {"quota", engine.quota},
          {"load", engine.load},
          {"call_count", engine.call_count}};
}

json::object format_event(const TimedEvent& timed_event) {
  const control::Event& event = timed_event.event;
  return {{"type", get_event_type_name(event.type)},
          {"time", records::format_time(timed_event.time)},
          {"epoch", to_underlying(event.epoch)},
          {"subject", event.subject},
          {"cause", event.cause},
          {"call_count", event.call_count},
          {"duration_ms", std::chrono::ceil<std::chrono::milliseconds>(event.duration).count()}};
}

std::string serialize_event(const TimedEvent& timed_event) {
  std::string text = json::serialize(format_event(timed_event));
  const std::string& record = timed_event.event.record;
  if (!record.empty()) text.insert(text.size() - 1, ",\"record\":" + record);
  return text;
}

json::object format_group(const GroupDescription& group) {
  return {{"group", to_underlying(group.id)},
          {"address", group.address ? json::value(to_string(*group.address)) : json::value()},
          {"prefixes", format_array(group.prefixes, [](const Ipv4Prefix& prefix) { return to_string(prefix); })},
          {"api_urls", format_array(group.api_urls, std::identity())}};
}

json::object format_status(const RelayStatus& status, const std::vector<RelayDescription>& relays,
                           const std::vector<TimedEvent>& failovers) {
  return {{"name", status.name},
          {"group", to_underlying(status.group)},
          {"role", get_role_name(status.role)},
          {"epoch", to_underlying(status.epoch)},
          {"feature_level", to_underlying(status.feature_level)},
          {"serving", status.control.is_serving},
          {"call_count", status.control.call_count},
          {"direct_call_count", status.control.direct_call_count},
          {"unpinned_call_count", status.control.unpinned_call_count},
          {"free_slot_count", status.control.free_slot_count},
          {"admissible_cost", status.control.admissible_cost},
          {"active", status.active.empty() ? json::value() : json::value(status.active)},
          {"standbys", format_array(status.standbys, std::identity())},
          {"unhealthy_standbys", format_array(status.unhealthy_standbys, std::identity())},
          {"joining", format_array(status.joining, std::identity())},
          {"disk_error", status.disk_error.empty() ? json::value() : json::value(status.disk_error)},
          {"relays", format_array(relays, format_relay)},
          {"voters", format_array(status.quorum.voters, format_voter)},
          {"quorum", format_quorum(status.quorum)},
          {"engines", format_array(status.control.engines, format_engine)},
          {"fleet", format_fleet(status.control.fleet)},
          {"counters", format_counters(status.control.counters)},
          {"failovers", format_array(failovers, format_event)}};
}

}  // namespace pomona::api
