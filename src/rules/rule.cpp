#include "rules/rule.hpp"

#include "common/prefetch.hpp"

namespace pomona::rules {
namespace {

void decode_leg(const proto::LegState& state, const LegDescription& description, Leg& leg) {
  static_cast<LegDescription&>(leg) = description;
  leg.slot = LegSlot{state.slot()};
  leg.ssrc = Ssrc{state.ssrc()};
  leg.is_detached = state.is_detached();
  leg.is_rtcp_detached = state.is_rtcp_detached();
  leg.is_unconfirmed = state.is_unconfirmed();
  leg.awaits_groups = state.awaits_groups();
  leg.is_claim_pending = state.is_claim_pending();
  leg.challenge_number = state.challenge_number();
}

}  // namespace

LegEndpoints Leg::list_held_endpoints() const {
  if (!holds_endpoint()) return {};
  if (is_rtcp_detached || remote_rtcp == remote || !remote_rtcp.is_specified()) return {remote};
  return {remote, remote_rtcp};
}

const Leg& Rule::get_leg_or_unused(std::size_t index) const {
  static const Leg kUnused{kUnusedLeg};
  return index < legs.size() ? legs[index] : kUnused;
}

void CallSet::add_rule(Rule& rule) {
  rule.call_set_index = rules.size();
  rules.push_back(&rule);
  load += rule.cost;
  if (rule.cost > 1) loads_by_cost[rule.cost] += rule.cost;
}

void CallSet::remove_rule(const Rule& rule) {
  const std::uint32_t index = rule.call_set_index;
  rules[index] = rules.back();
  rules[index]->call_set_index = index;
  rules.pop_back();
  load -= rule.cost;
  if (rule.cost > 1) {
    const auto entry = loads_by_cost.find(rule.cost);
    entry->second -= rule.cost;
    if (entry->second == 0) loads_by_cost.erase(entry);
  }
  if (!rules.empty()) prefetch_line(&rules.back()->call_set_index);
  // A re-pin removes all rules in a row, and only adjacent prefetches walk the page table in parallel.
  if (rules.size() % kPrefetchBurstSize != 0 || rules.size() < 2 * kPrefetchBurstSize) return;
  for (const Rule* other : std::span(rules).last(2 * kPrefetchBurstSize).first(kPrefetchBurstSize))
    prefetch_line(&other->call_set_index);
}

void decode_rule(const proto::PutRule& command, const CallDescription& call, Rule& rule) {
  rule.pin = {static_cast<EngineIndex>(command.engine()), PinToken{command.pin_token()}};
  rule.direct_token = PinToken{command.direct_token()};
  rule.maps_payload_types = call.maps_payload_types;
  rule.cost = call.cost;
  rule.is_emergency = call.is_emergency;
  rule.is_ringing = call.is_ringing;
  rule.liveness = static_cast<std::uint8_t>(call.liveness);
  rule.version = command.version();
  rule.creation_time = GroupTime(command.creation_time_us());
  rule.service_start_time = GroupTime(command.service_start_time_us());
  rule.has_request_order = call.request_order.has_value();
  rule.request_order = call.request_order.value_or(0);
  rule.call = call.serialized;
  rule.recordings.assign(command.recordings().begin(), command.recordings().end());
  rule.engine_history = decode_engine_history(command);
  rule.creation_epoch = command.creation_epoch();
  rule.legs.resize(command.legs_size());
  for (int index = 0; Leg & leg : rule.legs) {
    decode_leg(command.legs(index), call.get_leg_or_unused(index), leg);
    ++index;
  }
}

void encode_rule(const Rule& rule, proto::PutRule& command) {
  command.mutable_call()->assign(rule.call.get_bytes());
  command.set_engine(to_underlying(rule.pin.engine));
  command.set_pin_token(to_underlying(rule.pin.token));
  command.set_direct_token(to_underlying(rule.direct_token));
  command.mutable_recordings()->Assign(rule.recordings.begin(), rule.recordings.end());
  encode_engine_history(rule.engine_history, command);
  command.set_creation_epoch(rule.creation_epoch);
  command.set_version(rule.version);
  command.set_creation_time_us(rule.creation_time.count());
  command.set_service_start_time_us(rule.service_start_time.count());
  for (const Leg& leg : rule.legs) {
    proto::LegState& state = *command.add_legs();
    state.set_slot(to_underlying(leg.slot));
    state.set_ssrc(to_underlying(leg.ssrc));
    state.set_is_detached(leg.is_detached);
    state.set_is_rtcp_detached(leg.is_rtcp_detached);
    state.set_is_unconfirmed(leg.is_unconfirmed);
    state.set_awaits_groups(leg.awaits_groups);
    state.set_is_claim_pending(leg.is_claim_pending);
    state.set_challenge_number(leg.challenge_number);
  }
}

void encode_mapping(LegSlot slot, const EncodedMapping& mapping, proto::SetMapping& command) {
  command.set_slot(to_underlying(slot));
  command.set_mapping(mapping.data(), mapping.size());
}

}  // namespace pomona::rules
