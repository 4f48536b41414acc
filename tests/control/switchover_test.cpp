// After a canceled switchover the active forwards later packets than those that it passed on. The checker fails a test
// if the successor sends the earlier ones after the next handover.
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

TEST_F(ClusterTest, SwitchoverWaitsUntilTheCallsThatADrainHasMovedHaveTheirAnchors) {
  const proto::Call call = border.describe_call(1);
  start_call(call);
  scheduler.advance_time(200ms);
  const HostIndex active = cluster.get_active_host();
  execute_request(control::SetEngineDraining{get_call(call).engine_name});
  scheduler.advance_time(5ms);
  cluster.get_relay(active).request_switchover();
  scheduler.advance_time(80ms);
  EXPECT_EQ(cluster.get_active_host(), active);
  EXPECT_TRUE(get_status().is_serving);
  scheduler.advance_time(50ms);
  EXPECT_NE(cluster.get_active_host(), active);
}

TEST_F(ClusterTest, SwitchoverToARestartedRelayKeepsTheQualityOfCalls) {
  std::vector<proto::Call> calls(20);
  for (proto::Call& call : calls) ASSERT_EQ(start_call(call = border.describe_call(1)).outcome, Outcome::ok);
  scheduler.advance_time(3s);
  const auto list_start_times = [&] {
    std::vector<std::uint32_t> times;
    times.reserve(calls.size());
    for (const proto::Call& call : calls)
      times.push_back(get_call(call).legs.at(0).statistics.value().quality.start_time_s);
    return times;
  };
  const std::vector<std::uint32_t> start_times = list_start_times();
  ASSERT_THAT(start_times, testing::Each(testing::Gt(0U)));
  for (const HostIndex standby : cluster.list_standby_hosts()) faults.restart_host(standby, 100ms);
  scheduler.advance_time(200ms);
  ASSERT_TRUE(wait_until_settled());
  scheduler.advance_time(500ms);
  const HostIndex previous = cluster.get_active_host();
  cluster.get_relay(previous).request_switchover();
  scheduler.advance_time(2s);
  ASSERT_NE(cluster.get_active_host(), previous);
  EXPECT_EQ(list_start_times(), start_times);
}

class LeavingSuccessorTest : public ClusterTest {
 protected:
  // Starts a switchover, and makes its successor leave `delay` after the active has begun to forward frames to it.
  // Returns the checker's violation, or an empty string.
  std::string run_switchover(Duration delay, const Expectations& expectations) {
    for (int count = 0; count < 60; ++count) start_call(border.describe_call(1));
    scheduler.advance_time(500ms);
    RelayProcess& active = cluster.get_relay(cluster.get_active_host());
    RelayProcess& successor = cluster.get_relay(cluster.list_standby_hosts().front());
    environment.checker.set_expectations(expectations);
    scheduler.advance_time(100ms);
    active.request_switchover();
    try {
      EXPECT_TRUE(scheduler.wait_until([&] { return !active.get_status().is_serving; }, 1s));
      scheduler.advance_time(delay);
      successor.leave_group();
      scheduler.advance_time(1s);
    } catch (const Violation& violation) {
      return violation.what();
    }
    return "";
  }
};

TEST_F(LeavingSuccessorTest, ShutdownAfterTheSwitchoverLosesNoPacket) {
  EXPECT_EQ(run_switchover(60ms, {100ms, /*forbids_loss=*/true}), "");
}

// The frames that were forwarded to the successor are lost, as they would be if it crashed.
TEST_F(LeavingSuccessorTest, ShutdownDuringTheSwitchoverLosesAtMostTwoPacketsInARow) {
  EXPECT_EQ(run_switchover(1ms, {.max_gap = 2 * kPtime + 5ms}), "");
}

// The parameter is the time from the takeover to the drain request, in milliseconds.
class DrainAfterSwitchoverTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  DrainAfterSwitchoverTest() : ClusterTest({.has_mixed_media = true}) {}
};

