#include "failover/group_state.hpp"

namespace pomona::failover {

GroupState::GroupState(Config initial_config, TimePoint start_time)
    : config(std::move(initial_config)),
      now(start_time),
      // Polls are at most one heartbeat interval apart, unless the thread stalls.
      running_clock(2 * config.timers.heartbeat_interval),
      tracker(config.timers, start_time) {
  running_clock.advance_to(now);
  update_peers();
}

void GroupState::update_peers() {
  std::erase_if(peers, [&](const auto& entry) { return std::ranges::count(config.peers, entry.first) == 0; });
  for (const RelayId relay : config.peers) {
    peers.emplace(relay, relay);
  }
}

void GroupState::advance_time(TimePoint time) {
  now = std::max(now, time);
  running_clock.advance_to(now);
}

bool GroupState::check_timeout(RunningTime start, Duration timeout) {
  const Duration remaining = start + timeout - get_running_time();
  if (remaining <= Duration::zero()) {
    return true;
  }
  next_deadline = std::min(next_deadline, now + remaining);
  return false;
}

bool GroupState::is_in_view() const {
  return tracker.get_view() && (get_view().active == config.self || get_view().has_standby(config.self));
}

bool GroupState::verify_epoch_lost() {
  return is_hint_unrelated && tracker.verify_store(hinted_at + config.timers.repair_delay, now);
}

const Peer* GroupState::find_peer(Member member) const {
  const auto entry = peers.find(member.relay);
  return entry != peers.end() && entry->second.is_known() && entry->second.get_member() == member ? &entry->second
                                                                                                  : nullptr;
}

bool GroupState::is_reachable(Member member) const {
  const Peer* peer = find_peer(member);
  return peer != nullptr && get_running_time() - peer->get_answer_time() < config.timers.eviction_timeout;
}

View GroupState::make_successor_view(Member active, EpochCause cause) const {
  View view = tracker.get_view().value_or(View{});
  view.epoch = Epoch{to_underlying(std::max(view.epoch, hinted_epoch)) + 1};
  view.cause = cause;
  view.active = active;
  std::erase_if(view.standbys,
                [&](Member standby) { return starts_empty(cause) || standby == active || !is_reachable(standby); });
  return view;
}

}  // namespace pomona::failover
