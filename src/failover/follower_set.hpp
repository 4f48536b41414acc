#pragma once

#include <map>
#include <optional>
#include <vector>

#include "failover/group_state.hpp"

namespace pomona::failover {

// The active's followers in one epoch: their eviction and their admission.
class FollowerSet {
 public:
  explicit FollowerSet(GroupState& state) : state_(state) {}

  // Returns the number of standbys that the new view has evicted.
  std::size_t handle_view_change();
  // Makes the changes that need no new view.
  void update_unlisted_followers();
  // Proposes a view without the failed standbys or with the confirmed followers, if there are any.
  void propose_standbys();

  std::vector<Follower> get_followers() const;
  bool has_lagging_standby() const;

 private:
  struct FollowerState : Follower {
    std::optional<RunningTime> demotion_time;
    Duration backoff{};
  };

  FollowerState& add_follower(Member member);
  void demote_follower(FollowerState& follower);
  // Returns why nothing may depend on `follower` any longer.
  std::optional<std::string_view> detect_failure(const FollowerState& follower);
  // Every commit, and so each new source's audio, waits for the slowest standby. That is accepted only if there is no
  // faster one.
  bool is_slower_than_a_standby(const VoterLink& link) const;
  bool is_lagging(Member standby) const { return get_progress(standby).lag >= kNoiseLimit / 2; }
  // A longer configured lease also tolerates longer stalls of a standby.
  Duration get_stall_limit() const { return std::max(kNoiseLimit, state_.config.timers.lease_duration); }
  Duration update_lag_timeout();
  bool can_require(const FollowerState& follower);
  FollowerProgress get_progress(Member member) const;

  GroupState& state_;
  std::map<RelayId, FollowerState> followers_;
  RunningTime common_lag_end_time_;
};

}  // namespace pomona::failover
