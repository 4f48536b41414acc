// Stalls of the active, and takeovers that take long. The checker fails a test if a stream steps back or too far.
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

class SlowTakeoverTest : public ClusterTest {
 protected:
  SlowTakeoverTest() : ClusterTest({.worker_count = 2}) {}
};

// The parameter is the duration of the stall, in milliseconds.
class ActiveStallTest : public ClusterTest, public testing::WithParamInterface<int> {};

// A stall that outlasts the lease cannot be told from a crash, so it may cause a takeover.
TEST_P(ActiveStallTest, CostsAtMostItsDurationAndOnePtime) {
  for (int count = 0; count < 20; ++count) start_call(border.describe_call(2));
  scheduler.advance_time(500ms);
  environment.checker.set_expectations({.max_gap = GetParam() * 1ms + kPtime});
  faults.pause_host(cluster.get_active_host(), GetParam() * 1ms);
  scheduler.advance_time(1s);
  environment.checker.check_running_gaps();
  EXPECT_TRUE(wait_until_settled());
}

INSTANTIATE_TEST_SUITE_P(Durations, ActiveStallTest, testing::Values(20, 30, 100));

// The parameter is the period, in milliseconds, of which the control thread gets a quarter.
class StarvedControlTest : public ClusterTest, public testing::WithParamInterface<int> {};

TEST_P(StarvedControlTest, CausesNoHandoverEvictionOrRepinAndNoLongGap) {
  for (int count = 0; count < 20; ++count) start_call(border.describe_call(2));
  scheduler.advance_time(500ms);
  const failover::View initial_view = environment.chosen_views[0];
  environment.checker.set_expectations({.max_gap = 100ms});
  faults.starve_control_thread(cluster.get_active_host(), GetParam() * 1ms, 10s);
  for (const TimePoint end_time = scheduler.get_time() + 10s; scheduler.get_time() < end_time;) {
    start_call(border.describe_call(1));
    scheduler.advance_time(237ms);
  }
  environment.checker.check_running_gaps();
  EXPECT_TRUE(environment.chosen_views[0] == initial_view);
  EXPECT_EQ(get_status().counters.engine_failure_count, 0U);
  EXPECT_EQ(get_status().counters.refused_call_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Periods, StarvedControlTest, testing::Values(4, 20, 100));

// The control thread stalls before any anchor has committed, and then the active fails.
TEST_F(ClusterTest, NewCallHasAudioWhileTheControlThreadIsStalled) {
  // A call whose number is a multiple of 3 keeps its source.
  proto::Call call = border.describe_bridge(Signaling::http);
  while (get_number(call) % 3 != 0) call = border.describe_bridge(Signaling::http);
  const HostIndex active = cluster.get_active_host();
  ASSERT_EQ(start_call(call).outcome, Outcome::ok);
  ASSERT_EQ(get_status().counters.mapping_commit_count, 0U);
  cluster.get_relay(active).stall_control_thread(120ms);
  environment.checker.set_expectations({.max_gap = kPtime});
  scheduler.advance_time(110ms);
  environment.checker.check_running_gaps();

  environment.checker.set_expectations({.max_gap = 100ms});
  cluster.kill_process(active);
  scheduler.advance_time(500ms);
  environment.checker.check_running_gaps();
}

class FrequentSetupTest : public ClusterTest {
 protected:
  FrequentSetupTest() : ClusterTest({.engine_capacities = {500, 500, 500}, .virtual_port_count = 2000}) {}
};

// The last calls have no committed anchor at the crash.
TEST_F(FrequentSetupTest, NewCallsLoseOnePacketInATakeover) {
  for (int count = 0; count < 200; ++count) {
    scheduler.advance_time(1ms);
    ASSERT_EQ(start_call(border.describe_bridge(Signaling::http)).outcome, Outcome::ok);
  }
  environment.checker.set_expectations({.max_gap = kPtime + 10ms});
  cluster.kill_process(cluster.get_active_host());
  scheduler.advance_time(500ms);
  environment.checker.check_running_gaps();
}

TEST_F(SlowTakeoverTest, SequenceStepIsBoundedAfterAMinuteWithoutAnActive) {
  for (int count = 0; count < 3; ++count) start_call(border.describe_call(2));
  scheduler.advance_time(100ms);
  pause_witnesses(70s);
  faults.restart_host(cluster.get_active_host(), 70s);
  scheduler.advance_time(70s);
  EXPECT_GT(environment.checker.get_longest_silence(), 69s);
  EXPECT_TRUE(wait_until_settled());
}

// The engine answers probes, and so reports its outage, before it has a control connection.
TEST_F(SlowTakeoverTest, SequenceStepOfALateEngineIsBoundedAfterAMinuteWithoutAnActive) {
  for (int count = 0; count < 3; ++count) start_call(border.describe_call(2));
  scheduler.advance_time(100ms);
  for (HostIndex host = 0; host < environment.topology.relay_count; ++host) faults.restart_host(host, 70s);
  faults.isolate_host(environment.topology.get_engine_host(0), Plane::control, 72s);
  scheduler.advance_time(72s);
  ASSERT_TRUE(get_status().is_serving);
  EXPECT_EQ(get_status().call_count, 3U);
  EXPECT_TRUE(wait_until_settled());
  EXPECT_EQ(get_status().call_count, 3U);
}

// The dead process had reconnected, and is down for too long to reset that connection.
TEST_F(ClusterTest, RecoveryWaitsForNoEngineThatHasDiedDuringItAndRestarted) {
  for (int count = 0; count < 4; ++count) start_call(border.describe_call(1));
  for (std::size_t relay = 0; relay < environment.topology.relay_count; ++relay) {
    faults.replace_disk(environment.topology.get_relay_host(0, relay), 1ms);
  }
  scheduler.advance_time(100ms);
  faults.restart_host(environment.topology.get_engine_host(0), 1050ms);
  scheduler.advance_time(1400ms);
  EXPECT_EQ(execute_request(control::GetCall{"unknown"}).outcome, Outcome::not_found);
  EXPECT_EQ(get_status().call_count, 4U);
}

}  // namespace
}  // namespace pomona::simulation
