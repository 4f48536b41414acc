// A call that makes every engine that runs it fail, and calls that only meet several failures.
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

class CallIsolationTest : public ClusterTest, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr std::size_t kCallCount = 45;

  CallIsolationTest() : ClusterTest({.engine_capacities = std::vector<std::uint32_t>(GetParam(), 100)}) {}

  void SetUp() override {
    ClusterTest::SetUp();
    for (std::size_t count = 0; count < kCallCount; ++count) start_call(border.describe_call(1));
    target_call = border.describe_call(1);
    ASSERT_EQ(start_call(target_call).outcome, Outcome::ok);
  }

  // For `duration`, calls `inject_fault` with the index of each engine that has run target_call for fault_delay.
  void follow_target_call(Duration duration, const std::function<void(std::size_t)>& inject_fault) {
    for (const TimePoint end_time = scheduler.get_time() + duration; scheduler.get_time() < end_time;) {
      std::vector<std::size_t> indexes;
      for (std::size_t index = 0; index < GetParam(); ++index) {
        const EngineProcess& engine = cluster.get_engine(index);
        if (engine.is_running() && engine.find_session(get_number(target_call)) != nullptr) indexes.push_back(index);
      }
      scheduler.advance_time(indexes.empty() ? 1ms : fault_delay);
      std::ranges::for_each(indexes, inject_fault);
    }
  }

  // Advances the time by `duration`, and keeps longest_silence current.
  void measure_silence(Duration duration) {
    for (Duration elapsed_time{}; elapsed_time < duration; elapsed_time += 10ms) {
      scheduler.advance_time(10ms);
      longest_silence = std::max(longest_silence, environment.checker.get_longest_silence());
    }
  }

  // Every call has audio again, and none has been without it for longer than `max_silence`.
  void expect_recovery_within(Duration max_silence) {
    measure_silence(max_silence);
    EXPECT_LE(longest_silence, max_silence);
    EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
  }

  HostIndex get_host(std::size_t engine_index) { return environment.topology.get_engine_host(engine_index); }

  void expect_only_target_call_to_fail() {
    EXPECT_EQ(get_status().unpinned_call_count, 1U);
    EXPECT_EQ(get_call(target_call).engine_name, "");
    EXPECT_EQ(get_status().counters.failed_call_count, 1U);
    // Two before the isolation, one per cohort of 23, 12, 6, 3, 2 and 1 calls, and one retry.
    EXPECT_LE(get_status().counters.engine_failure_count, 9U);
  }

  proto::Call target_call;
  Duration fault_delay = 20ms;
  Duration longest_silence{};
};

TEST_P(CallIsolationTest, CallThatCrashesEnginesIsIdentified) {
  follow_target_call(30s, [&](std::size_t index) { faults.restart_host(get_host(index), 1s); });
  expect_only_target_call_to_fail();
}

TEST_P(CallIsolationTest, CallWhoseSessionCrashesEnginesAtOnceIsIdentified) {
  fault_delay = 0s;
  follow_target_call(30s, [&](std::size_t index) { faults.restart_host(get_host(index), 1s); });
  expect_only_target_call_to_fail();
}

TEST_P(CallIsolationTest, CallThatCrashesEnginesAfterADelayIsIdentified) {
  fault_delay = 400ms;
  follow_target_call(30s, [&](std::size_t index) { faults.restart_host(get_host(index), 1s); });
  expect_only_target_call_to_fail();
}

TEST_P(CallIsolationTest, CallThatStallsEnginesIsIdentified) {
  follow_target_call(30s, [&](std::size_t index) { faults.stall_media(index, 100ms); });
  expect_only_target_call_to_fail();
}

TEST_P(CallIsolationTest, PoolKeepsAnEngineWhileOthersRestart) {
  follow_target_call(3s, [&](std::size_t index) { cluster.kill_process(get_host(index)); });
  EXPECT_EQ(get_status().counters.engine_failure_count, std::min(GetParam() - 1, 3UL));
  EXPECT_LE(get_status().unpinned_call_count, 8U);
}

INSTANTIATE_TEST_SUITE_P(EngineCounts, CallIsolationTest, testing::Values(3, 6));

class UnrelatedFailureTest : public CallIsolationTest {
 protected:
  void crash_engines_of_target_call(std::size_t crash_count) {
    for (std::size_t count = 0; count < crash_count; ++count) {
      cluster.kill_process(get_host(get_engine_index(target_call)));
      measure_silence(500ms);
    }
  }
};

// The calls of the first engine meet several failures, 700 ms apart.
class ShortPauseTest : public CallIsolationTest {
 protected:
  void pause_engine_of_target_call() {
    faults.pause_host(get_host(get_engine_index(target_call)), 200ms);
    scheduler.advance_time(700ms);
  }
};

