#pragma once

#include <optional>

#include "failover/group_state.hpp"

namespace pomona::failover {

// A relay that follows another one, for one epoch: it grants the lease, and takes over if it is listed (rule 4).
class FollowerRole {
 public:
  explicit FollowerRole(GroupState& state);

  // Handles a heartbeat in which the active of this epoch requests a grant.
  void handle_heartbeat(Peer& active, const proto::Heartbeat& heartbeat);
  // Handles proof, from a keepalive or another follower, that the active was running at `timestamp` on its own clock.
  void handle_active_timestamp(TimePoint timestamp);
  void handle_view_change() { lease_missing_since_.reset(); }
  void consider_takeover();
  void fill_heartbeat(const Peer& peer, proto::Heartbeat& heartbeat) const;

  bool is_successor() const { return switchover_id_ != 0 && state_.get_running_time() < grant_expiry_; }
  std::optional<TimePoint> get_heard_time() const { return heard_at_local_; }

 private:
  // Returns whether the silence means a failure. Safety does not depend on it, only on the expiry of the grant.
  bool detect_failure();
  Duration get_takeover_delay() const;

  GroupState& state_;
  std::optional<proto::Heartbeat::Grant> grant_;
  RunningTime heard_at_;
  RunningTime grant_expiry_;
  std::optional<TimePoint> heard_at_local_;
  // On the active's clock: its newest heartbeat to this relay, and the latest time at which it is known to have run.
  TimePoint heartbeat_timestamp_;
  TimePoint active_timestamp_;
  std::optional<RunningTime> lease_missing_since_;
  std::optional<TimePoint> suspected_at_;
  bool is_withholding_grants_ = false;
  std::uint64_t switchover_id_ = 0;
};

}  // namespace pomona::failover
