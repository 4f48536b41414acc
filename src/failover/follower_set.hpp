#pragma once

#include <map>
#include <optional>
#include <vector>

#include "failover/group_state.hpp"

namespace pomona::failover {

// The active's followers in one epoch: which of them commits wait for, and which standbys and journals the view lists.
class FollowerSet {
 public:
  explicit FollowerSet(GroupState& state) : state_(state) {}

  // Makes the changes that need no new view. Returns the number of standbys that a new view has evicted.
  std::size_t update_followers();
  // Proposes a view without the faulty followers or with the confirmed ones, if there are any.
  void propose_followers();
  void fill_assignment(Assignment& assignment) const;

  bool has_lagging_standby() const;

 private:
  struct FollowerState : Follower {
    bool is_in_view = false;
    std::optional<RunningTime> demotion_time;
    Duration backoff{};
  };

  // Why commits should not depend on a voter.
  struct Fault {
    enum class Severity : std::uint8_t {
      none,
      tolerable,  // it confirms, so it will do if a quorum needs it
      lagging,
      absent,
    };

    Severity severity = Severity::none;
    std::string_view cause;
  };

  FollowerState& add_follower(VoterProcess process);
  void demote_follower(FollowerState& follower);
  bool can_follow(const VoterLink& link) const;
  bool can_require(const FollowerState& follower);
  bool is_named(const FollowerState& follower, const View& view) const;
  // Returns the follower that has `journal`, or null.
  const FollowerState* find_follower(VoterId voter, JournalId journal) const;
  void evict_journals(View& view);
  void report_eviction(VoterId voter, Fault fault);

  Fault detect_fault(const FollowerState& follower);
  Fault detect_fault(VoterId voter, JournalId journal);
  bool is_acceptable(Fault fault) const;
  // Every commit, and so each new source's audio, waits for the slowest follower. That is accepted only if the faster
  // ones are no quorum, or if it is the only standby.
  bool is_slower_than_needed(const VoterLink& link) const;
  bool is_lagging(VoterProcess follower) const { return get_progress(follower).lag >= kNoiseLimit / 2; }
  // A longer configured lease also tolerates longer stalls of a follower.
  Duration get_stall_limit() const { return std::max(kNoiseLimit, state_.config.timers.lease_duration); }
  void update_lag_timeout();
  FollowerProgress get_progress(VoterProcess process) const;

  GroupState& state_;
  const TimePoint start_time_ = state_.now;
  std::map<VoterId, FollowerState> followers_;
  // The listed journals that keep up are no quorum, so commits wait until another is listed.
  bool needs_journal_ = false;
  // When that was last false, and whether it has been reported since.
  RunningTime quorum_time_ = state_.get_running_time();
  bool is_blocked_ = false;
  RunningTime common_lag_end_time_;
  Duration lag_timeout_{};
};

}  // namespace pomona::failover
