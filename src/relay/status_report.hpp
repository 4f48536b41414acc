// Derives what operators are told from the coordinator's status.
#pragma once

#include "control/requests.hpp"
#include "failover/status.hpp"
#include "relay/relay_config.hpp"

namespace pomona::relay {

// Returns whether this relay is an active that may transmit. It has had no lease for `lease_gap`.
inline bool may_serve(const failover::Status& status, Duration lease_gap) {
  // A late renewal does not fail a health check.
  constexpr Duration kMaxLeaseGap = 250ms;
  return status.role == failover::Role::active && lease_gap <= kMaxLeaseGap;
}

// Returns whether `standby`, which may be `self`, could forward media after a takeover.
inline bool is_standby_healthy(const failover::Status& status, failover::Member self, failover::Member standby) {
  constexpr failover::Health kMinHealth = failover::Health::lossy_control;
  if (standby == self) return status.health >= kMinHealth;
  const auto peer = std::ranges::find(status.peers, standby, &failover::PeerStatus::member);
  return peer != status.peers.end() && peer->is_reachable && peer->health >= kMinHealth;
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
