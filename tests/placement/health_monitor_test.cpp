#include "placement/health_monitor.hpp"

#include <gtest/gtest.h>

#include "tests/placement/engine_pool.hpp"

namespace pomona::placement {
namespace {

class HealthMonitorTest : public testing::Test {
 protected:
  void SetUp() override { run_rounds("++++", 1s); }

  // `behaviors` has one character per engine: '+' consumes media, '=' only answers probes, '-' is silent, 'm' answers
  // only on its control connection, and 'c' consumes media but has no control connection. Returns 'U' or 'D' per
  // engine, for up or down.
  std::string run_rounds(std::string_view behaviors, Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += round_duration) {
      for (const rules::Engine& engine : engines) {
        const char behavior = behaviors[engine.record.index()];
        std::uint64_t& consumed_count = consumed_counts.at(engine.record.index());
        consumed_count += behavior == '+' || behavior == 'c' ? 1 : 0;
        if (behavior != '-' && behavior != 'm') monitor.record_reply(engine, consumed_count, now);
        const ControlState state{.has_answered = behavior != '-'};
        monitor.record_control_state(engine, behavior == 'c' ? std::nullopt : std::optional(state), now);
      }
      if (has_capacity_shortage) monitor.record_capacity_shortage();
      for (const HealthChange& change : monitor.finish_round(engines, config.probe_interval, now)) {
        engines[to_underlying(change.engine)].record.set_is_up(change.is_up);
      }
    }
    std::string states;
    for (const rules::Engine& engine : engines) states += engine.record.is_up() ? 'U' : 'D';
    return states;
  }

