#pragma once

#include <optional>

#include "failover/follower_set.hpp"
#include "failover/log_recovery.hpp"

namespace pomona::failover {

// A switchover that has not proposed its view after this long is cancelled.
inline constexpr Duration kSwitchoverTimeout = 500ms;

// The winner of one epoch: it obtains the log, changes the followers and the voters, and gives up the role when asked
// or unhealthy.
class ActiveRole {
 public:
  ActiveRole(GroupState& state, TimePoint previous_heartbeat_time);

  // Returns the number of standbys that the new view has evicted.
  std::size_t handle_view_change() { return followers_.update_followers(); }
  Result<> start_switchover(std::optional<RelayId> successor);
  // Without a lease it proposes nothing: the trouble may be its own, and a proposal cannot be withdrawn.
  void make_decisions(bool has_lease);
  void fill_assignment(Assignment& assignment) const;

  LogRecovery& get_log_recovery() { return log_recovery_; }
  bool is_waiting_for_journals() const { return log_recovery_.is_waiting(); }
  // Set during a switchover.
  std::optional<Member> get_successor() const;
  // Returns RelayState::switchover_id for `relay`.
  std::uint64_t get_switchover_id(Member relay) const;

 private:
  struct Switchover {
    Member successor;
    MacAddress successor_mac{};
    // The successor is not asked to prepare before this time, unless this relay is leaving.
    TimePoint start_time;
    TimePoint deadline;
    bool is_draining = false;
  };

  // Returns the healthiest reachable standby that is not leaving; only `relay` is considered, if it is given.
  const VoterLink* find_successor(std::optional<RelayId> relay) const;
  void propose_voters();
  void advance_switchover(bool has_lease);
  void consider_handover();
  // Returns the standby that should take over from a failed media link, or null.
  const VoterLink* check_media_link();
  void consider_engine_switchover();
  // For a fault of the media network since `fault_time`, during which this relay still forwards.
  bool is_media_switchover_due(RunningTime fault_time) const;
  // Returns whether `standby` has had an answer on a path after that path fell silent here. Otherwise the engines or
  // the gateway may be down, and the standby merely slower to notice.
  bool reaches_silent_path(const VoterLink& standby) const;
  bool reaches_fewer_engines(const VoterLink& standby) const;
  // False while `standby` has measured for too short a time to show this relay's loss.
  bool has_lower_loss(const VoterLink& standby) const;
  // Returns whether several standbys are listed, and all are silent here while other voters still receive from them.
  bool is_cut_off_from_standbys() const;

  GroupState& state_;
  LogRecovery log_recovery_{state_};
  FollowerSet followers_;
  RunningTime start_time_;
  TimePoint previous_heartbeat_time_;
  std::optional<Switchover> switchover_;
  std::uint64_t switchover_id_ = 0;
  TimePoint earliest_switchover_time_ = TimePoint::min();
  // Since when a standby has been healthier.
  std::optional<RunningTime> degradation_time_;
  // Since when a standby has reached more engines.
  std::optional<RunningTime> engine_deficit_time_;
  // The successor and the start time of the last switchover for that reason.
  std::optional<std::pair<Member, RunningTime>> last_engine_switchover_;
  // When media_loss_permille was last 0.
  TimePoint lossless_time_ = TimePoint::min();
};

}  // namespace pomona::failover
