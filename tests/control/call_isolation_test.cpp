// A call that makes every engine that runs it fail, and calls that only meet several failures.
#include <gtest/gtest-spi.h>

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
      scheduler.advance_time(500ms);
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
TEST_P(ShortPauseTest, KnownIssueLongSeriesOfMediaStallsMissesTheDeadline) {
  Duration longest_silence{};
  for (int count = 0; count < 5 && !get_call(target_call).engine_name.empty(); ++count) {
    faults.stall_media(get_engine_index(target_call), 200ms);
    scheduler.advance_time(700ms);
    longest_silence = std::max(longest_silence, environment.checker.get_longest_silence());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(longest_silence, 300ms), "longest_silence");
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

TEST_P(LastEngineTest, TakesIsolatedCallsIfNoEngineReturns) {
  crash_engines_of_target_call(2);
  scheduler.advance_time(3s);
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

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
TEST_P(LastEngineTest, KnownIssueCallsOfTwoCrashedEnginesMissTheDeadline) {
  crash_engines_of_target_call(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(environment.checker.get_longest_silence(), 300ms), "get_longest_silence");
}

// The faults of OverlappingPauseTest. The calls wait for the first engine to resume.
TEST_P(LastEngineTest, KnownIssueOverlappingPausesMissTheDeadline) {
  Duration longest_silence{};
  for (int count = 0; count < 10 && !get_call(target_call).engine_name.empty(); ++count) {
    faults.pause_host(get_host(get_engine_index(target_call)), 1s);
    for (int step = 0; step < 70; ++step) {
      scheduler.advance_time(10ms);
      longest_silence = std::max(longest_silence, environment.checker.get_longest_silence());
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(longest_silence, 300ms + kPtime), "longest_silence");
  scheduler.advance_time(3s);
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

TEST_P(LastEngineTest, KnownIssueCallCrashesAPoolWithoutRestarts) {
  follow_target_call(5s, [&](std::size_t index) { cluster.kill_process(get_host(index)); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status().counters.engine_failure_count, 2U), "engine_failure_count");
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
