// Takeovers that take long. The checker fails a test if a stream steps back or too far.
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

class SlowTakeoverTest : public ClusterTest {
 protected:
  SlowTakeoverTest() : ClusterTest({.worker_count = 2}) {}
};

TEST_F(SlowTakeoverTest, SequenceStepIsBoundedAfterAMinuteWithoutAnActive) {
  for (int count = 0; count < 3; ++count) start_call(border.describe_call(2));
  scheduler.advance_time(100ms);
  pause_witnesses(70s);
  faults.restart_host(cluster.get_active_host(), 70s);
  scheduler.advance_time(70s);
  EXPECT_GT(environment.checker.get_longest_silence(), 69s);
  EXPECT_TRUE(wait_until_settled());
}

// The engine answers probes, and so reports its outage, before the relay has its calls.
TEST_F(SlowTakeoverTest, SequenceStepOfALateCopyIsBoundedAfterAMinuteWithoutAnActive) {
  for (int count = 0; count < 3; ++count) start_call(border.describe_call(2));
  scheduler.advance_time(100ms);
  for (HostIndex host = 0; host < environment.topology.relay_count; ++host) faults.restart_host(host, 70s);
  faults.isolate_host(environment.topology.get_engine_host(0), Plane::control, 72s);
  scheduler.advance_time(72s);
  ASSERT_TRUE(get_status().is_serving);
  ASSERT_LT(get_status().call_count, 3U);
  EXPECT_TRUE(wait_until_settled());
  EXPECT_EQ(get_status().call_count, 3U);
}

}  // namespace
}  // namespace pomona::simulation
