#pragma once

#include <gmock/gmock.h>

#include "tests/failover/simulated_group.hpp"

namespace pomona::failover {

// Starts with relay 0 active in epoch 1, all others as standbys, and more entries than the log retains.
class GroupTest : public testing::Test, public SimulatedGroup {
 protected:
  explicit GroupTest(GroupSize group_size = {}) : SimulatedGroup(1, group_size) {}

  void SetUp() override {
    ASSERT_LT(wait_until_settled(), 30ms);
    advance_time(500ms);
    initial_view = chosen_view;
    ASSERT_EQ(initial_view.epoch, Epoch{1});
    ASSERT_EQ(get_active_index(), 0);
  }

  void TearDown() override {
    EXPECT_EQ(violation, "");
    EXPECT_FALSE(HasFailure()) << trace;
  }

  Duration wait_until_settled() {
    return wait_until([&] { return is_settled(); });
  }
  Duration wait_until_takeover() {
    return wait_until([&] { return is_serving(1) || is_serving(2); });
  }
  // Runs for 5 s if relay 0 serves throughout.
  bool is_service_interrupted() {
    return wait_until([&] { return !is_serving(0); }) != Duration::max();
  }
  // Runs for `duration`, and returns the longest time for which no relay served.
  Duration measure_outage(Duration duration = 2s) {
    Duration longest{};
    for (Duration outage{}; duration > 0s; duration -= 100us) {
      advance_time(100us);
      outage = is_serving(get_active_index()) ? Duration::zero() : outage + 100us;
      longest = std::max(longest, outage);
    }
    return longest;
  }
  Coordinator& get_coordinator(int index) { return get_relay(index).coordinator; }
  GroupTime get_group_time(int index) { return get_relay(index).assignment.clock.to_group_time(get_local_time(index)); }
  // Of both sets, if the view is joint.
  std::size_t count_voters() const { return chosen_view.voters.list_members().size(); }

  void set_partitioned(int first, int second, bool is_cut = true) {
    set_cut(first, second, is_cut);
    set_cut(second, first, is_cut);
  }

  void make_active_sole_member() {
    kill_node(1);
    kill_node(2);
    ASSERT_LT(wait_until_settled(), 35ms);
  }

  View initial_view;
};

template <int RelayCount, int WitnessCount>
class SizedGroupTest : public GroupTest {
 protected:
  SizedGroupTest() : GroupTest({RelayCount, WitnessCount}) {}
};

}  // namespace pomona::failover
