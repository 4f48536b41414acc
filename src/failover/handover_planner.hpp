#pragma once

#include "failover/group_state.hpp"

namespace pomona::failover {

// Returns how much higher the delivery score of `standby` is, for certain, than that of this active.
double compute_advantage(const GroupState& state, const RelayState& standby);
// Returns whether a standby could have an advantage, or a working link while this relay's is silent.
bool suspects_media_fault(const GroupState& state);
// Counts the epoch of state.view against the budget of voluntary handovers, if a handover has caused it.
void record_new_epoch(GroupState& state, Member previous_active);

// Decides when the active hands over to a standby that would deliver more. It needs nothing from the control thread or
// the workers, which may be what has failed.
class HandoverPlanner {
 public:
  struct Handover {
    Member successor;
    // The active still forwards, so it can make a switchover, which loses no further packets.
    bool is_voluntary = false;
    // The cause and the measurements, for the log.
    std::string description;
  };

  explicit HandoverPlanner(GroupState& state) : state_(state) {}

  // Call it at each poll. Returns the handover that is due. `standbys` are those that could take over.
  std::optional<Handover> plan_handover(std::span<const VoterLink* const> standbys);
  // The planned handover has begun. It may still be cancelled.
  void record_attempt(const Handover& handover);

 private:
  std::optional<Handover> plan_link_handover(std::span<const VoterLink* const> standbys);
  // Returns the time since the previous call for which the measurements are known to hold.
  Duration take_measured_interval();
  // Returns whether a voluntary handover to `standby` may begin now.
  bool has_budget(const VoterLink& standby) const;
  Handover make_handover(const VoterLink& standby, bool is_voluntary, std::string_view cause) const;

  GroupState& state_;
  RunningTime start_time_ = state_.get_running_time();
  TimePoint measurement_time_ = state_.now;
  // When this active last began a handover to each relay.
  std::map<RelayId, TimePoint> attempt_times_;
  // When a standby last had an advantage.
  TimePoint fault_time_ = state_.now;
  // When last no SBC was silent.
  TimePoint sbc_reply_time_ = state_.now;
  DeficitIntegral deficit_;
  // ProbeLoss::recent at the previous call, and since when it has only fallen.
  double recent_loss_ = 0;
  TimePoint decay_start_time_ = TimePoint::max();
};

}  // namespace pomona::failover
