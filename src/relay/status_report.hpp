// Derives what operators are told from the coordinator's status.
#pragma once

#include "control/requests.hpp"
#include "control/status.hpp"
#include "failover/status.hpp"
#include "relay/relay_config.hpp"

namespace pomona::relay {

// Returns whether this relay is an active that may transmit. It has had no lease for `lease_gap`.
inline bool may_serve(const failover::Status& status, Duration lease_gap) {
  // A late renewal does not fail a health check.
  constexpr Duration kMaxLeaseGap = 250ms;
  return status.role == failover::Role::active && lease_gap <= kMaxLeaseGap;
}

// Without engines and calls, the media link may be silent only because no other host is running.
inline bool has_media_outage(const failover::Status& status, const control::Status& controller) {
  return status.health == failover::Health::no_media && (!controller.engines.empty() || controller.call_count > 0);
}

// Returns what this relay, `self`, knows about `relay`, which may be `self` too. It is unreachable if it is unknown.
inline failover::PeerStatus get_relay_status(const failover::Status& status, failover::Member self,
                                             failover::Member relay) {
  if (relay == self) return {self, true, status.health, {}, status.delivery};
  const auto peer = std::ranges::find(status.peers, relay, &failover::PeerStatus::member);
  return peer != status.peers.end() ? *peer : failover::PeerStatus{};
}

// Returns whether `standby`, which may be `self`, could take over and forward the media that the active forwards.
inline bool is_standby_healthy(const failover::Status& status, failover::Member self, failover::Member standby) {
  using failover::Health;
  const failover::PeerStatus candidate = get_relay_status(status, self, standby);
  const failover::PeerStatus active = get_relay_status(status, self, status.view.value_or(failover::View{}).active);
  return !status.is_waiting_for_voters && std::ranges::count(status.quorum.relays_without_quorum, standby.relay) == 0 &&
         candidate.is_reachable && candidate.health == Health::healthy &&
         (!active.is_reachable || can_replace_active(candidate.delivery, active.delivery));
}

// Returns the response to a switchover to `successor`, or to any standby, that has ended in `status`.
inline control::Response describe_switchover_result(const failover::Status& status, std::optional<RelayId> successor) {
  using control::Outcome;
  if (status.role == failover::Role::active) {
    return {Outcome::no_standby, "the successor did not become ready; see switchover_cancelled in the active's log"};
  }
  if (!successor || (status.view && status.view->active.relay == *successor)) return {};
  return {Outcome::no_standby, fmt::format("another relay than {} has taken over", format_relay_name(*successor))};
}

}  // namespace pomona::relay
