#pragma once

#include <gmock/gmock.h>

#include "tests/failover/simulated_group.hpp"

namespace pomona::failover {

// Starts with relay 0 active in epoch 1, two standbys, and more entries than the log retains.
class GroupTest : public testing::Test, public SimulatedGroup {
 protected:
  GroupTest() : SimulatedGroup(1) {}

  void SetUp() override {
    ASSERT_LT(wait_until_settled(), 30ms);
    advance_time(500ms);
    initial_view = get_stored_view();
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
  Coordinator& get_coordinator(int index) { return get_relay(index).coordinator; }
  GroupTime get_group_time(int index) { return get_relay(index).assignment.clock.to_group_time(get_local_time(index)); }

  void make_active_sole_member() {
    kill_relay(1);
    kill_relay(2);
    ASSERT_LT(wait_until_settled(), 35ms);
  }

  View initial_view;
};

}  // namespace pomona::failover
