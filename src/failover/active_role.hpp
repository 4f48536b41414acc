#pragma once

#include <optional>

#include "failover/follower_set.hpp"
#include "failover/handover_planner.hpp"
#include "failover/log_recovery.hpp"

namespace pomona::failover {

// A switchover that has not proposed its view after this long is cancelled.
inline constexpr Duration kSwitchoverTimeout = 500ms;

// The winner of one epoch: it obtains the log, changes the followers and the voters, and gives up the role when asked
// or when a standby would deliver more.
class ActiveRole {
 public:
  ActiveRole(GroupState& state, TimePoint previous_heartbeat_time);

  // Returns the number of standbys that the new view has evicted.
  std::size_t handle_view_change() { return followers_.update_followers(); }
  Result<> start_switchover(std::optional<RelayId> successor);
  // The same for an operator, who expects it to lose no packet.
  Result<> start_lossless_switchover(std::optional<RelayId> successor);
  // Without a lease it proposes nothing: the trouble may be its own, and a proposal cannot be withdrawn.
  void make_decisions(bool has_lease);
  // Returns true, and reports it, if this relay cannot serve and should leave the next election to the others.
  bool check_yield();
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
    // See check_votes.
    Duration max_vote_duration = kSwitchoverTimeout;
    std::optional<TimePoint> vote_start_time;
    bool has_checked_votes = false;
    bool is_draining = false;
    // The delivery score has already allowed for the engines that the successor lacks.
    bool accepts_fewer_engines = false;
  };

  // Returns the reachable standbys that are not leaving.
  std::vector<const VoterLink*> list_successors() const;
  // Returns the best of those; only `relay` is considered, if it is given.
  const VoterLink* find_successor(std::optional<RelayId> relay) const;
  // Returns the best successor if the configuration of another relay omits this one; otherwise null.
  const VoterLink* find_configured_successor() const;
  void propose_voters();
  void advance_switchover(bool has_lease);
  // The lease ends with the successor's view, so a quorum first shows on an unchanged view that it syncs in time.
  // Returns whether it has. Requires that no proposal is pending.
  bool check_votes();
  void hand_over_if_due();
  void report_handover(std::string_view description);
  // Returns whether several standbys are listed, and all are silent here while other voters still receive from them.
  bool is_cut_off_from_standbys() const;

  GroupState& state_;
  LogRecovery log_recovery_{state_};
  FollowerSet followers_;
  RunningTime start_time_;
  TimePoint previous_heartbeat_time_;
  // See Progress::is_established.
  bool is_established_ = false;
  // When this relay last reached the log and the voters for a commit, or no other relay did.
  RunningTime commit_check_time_ = start_time_;
  std::optional<Switchover> switchover_;
  std::uint64_t switchover_id_ = 0;
  TimePoint earliest_switchover_time_ = TimePoint::min();
  HandoverPlanner planner_{state_};
};

}  // namespace pomona::failover