TEST_P(DrainAfterSwitchoverTest, CutsNoDigit) {
  environment.changes_source_during_digits = false;
  for (int count = 0; count < 40; ++count) start_call(border.describe_call(2));
  scheduler.advance_time(500ms);
  const HostIndex previous = cluster.get_active_host();
  cluster.get_relay(previous).request_switchover();
  ASSERT_TRUE(
      scheduler.wait_until([&] { return cluster.get_active_host() != previous && get_status().is_serving; }, 1s));
  scheduler.advance_time(GetParam() * 1ms);
  faults.drain_engine(/*group=*/0, /*engine_index=*/0, 2s);
  scheduler.advance_time(1s);
  const control::Status status = get_status();
  EXPECT_EQ(std::ranges::find(status.engines, "engine-0", &control::EngineStatus::name)->call_count, 0U);
  const dataplane::Counters counters = cluster.get_relay(cluster.get_active_host()).get_dataplane_counters();
  EXPECT_EQ(counters.get_drop_count(dataplane::DropReason::repeated_digit), 0U);
}

INSTANTIATE_TEST_SUITE_P(Delays, DrainAfterSwitchoverTest, testing::Values(0, 10, 20, 180, 260));

class CanceledSwitchoverTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  CanceledSwitchoverTest() : ClusterTest({.relay_count = 2, .worker_count = 2}) {}

  // One worker stalls, which delays the compare-and-swap, while the other passes frames on.
  void start_stalled_switchover(Duration stall_duration) {
    for (int count = 0; count < 40; ++count) start_call(border.describe_call(1));
    scheduler.advance_time(100ms);
    active = cluster.get_active_host();
    successor = cluster.list_standby_hosts().front();
    cluster.get_relay(active).stall_worker(1, stall_duration);
    cluster.get_relay(active).request_switchover();
    scheduler.schedule_task(20ms, [this] { EXPECT_FALSE(get_status().is_serving); });
  }

  void TearDown() override {
    scheduler.advance_time(1s);
    EXPECT_EQ(cluster.get_active_host(), successor);
    EXPECT_TRUE(wait_until_settled());
  }

  HostIndex active = 0;
  HostIndex successor = 0;
};

// The parameter is the duration of the pause that cancels the switchover, in milliseconds.
class PausedSuccessorTest : public CanceledSwitchoverTest {
 protected:
  void SetUp() override {
    CanceledSwitchoverTest::SetUp();
    start_stalled_switchover(40ms);
    scheduler.schedule_task(10ms, [this] { faults.pause_host(successor, GetParam() * 1ms); });
    scheduler.advance_time(100ms);
    ASSERT_TRUE(cluster.get_relay(active).get_status().is_serving);
  }
};

TEST_P(PausedSuccessorTest, HandoverOfAnUnhealthyActiveSendsNoOvertakenFrame) {
  faults.isolate_host(active, Plane::media, 1s);
}

TEST_P(PausedSuccessorTest, EarliestRetrySendsNoOvertakenFrame) {
  for (int count = 0; count < 100 && cluster.get_active_host() == active; ++count) {
    cluster.get_relay(active).request_switchover();
    scheduler.advance_time(10ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Durations, PausedSuccessorTest, testing::Values(150, 220, 280, 400));

// The parameter is by how many milliseconds the witnesses resume early, which shifts the handover relative to the
// timeout.
class SwitchoverTimeoutTest : public CanceledSwitchoverTest {};

TEST_P(SwitchoverTimeoutTest, SuccessorThatMissesTheCancellationSendsNoOvertakenFrame) {
  start_stalled_switchover(600ms);
  // The stalled active hands over once a majority of the voters answers again.
  scheduler.schedule_task(10ms, [this] {
    pause_witnesses(450ms - GetParam() * 1ms);
    for (const HostIndex standby : cluster.list_standby_hosts()) {
      if (standby != successor) faults.pause_host(standby, 600ms);
    }
  });
  scheduler.schedule_task(failover::kSwitchoverTimeout - 1ms, [this] { faults.pause_host(successor, 90ms); });
}

INSTANTIATE_TEST_SUITE_P(Delays, SwitchoverTimeoutTest, testing::Values(0, 3, 6, 9));

}  // namespace
}  // namespace pomona::simulation