  HealthConfig config{.probe_interval = 3ms, .min_timeout = 27ms, .max_timeout = 150ms};
  HealthMonitor monitor{config};
  std::vector<rules::Engine> engines = create_engines({1, 1, 1, 1});
  std::array<std::uint64_t, 8> consumed_counts{};
  bool has_capacity_shortage = false;
  Duration round_duration = config.probe_interval;
  TimePoint now;
};

TEST(HealthConfigTest, ProbeRateIsLimitedWithoutLengtheningTheTimeout) {
  const HealthConfig config;
  EXPECT_EQ(config.compute_probe_interval(20), config.probe_interval);
  for (int engine_count = 1; engine_count <= 120; ++engine_count) {
    const Duration interval = config.compute_probe_interval(engine_count);
    EXPECT_LE(engine_count * 1s / interval, 20'000);
    EXPECT_LE((config.min_timeout + 1us) % interval, 1us);
  }
  EXPECT_EQ(config.compute_probe_interval(kMaxEngineCount), config.min_timeout / 4);
}

TEST_F(HealthMonitorTest, SilentEngineIsDownAfterTheTimeout) {
  EXPECT_EQ(run_rounds("+++-", 24ms), "UUUU");
  EXPECT_EQ(run_rounds("+++-", 3ms), "UUUD");
}

TEST_F(HealthMonitorTest, EngineThatAnswersButConsumesNothingIsDown) { EXPECT_EQ(run_rounds("=+++", 30ms), "DUUU"); }

TEST_F(HealthMonitorTest, RelayThatHearsNoEngineSuspectsItself) {
  EXPECT_EQ(run_rounds("----", 10s), "UUUU");
  EXPECT_EQ(run_rounds("+---", 6ms), "UUUU");
}

TEST_F(HealthMonitorTest, SilentMajorityGetsTheLongestTimeout) {
  EXPECT_EQ(run_rounds("+---", 100ms), "UUUU");
  EXPECT_EQ(run_rounds("+---", 60ms), "UDDD");
}

TEST_F(HealthMonitorTest, EngineWithoutAControlConnectionIsDown) {
  EXPECT_EQ(run_rounds("c+++", 140ms), "UUUU");
  EXPECT_EQ(run_rounds("c+++", 5s), "DUUU");
  EXPECT_EQ(run_rounds("++++", 110ms), "UUUU");
}

TEST_F(HealthMonitorTest, TimeoutGrowsAfterARecoveredSilenceAndDecays) {
  run_rounds("-+++", 24ms);
  run_rounds("++++", 3ms);
  EXPECT_EQ(run_rounds("+-++", 30ms), "UUUU");
  run_rounds("++++", 10min);
  EXPECT_EQ(monitor.get_timeout(), config.min_timeout);
}

TEST_F(HealthMonitorTest, FlappingEngineWaitsTwiceAsLongToReturn) {
  run_rounds("-+++", 200ms);
  EXPECT_EQ(run_rounds("++++", 110ms), "UUUU");
  run_rounds("-+++", 200ms);
  EXPECT_EQ(run_rounds("++++", 110ms), "DUUU");
  EXPECT_EQ(run_rounds("++++", 100ms), "UUUU");
}

TEST_F(HealthMonitorTest, CapacityShortageShortensTheRecovery) {
  for (int count = 0; count < 5; ++count) {
    ASSERT_EQ(run_rounds("++++", 2s), "UUUU");
    run_rounds("-+++", 200ms);
  }
  has_capacity_shortage = true;
  EXPECT_EQ(run_rounds("-+++", 200ms), "DUUU");
  EXPECT_EQ(run_rounds("++++", 24ms), "DUUU");
  EXPECT_EQ(run_rounds("++++", 3ms), "UUUU");
}

TEST_F(HealthMonitorTest, EngineThatAnswersOnItsControlConnectionGetsTwiceTheTimeout) {
  EXPECT_EQ(run_rounds("m+++", 51ms), "UUUU");
  EXPECT_EQ(run_rounds("m+++", 3ms), "DUUU");
}

TEST_F(HealthMonitorTest, MediaDelayOfOneEngineExplainsTheSilenceOfAnother) {
  EXPECT_EQ(run_rounds("m-++", 51ms), "UUUU");
  EXPECT_EQ(run_rounds("m-++", 3ms), "DDUU");
}

TEST_F(HealthMonitorTest, ManySilentEnginesGetTwiceTheTimeout) {
  engines = create_engines(std::vector(8, 1U));
  run_rounds("++++++++", 1s);
  EXPECT_EQ(run_rounds("---+++++", 51ms), "UUUUUUUU");
  EXPECT_EQ(run_rounds("---+++++", 3ms), "DDDUUUUU");
}

TEST_F(HealthMonitorTest, ShortMediaDelayLengthensTheDetectionOfACrash) {
  run_rounds("m+++", 24ms);
  run_rounds("++++", 3ms);
  EXPECT_EQ(run_rounds("+-++", 33ms), "UUUU");
  EXPECT_EQ(run_rounds("+-++", 3ms), "UDUU");
}

TEST_F(HealthMonitorTest, LongMediaDelayAtMostDoublesTheDetectionOfACrash) {
  run_rounds("m+++", 51ms);
  run_rounds("++++", 3ms);
  EXPECT_EQ(run_rounds("+-++", 51ms), "UUUU");
  EXPECT_EQ(run_rounds("+-++", 3ms), "UDUU");
}

TEST_F(HealthMonitorTest, FalseFailuresLengthenTheTimeoutInSteps) {
  run_rounds("-+++", 120ms);
  run_rounds("++++", 120ms);
  EXPECT_EQ(run_rounds("+-++", 51ms), "UUUU");
  EXPECT_EQ(run_rounds("+-++", 3ms), "UDUU");
  run_rounds("++++", 120ms);
  EXPECT_EQ(run_rounds("++-+", 78ms), "UUUU");
}

TEST_F(HealthMonitorTest, EngineThatIsBusyWithARepinStaysUp) {
  ASSERT_EQ(run_rounds("-+++", 27ms), "DUUU");
  EXPECT_EQ(run_rounds("--++", 51ms), "DUUU");
  EXPECT_EQ(run_rounds("--++", 3ms), "DDUU");
}

TEST_F(HealthMonitorTest, EnginesThatCrashTogetherGetTheShortTimeout) {
  run_rounds("-+++", 6ms);
  EXPECT_EQ(run_rounds("--++", 27ms), "DDUU");
}

TEST_F(HealthMonitorTest, SlowRoundsOfANewActiveDoNotDelayTheDetection) {
  monitor = HealthMonitor(config);
  round_duration = 12ms;
  // The first round has no replies, and the second only shows the counts from which progress is measured.
  run_rounds("----", 12ms);
  EXPECT_EQ(run_rounds("+++-", 36ms), "UUUU");
  EXPECT_EQ(run_rounds("+++-", 12ms), "UUUD");
}

TEST_F(HealthMonitorTest, SlowRoundsDoNotCountAgainstAnEngineThatHasAnswered) {
  round_duration = 12ms;
  EXPECT_EQ(run_rounds("+++-", 96ms), "UUUU");
}

}  // namespace
}  // namespace pomona::placement
