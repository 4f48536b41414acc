// The control half of the engine protocol, as a state machine without I/O. It offers each configured group a fixed
// share of the capacity. The quotas that the groups hold never sum to more than the capacity, even while the shares
// change.
#pragma once

#include <map>
#include <random>

#include "engine/membership.hpp"

namespace pomona::engine {

// Returns the shares of `groups`, which are proportional to their weights and sum to `capacity`.
std::map<GroupId, std::uint32_t> divide_capacity(std::uint32_t capacity, const GroupTable& groups);

class ControlPlane {
 public:
  // The caller calls handle_tick at once, and then at this interval.
  static constexpr Duration kTickInterval = 100ms;

  // `seed` determines the incarnations, so it must differ between runs of an engine.
  ControlPlane(Config config, std::uint64_t seed);

  // Ends the memberships that are finished, starts the missing ones, and updates the offers.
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
  using Shares = std::map<GroupId, std::uint32_t>;

  struct Group {
    Membership membership;
    // Set once the group is no longer configured, and is asked to move its calls.
    std::optional<TimePoint> leave_deadline;
  };

  // Never returns 0.
  std::uint64_t generate_identifier() { return random_() | 1; }
  bool is_finished(GroupId id, const Group& group, TimePoint now) const;
  void update_offers(Effects& effects);
  // It is 0 for a group that is leaving.
  static std::uint32_t get_share(const Shares& shares, GroupId id) { return shares.contains(id) ? shares.at(id) : 0; }
  // Returns how much of the usable capacity the group can be using.
  std::uint32_t get_usable_quota(GroupId id, const Membership& membership) const;

  Config config_;
  std::uint32_t usable_capacity_ = config_.capacity;
  // Of the usable capacity, and of Config::capacity.
  Shares shares_ = divide_capacity(usable_capacity_, config_.groups);
  Shares configured_shares_ = shares_;
  std::mt19937_64 random_;
  std::uint64_t run_id_ = generate_identifier();
  std::map<GroupId, Group> groups_;
};

}  // namespace pomona::engine
