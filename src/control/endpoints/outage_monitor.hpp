#pragma once

#include "control/table/replicated_table.hpp"
#include "failover/assignment.hpp"

namespace pomona::control {

// On the active, for one epoch: makes legs wait for a packet from their SBC if the table may have missed teardowns, and
// the SBC may have given their endpoints to other calls (docs/recovery.md).
class OutageMonitor {
 public:
  // While there are calls, the log gets an entry at least this often. So its last entry shows when an outage began.
  static constexpr GroupTime kMaxEntryInterval = 100ms;
  // How long the group may have sent media after the last entry that a power loss leaves: that interval, and a sync.
  static constexpr GroupTime kMaxUnloggedTime = kMaxEntryInterval + 100ms;

  OutageMonitor(const Config& config, ReplicatedTable& state) : config_(config), state_(state) {}

  // Call it once, before the epoch's first command. No entry then has an earlier time than its predecessor. After a
  // start from disk, returns the group time until which the previous active may have sent media.
  std::optional<GroupTime> continue_group_time(const failover::Assignment& assignment);
  // Call it once, before finish_round. With `has_lost_changes`, every leg waits.
  void begin_epoch(bool has_lost_changes, FeatureLevel feature_level);
  void finish_round(bool has_lease);
  // After an outage in which another group may have declared this one gone, its legs wait too, also in later epochs.
  // Once all other groups have answered this active, call resume_waiting_legs in each round while this is true.
  bool may_have_waiting_legs() const { return unchecked_slot_count_ > 0; }
  void resume_waiting_legs();
  // Returns the revision that has to be committed before the relay may forward.
  rules::Revision get_activation_revision() const { return activation_revision_; }

 private:
  void check_outage_duration();
  void suspend_legs(bool includes_silent_legs, bool awaits_groups = false);

  const Config& config_;
  ReplicatedTable& state_;
  // As of the start of the epoch.
  FeatureLevel feature_level_{};
  // When the group last answered requests, or when the legs were last suspended.
  GroupTime service_time_{};
  rules::Revision activation_revision_ = 0;
  // The group time does not show how long the outage before this epoch has lasted.
  bool is_outage_duration_unknown_ = false;
  // The legs in the slots below it may have Leg::awaits_groups.
  std::uint32_t unchecked_slot_count_ = 0;
};

}  // namespace pomona::control
