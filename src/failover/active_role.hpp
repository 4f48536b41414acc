#pragma once

#include <optional>

#include "failover/follower_set.hpp"

namespace pomona::failover {

// The active relay, for one epoch: it holds the lease, and gives up the role when asked (rule 11) or unhealthy (rule
// 9).
class ActiveRole {
 public:
  ActiveRole(GroupState& state, TimePoint previous_active_heard_at);

  // Handles a heartbeat from a peer that follows this epoch.
  void handle_heartbeat(Peer& peer, const proto::Heartbeat& heartbeat);
  // Returns the number of standbys that the new view has evicted.
  std::size_t handle_view_change() { return followers_.handle_view_change(); }
  Result<> start_switchover(std::optional<RelayId> successor);
  void make_decisions();
  void fill_heartbeat(const Peer& peer, GroupClock clock, proto::Heartbeat& heartbeat) const;
  void fill_assignment(Assignment& assignment) const;

  TimePoint get_lease_deadline() const;
  // Set during a switchover.
  std::optional<Member> get_successor() const;

 private:
  struct Switchover {
    Member successor;
    MacAddress successor_mac{};
    TimePoint started_at;
    TimePoint deadline;
    bool is_successor_ready = false;
    bool is_draining = false;
  };

  // Returns the healthiest reachable standby that is not leaving; only `relay` is considered, if it is given.
  const Peer* find_successor(std::optional<RelayId> relay) const;
  void advance_switchover();
  void consider_handover();

  GroupState& state_;
  FollowerSet followers_;
  RunningTime started_at_;
  TimePoint previous_active_heard_at_;
  std::optional<Switchover> switchover_;
  std::uint64_t switchover_id_ = 0;
  TimePoint earliest_switchover_time_ = TimePoint::min();
  std::optional<RunningTime> less_healthy_since_;
};

}  // namespace pomona::failover
