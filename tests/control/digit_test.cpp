#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

class DigitTest : public ClusterTest {
 protected:
  DigitTest() : ClusterTest({.engine_capacities = {300, 300}, .has_mixed_media = true}) {}

  // Returns the number of packets of digits that the active has dropped so far.
  std::uint64_t move_all_calls() {
    for (const CallNumber number : border.list_live_calls()) border.move_call(number, [](const Response&) {});
    scheduler.advance_time(500ms);
    const dataplane::Counters counters = cluster.get_relay(cluster.get_active_host()).get_dataplane_counters();
    return counters.get_drop_count(dataplane::DropReason::repeated_digit);
  }
};

// The successor has seen no packet of the digits in progress when their anchors end.
TEST_F(DigitTest, MoveJustAfterASwitchoverDropsNoDigit) {
  environment.changes_source_during_digits = false;
  for (int count = 0; count < 100; ++count)
    ASSERT_EQ(start_call(border.describe_bridge(Signaling::http)).outcome, Outcome::ok);
  scheduler.advance_time(500ms);
  ASSERT_EQ(move_all_calls(), 0U);
  ASSERT_EQ(move_all_calls(), 0U);
  const HostIndex previous = cluster.get_active_host();
  cluster.get_relay(previous).request_switchover();
  ASSERT_TRUE(
      scheduler.wait_until([&] { return cluster.get_active_host() != previous && get_status().is_serving; }, 1s));
  EXPECT_EQ(move_all_calls(), 0U);
}

}  // namespace
}  // namespace pomona::simulation
