// The control half of the engine protocol, as a state machine without I/O: it chooses the groups to serve and divides
// the capacity among them. The quotas that the groups hold never sum to more than the capacity.
#pragma once

#include <map>
#include <random>

#include "engine/membership.hpp"

namespace pomona::engine {

class ControlPlane {
 public:
  // The caller calls handle_tick at once, and then at this interval.
  static constexpr Duration kTickInterval = 100ms;

  // `seed` determines the incarnations, so it must differ between runs of an engine.
  ControlPlane(Config config, std::uint64_t seed);

  void handle_tick(TimePoint now, Effects& effects);
  void handle_connected(RelayAddress relay, Effects& effects);
  void handle_disconnected(RelayAddress relay);
  void handle_message(RelayAddress relay, const proto::RelayMessage& message, TimePoint now, Effects& effects);

  // Replaces Config::groups. The engine asks each group that is no longer listed to move its calls elsewhere, so an
  // empty table leaves the pool.
  void set_groups(GroupTable groups, TimePoint now, Effects& effects);
  // Drops all sessions and registers again as a new incarnation. For an engine that has lost its sessions' state.
  void renew_incarnation(TimePoint now, Effects& effects);
  // From now on offers at most `capacity`, or Config::capacity if that is less. Sessions beyond it stay.
  void limit_capacity(std::uint32_t capacity, Effects& effects);
  // Takes what the application passed to MediaOutput::report_result.
  void handle_session_result(const SessionResult& result, Effects& effects);

  // Returns the number of groups to which the engine is connected or connecting.
  std::size_t get_group_count() const { return groups_.size(); }
  std::uint64_t get_held_quota() const;

 private:
  enum class Phase : std::uint8_t {
    // Offers nothing, and waits for the group's Demand.
    querying,
    serving,
    // Offers nothing, and waits for the group's calls to end.
    retiring,
    // Has asked the group to move its calls.
    leaving,
  };

  struct Group {
    Membership membership;
    Phase phase;
    TimePoint leave_deadline = TimePoint::max();
  };

  struct ServedGroups {
    std::vector<Group*> groups;
    std::vector<GroupDemand> demands;
  };

  // Never returns 0.
  std::uint64_t generate_identifier() { return random_() | 1; }
  void add_group(GroupId id, Phase phase, TimePoint now, Effects& effects);
  void start_serving(GroupId id, Effects& effects);
  void add_initial_groups(TimePoint now, Effects& effects);
  void remove_finished_groups(TimePoint now, Effects& effects);
  bool is_finished(const Group& group, TimePoint now) const;

  std::optional<GroupId> select_next_candidate();
  void query_group_demand(TimePoint now, Effects& effects);
  void evaluate_candidate(GroupId id, Group& candidate, Effects& effects);

  void update_offers(Effects& effects);
  void update_offer(Group& group, std::uint32_t target, double tolerance, Effects& effects);

  std::size_t count_groups(Phase phase) const;
  // Returns whether an operator has drained the engine in any group.
  bool is_drained() const;
  bool can_serve_all_groups() const { return config_.groups.size() <= config_.max_served_group_count; }
  // Returns the groups in Phase::serving that have an active relay.
  ServedGroups list_served_groups();

  Config config_;
  std::uint32_t usable_capacity_ = config_.capacity;
  std::mt19937_64 random_;
  std::uint64_t run_id_ = generate_identifier();
  std::map<GroupId, Group> groups_;
  // The rest of a random permutation of the configured groups.
  std::vector<GroupId> candidates_;
  // The relay that answered the last query of each group. The next query dials only this one.
  std::map<GroupId, Endpoint> queried_relays_;
  std::optional<TimePoint> next_query_time_;
  Duration mean_query_interval_;
};

}  // namespace pomona::engine
