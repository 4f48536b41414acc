// Decides when a relay restarts because its interface has changed (journal/af-xdp.md).
#pragma once

#include <algorithm>
#include <utility>

#include "dataplane/config.hpp"
#include "failover/status.hpp"
#include "net/logging.hpp"
#include "port/port.hpp"

namespace pomona::relay {

class InterfaceMonitor {
 public:
  // Call it periodically. Once true, the result stays true, because a relay cannot stop leaving its group.
  bool check_restart_due(const port::Port& port, const failover::Status& status, TimePoint now) {
    if (is_restart_due_) return true;
    const bool is_group_complete = status.view && status.view->standbys.size() >= status.peers.size();
    if (is_group_complete) rejoin_deadline_ = now + kRejoinTimeout;

    const Result<bool> has_changed = port.check_interface_change();
    const std::string previous_error = std::exchange(error_, has_changed ? "" : has_changed.error());
    if (!has_changed && error_ != previous_error) spdlog::error("event=interface_unusable reason={:?}", error_);
    const bool had_changed = std::exchange(has_changed_, has_changed.value_or(false));
    if (has_changed_ && !had_changed) spdlog::warn("event=interface_changed");
    is_restart_due_ = has_changed_ && (is_group_complete || now >= rejoin_deadline_) &&
                      (status.role != failover::Role::active || has_successor(status));
    return is_restart_due_;
  }

  // Returns whether an active with a changed interface and no media link must restart without a successor, and load its
  // calls from the journal. It waits for one for up to kRejoinTimeout, and only while a peer answers. Call it after
  // each check_restart_due.
  bool check_outage_timeout(const failover::Status& status, TimePoint now) {
    const bool has_outage =
        has_changed_ && status.role == failover::Role::active && status.health == failover::Health::no_media;
    const bool has_peer = std::ranges::any_of(status.peers, &failover::PeerStatus::is_reachable);
    outage_deadline_ =
        has_outage ? std::min(outage_deadline_, has_peer ? now + kRejoinTimeout : now) : TimePoint::max();
    return now >= outage_deadline_;
  }

  void log_second_mac_state(dataplane::SecondMacState state) {
    if (std::exchange(second_mac_state_, state) == state) return;
    if (state == dataplane::SecondMacState::accepted) return spdlog::info("event=second_mac_accepted");
    spdlog::error("event=second_mac_refused reason={:?}",
                  "no host answers frames from a second MAC; allow them on the switch port, or set media.virtual_mac = "
                  "false on every relay");
  }

  void log_announced_mac(bool announces_own_mac) {
    if (std::exchange(announces_own_mac_, announces_own_mac) == announces_own_mac) return;
    if (!announces_own_mac) return spdlog::info("event=virtual_mac_restored");
    spdlog::error("event=virtual_mac_frozen reason={:?}",
                  "the network did not move the virtual MAC to the active, which announces its own MAC instead; clear "
                  "the fabric's duplicate MAC detection");
  }

 private:
  // A relay that is leaving would hand over to a less healthy standby too.
  static bool has_successor(const failover::Status& status) {
    return std::ranges::any_of(status.peers, [&](const failover::PeerStatus& peer) {
      return peer.is_reachable && peer.health >= status.health && status.view->has_standby(peer.member);
    });
  }

  // How long a restart waits for a peer that has left the view, so that the relays of a group restart one at a time.
  static constexpr Duration kRejoinTimeout = 10s;

  TimePoint rejoin_deadline_ = TimePoint::min();
  TimePoint outage_deadline_ = TimePoint::max();
  dataplane::SecondMacState second_mac_state_ = dataplane::SecondMacState::untested;
  std::string error_;
  bool announces_own_mac_ = false;
  bool has_changed_ = false;
  bool is_restart_due_ = false;
};

}  // namespace pomona::relay
