#include "failover/group_state.hpp"

namespace pomona::failover {
namespace {

// A vote that was cast with other virtual endpoints is discarded, as a reboot would discard it.
Voter restore_voter(const Config& config, TimePoint now) {
  Voter voter(config.voter_state, config.self.incarnation, now);
  if (!voter.get_record() || voter.get_record()->virtual_endpoints == config.virtual_endpoints) return voter;
  return {"", config.self.incarnation, now};
}

}  // namespace

GroupState::GroupState(Config initial_config, TimePoint start_time)
    : config(std::move(initial_config)),
      now(start_time),
      // Polls are at most one heartbeat interval apart, unless the thread stalls.
      running_clock(2 * config.timers.heartbeat_interval),
      voter(restore_voter(config, start_time)),
      tracker(start_time),
      lease_duration(config.timers.lease_duration) {
  running_clock.advance_to(now);
  update_links();
}

void GroupState::update_links() {
  std::vector<VoterAddress> addresses = config.voters;
  addresses.push_back({get_own_id(), {config.control_address}});
  std::erase_if(links,
                [&](const auto& entry) { return std::ranges::count(addresses, entry.first, &VoterAddress::id) == 0; });
  for (const VoterAddress& address : addresses) {
    links.try_emplace(address.id, address, config.timers.heartbeat_interval, get_running_time()).first->second.address =
        address;
  }
}

void GroupState::request_heartbeats() {
  for (auto& [id, link] : links) link.request_heartbeat();
}

void GroupState::advance_time(TimePoint time) {
  now = std::max(now, time);
  running_clock.advance_to(now);
}

bool GroupState::check_timeout(RunningTime start, Duration timeout) {
  return check_deadline(now + (start + timeout - get_running_time()));
}

bool GroupState::check_deadline(TimePoint deadline) {
  if (deadline > now) next_deadline = std::min(next_deadline, deadline);
  return deadline <= now;
}

StoreState GroupState::get_store_state() const {
  if (is_store_mismatched) return StoreState::mismatched;
  return is_store_reachable() && is_record_stored() ? StoreState::current : StoreState::unknown;
}

bool GroupState::reaches_all_relays() const {
  return std::ranges::all_of(links,
                             [&](const auto& entry) { return is_witness(entry.first) || is_reachable(&entry.second); });
}

bool GroupState::is_record_stored() const {
  const std::optional<RecordTracker::StoredValue>& stored = tracker.get_value();
  return get_record() && stored && stored->record && stored->record->id == get_record()->id;
}

const VoterLink* GroupState::find_link(VoterId id) const {
  const auto entry = links.find(id);
  return entry != links.end() ? &entry->second : nullptr;
}

const VoterLink* GroupState::find_link(VoterMember member) const {
  const VoterLink* link = find_link(member.id);
  return link != nullptr && link->get_vote().has_vote_of(member.incarnation) ? link : nullptr;
}

const VoterLink* GroupState::find_link(Member member) const {
  const VoterLink* link = find_link(to_voter_id(member.relay));
  return link != nullptr && link->is_known() && link->get_member() == member ? link : nullptr;
}

bool GroupState::is_reachable(const VoterLink* link) const {
  return link != nullptr && link->is_known() && link->get_silence(get_running_time()) < silence_timeout;
}

bool GroupState::is_responsive(const VoterLink* link) const {
  return is_reachable(link) && link->get_silence(get_running_time()) < config.timers.heartbeat_interval * 3 / 2;
}

Duration GroupState::get_longest_round_trip() const {
  Duration longest{};
  for (const auto& [id, link] : links) {
    if (is_reachable(&link)) longest = std::max(longest, link.get_round_trip());
  }
  return longest;
}

bool GroupState::was_relay_seen(RelayId relay, TimePoint time) const {
  return std::ranges::any_of(links, [&](const auto& entry) {
    const auto& [id, link] = entry;
    const auto& silences = link.get_vote().relay_silences;
    const auto silence = silences.find(relay);
    return id != get_own_id() && id != to_voter_id(relay) && silence != silences.end() &&
           link.get_request_time() - silence->second > time;
  });
}

FeatureLevel GroupState::compute_feature_level() const {
  FeatureLevel level = config.feature_level;
  for (const auto& [id, link] : links) level = std::min(level, link.get_feature_level());
  return view ? std::max(level, view->feature_level) : level;
}

View GroupState::make_successor_view(View previous, Member active, EpochCause cause) const {
  std::erase_if(previous.standbys, [&](Member standby) {
    return needs_merge(cause) || standby.relay == active.relay || !is_responsive(find_link(standby));
  });
  return {Epoch{to_underlying(previous.epoch) + 1},
          previous.sequence + 1,
          cause,
          active,
          std::move(previous.standbys),
          std::max(previous.feature_level, compute_feature_level())};
}

}  // namespace pomona::failover