TEST_P(ShortPauseTest, TwoPausesAroundACrashKeepTheDeadline) {
  environment.checker.set_expectations({.max_gap = 300ms});
  pause_engine_of_target_call();
  cluster.kill_process(get_host(get_engine_index(target_call)));
  scheduler.advance_time(700ms);
  pause_engine_of_target_call();
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

TEST_P(ShortPauseTest, ThreePausesKeepTheDeadline) {
  environment.checker.set_expectations({.max_gap = 300ms});
  for (int count = 0; count < 3; ++count) pause_engine_of_target_call();
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

TEST_P(ShortPauseTest, LongSeriesOfPausesKeepsTheDeadline) {
  environment.checker.set_expectations({.max_gap = 300ms});
  for (int count = 0; count < 20; ++count) pause_engine_of_target_call();
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
  EXPECT_EQ(get_status().counters.failed_call_count, 0U);
}

// The engine still answers, as it does if a call stalls it.
TEST_P(ShortPauseTest, LongSeriesOfMediaStallsSilencesCallsForABoundedTime) {
  for (int count = 0; count < 5 && !get_call(target_call).engine_name.empty(); ++count) {
    faults.stall_media(get_engine_index(target_call), 200ms);
    measure_silence(700ms);
  }
  expect_recovery_within(61s);
}

INSTANTIATE_TEST_SUITE_P(EngineCounts, ShortPauseTest, testing::Values(3, 4));

using OverlappingPauseTest = CallIsolationTest;

TEST_P(OverlappingPauseTest, KeepsTheDeadline) {
  environment.checker.set_expectations({.max_gap = 300ms});
  for (int count = 0; count < 10; ++count) {
    faults.pause_host(get_host(get_engine_index(target_call)), 1s);
    scheduler.advance_time(700ms);
  }
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

INSTANTIATE_TEST_SUITE_P(EngineCounts, OverlappingPauseTest, testing::Values(4));

TEST_P(UnrelatedFailureTest, TwoCrashesKeepTheDeadline) {
  environment.checker.set_expectations({.max_gap = 100ms});
  crash_engines_of_target_call(2);
  scheduler.advance_time(placement::CallIsolator::kProbationTime);
  crash_engines_of_target_call(2);
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

INSTANTIATE_TEST_SUITE_P(EngineCounts, UnrelatedFailureTest, testing::Values(6));

using LastEngineTest = UnrelatedFailureTest;

TEST_P(LastEngineTest, FlappingEnginesStrandNoCall) {
  for (const Duration downtime : {15s, 0s}) {
    if (downtime > 0s) faults.restart_host(get_host(0), downtime);
    for (std::size_t count = 0; count < 15; ++count) {
      if (downtime == 0s) faults.stall_media(0, 300ms);
      scheduler.advance_time(500ms);
      faults.stall_media(1, 300ms);
      scheduler.advance_time(500ms);
    }
    scheduler.advance_time(5s);
    EXPECT_EQ(get_status().unpinned_call_count, 0U);
  }
}

TEST_P(LastEngineTest, PoolKeepsAnEngineIfACallCrashesEnginesAfterADelay) {
  fault_delay = 400ms;
  follow_target_call(3s, [&](std::size_t index) { cluster.kill_process(get_host(index)); });
  EXPECT_EQ(get_status().counters.engine_failure_count, 2U);
  EXPECT_LE(get_status().unpinned_call_count, 8U);
}

// The previous test has the same history until the third engine is tried.
TEST_P(LastEngineTest, CallsOfTwoCrashedEnginesResumeAtMostThreeSecondsLate) {
  crash_engines_of_target_call(2);
  expect_recovery_within(3300ms);
}

// The faults of OverlappingPauseTest. The calls wait for the first engine to resume.
TEST_P(LastEngineTest, CallsOfOverlappingPausesResumeWithinThreeSeconds) {
  for (int count = 0; count < 10 && !get_call(target_call).engine_name.empty(); ++count) {
    faults.pause_host(get_host(get_engine_index(target_call)), 1s);
    measure_silence(700ms);
  }
  expect_recovery_within(3s);
}

// The last engine has to take the call in the end, as the two previous tests require.
TEST_P(LastEngineTest, CallThatCrashesAPoolWithoutRestartsLosesNoCall) {
  const auto crash_engine = [&](std::size_t index) { cluster.kill_process(get_host(index)); };
  follow_target_call(2s, crash_engine);
  EXPECT_EQ(get_status().counters.engine_failure_count, 2U);
  follow_target_call(3s, crash_engine);
  for (std::size_t index = 0; index < GetParam(); ++index) faults.restart_host(get_host(index), 100ms);
  EXPECT_TRUE(scheduler.wait_until([&] { return cluster.is_settled(); }, 61s));
  EXPECT_EQ(get_status().call_count, kCallCount + 1);
}

INSTANTIATE_TEST_SUITE_P(EngineCounts, LastEngineTest, testing::Values(3));

TEST_F(ClusterTest, CrashLoopOfOneEngineIsolatesNoCall) {
  for (std::size_t count = 0; count < 10; ++count) start_call(border.describe_call(1));
  environment.checker.set_expectations({.max_gap = 300ms});
  // The new process has registered by the time at which the previous one is declared down.
  for (const Duration downtime : {1ms, 5ms, 10ms, 1ms, 5ms, 10ms, 900ms}) {
    faults.restart_host(environment.topology.get_engine_host(0), downtime);
    scheduler.advance_time(503ms);
    for (std::size_t count = 0; count < 2; ++count) start_call(border.describe_call(1));
  }
  const auto& events = cluster.get_relay(cluster.get_active_host()).get_events();
  EXPECT_EQ(std::ranges::count(events, control::Event::Type::call_unpinned, &control::Event::type), 0);
}

}  // namespace
}  // namespace pomona::simulation
