#include "placement/health_monitor.hpp"

#include <gtest/gtest.h>

#include "tests/placement/engine_pool.hpp"

namespace pomona::placement {
namespace {

class HealthMonitorTest : public testing::Test {
 protected:
  void SetUp() override { start_engines(4, 0ms); }

  void start_engines(std::size_t count, std::optional<std::chrono::milliseconds> min_timeout) {
    engines = create_engines(std::vector(count, 1U));
    for (rules::Engine& engine : engines) {
      if (min_timeout) engine.record.set_min_timeout_ms(min_timeout->count());
    }
    monitor = HealthMonitor(config);
    run_rounds(std::string(count, '+'), 1s);
  }

  // The first round of a new active has no replies, and the second only shows the counts from which progress is
  // measured.
  void take_over() {
    const HealthMonitor standby = std::exchange(monitor, HealthMonitor(config));
    monitor.inherit_observations(standby);
    run_rounds("----", round_duration);
  }

  // `behaviors` has one character per engine: '+' consumes media, '=' only answers probes, '-' is silent, 'l' loses
  // its probes, 'm' answers only on its control connection, and 'c' consumes media but has no control connection.
  // Returns 'U' or 'D' per engine, for up or down.
  std::string run_rounds(std::string_view behaviors, Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += round_duration) {
      for (const rules::Engine& engine : engines) {
        const char behavior = behaviors[engine.record.index()];
        std::uint64_t& consumed_count = consumed_counts.at(engine.record.index());
        consumed_count += behavior == '+' || behavior == 'c' ? 1 : 0;
        const bool answers = behavior != '-' && behavior != 'm' && behavior != 'l';
        const bool follows_lost_probe = std::exchange(has_lost_probe.at(engine.record.index()), behavior == 'l');
        if (answers) monitor.record_reply(engine, follows_lost_probe, consumed_count, now);
        const ControlState state{.has_answered = behavior != '-' && behavior != 'l'};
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

  HealthConfig config;
  HealthMonitor monitor{config};
  std::vector<rules::Engine> engines;
  std::array<std::uint64_t, 8> consumed_counts{};
  std::array<bool, 8> has_lost_probe{};
  bool has_capacity_shortage = false;
  Duration round_duration = config.probe_interval;
  TimePoint now;
};

TEST(HealthConfigTest, ProbeRateIsLimitedAndAtMostDoublesTheTimeout) {
  const HealthConfig config;
  EXPECT_EQ(config.compute_probe_interval(20), config.probe_interval);
  for (int engine_count = 1; engine_count <= 120; ++engine_count) {
    const Duration interval = config.compute_probe_interval(engine_count);
    EXPECT_LE(engine_count * 1s / interval, 20'000);
    if (engine_count > 60) continue;
    EXPECT_LE((config.min_timeout + 1us) % interval, 1us);
  }
  EXPECT_EQ(config.compute_probe_interval(kMaxEngineCount), config.min_timeout / 2);
}

TEST_F(HealthMonitorTest, SilentEngineIsDownAfterTheTimeout) {
  EXPECT_EQ(run_rounds("+++-", 10ms), "UUUU");
  EXPECT_EQ(run_rounds("+++-", 2ms), "UUUD");
}

TEST_F(HealthMonitorTest, EngineGetsTheTimeoutThatItRegisters) {
  start_engines(4, 30ms);
  EXPECT_EQ(run_rounds("+++-", 28ms), "UUUU");
  EXPECT_EQ(run_rounds("+++-", 2ms), "UUUD");
}

TEST_F(HealthMonitorTest, EngineThatRegistersNoTimeoutGets48Ms) {
  start_engines(4, std::nullopt);
  EXPECT_EQ(run_rounds("+++=", 46ms), "UUUU");
  EXPECT_EQ(run_rounds("+++=", 2ms), "UUUD");
}

TEST_F(HealthMonitorTest, RegisteredTimeoutDoesNotExceedTheMaximum) {
  start_engines(4, 1h);
  EXPECT_EQ(run_rounds("+++-", 150ms), "UUUD");
}

TEST_F(HealthMonitorTest, EngineThatAnswersButConsumesNothingIsDown) { EXPECT_EQ(run_rounds("=+++", 12ms), "DUUU"); }

TEST_F(HealthMonitorTest, RelayThatHearsNoEngineSuspectsItself) {
  EXPECT_EQ(run_rounds("----", 10s), "UUUU");
  EXPECT_EQ(run_rounds("+---", 4ms), "UUUU");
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
  run_rounds("-+++", 10ms);
  run_rounds("++++", 2ms);
  EXPECT_EQ(run_rounds("+-++", 14ms), "UUUU");
  run_rounds("++++", 10min);
  EXPECT_EQ(monitor.get_timeout(), config.min_timeout);
}

TEST_F(HealthMonitorTest, ShortSilenceLengthensTheTimeoutOnlyIfProbesWereLost) {
  run_rounds("-+++", 6ms);
  run_rounds("++++", 2ms);
  EXPECT_EQ(monitor.get_timeout(), config.min_timeout);
  run_rounds("l+++", 4ms);
  run_rounds("++++", 2ms);
  EXPECT_EQ(monitor.get_timeout(), 18ms);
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
  EXPECT_EQ(run_rounds("++++", 10ms), "DUUU");
  EXPECT_EQ(run_rounds("++++", 2ms), "UUUU");
}

TEST_F(HealthMonitorTest, EngineThatAnswersOnItsControlConnectionGetsFourTimesTheTimeout) {
  EXPECT_EQ(run_rounds("m+++", 46ms), "UUUU");
  EXPECT_EQ(run_rounds("m+++", 2ms), "DUUU");
}

TEST_F(HealthMonitorTest, MediaDelayOfOneEngineExplainsTheSilenceOfAnother) {
  EXPECT_EQ(run_rounds("m-++", 46ms), "UUUU");
  EXPECT_EQ(run_rounds("m-++", 2ms), "DDUU");
}

TEST_F(HealthMonitorTest, ManySilentEnginesGetFourTimesTheTimeout) {
  start_engines(8, 0ms);
  EXPECT_EQ(run_rounds("---+++++", 46ms), "UUUUUUUU");
  EXPECT_EQ(run_rounds("---+++++", 2ms), "DDDUUUUU");
}

TEST_F(HealthMonitorTest, ShortMediaDelayLengthensTheDetectionOfACrash) {
  run_rounds("m+++", 24ms);
  run_rounds("++++", 2ms);
  EXPECT_EQ(run_rounds("+-++", 34ms), "UUUU");
  EXPECT_EQ(run_rounds("+-++", 2ms), "UDUU");
}

TEST_F(HealthMonitorTest, LongMediaDelayLengthensTheDetectionOfACrashAtMostFourfold) {
  run_rounds("m+++", 46ms);
  run_rounds("++++", 2ms);
  EXPECT_EQ(run_rounds("+-++", 46ms), "UUUU");
  EXPECT_EQ(run_rounds("+-++", 2ms), "UDUU");
}

TEST_F(HealthMonitorTest, FalseFailuresLengthenTheTimeoutInSteps) {
  run_rounds("-+++", 120ms);
  run_rounds("++++", 120ms);
  EXPECT_EQ(run_rounds("+-++", 46ms), "UUUU");
  EXPECT_EQ(run_rounds("+-++", 2ms), "UDUU");
  run_rounds("++++", 120ms);
  EXPECT_EQ(run_rounds("++-+", 70ms), "UUUU");
}

TEST_F(HealthMonitorTest, EngineThatIsBusyWithARepinStaysUp) {
  ASSERT_EQ(run_rounds("-+++", 12ms), "DUUU");
  EXPECT_EQ(run_rounds("--++", 46ms), "DUUU");
  EXPECT_EQ(run_rounds("--++", 2ms), "DDUU");
}

TEST_F(HealthMonitorTest, EnginesThatCrashTogetherGetTheShortTimeout) {
  run_rounds("-+++", 4ms);
  EXPECT_EQ(run_rounds("--++", 12ms), "DDUU");
}

TEST_F(HealthMonitorTest, SlowRoundsOfANewActiveDoNotDelayTheDetection) {
  round_duration = 12ms;
  take_over();
  EXPECT_EQ(run_rounds("+++-", 36ms), "UUUU");
  EXPECT_EQ(run_rounds("+++-", 12ms), "UUUD");
}

TEST_F(HealthMonitorTest, SlowRoundsDoNotCountAgainstAnEngineThatHasAnswered) {
  round_duration = 12ms;
  EXPECT_EQ(run_rounds("+++-", 60ms), "UUUU");
}

TEST_F(HealthMonitorTest, NewActiveCountsTheSilenceThatItObservedAsAStandby) {
  run_rounds("+++-", 10ms);
  take_over();
  EXPECT_EQ(run_rounds("+++-", 2ms), "UUUU");
  EXPECT_EQ(run_rounds("+++-", 2ms), "UUUD");
}

TEST_F(HealthMonitorTest, OneReplyToTheNewActiveCancelsTheSilenceThatItObservedAsAStandby) {
  run_rounds("+++-", 10ms);
  take_over();
  run_rounds("++++", 2ms);
  EXPECT_EQ(run_rounds("+++-", 8ms), "UUUU");
}

TEST_F(HealthMonitorTest, NewActiveKeepsTheTimeoutThatItLearnedAsAStandby) {
  run_rounds("m+++", 24ms);
  run_rounds("++++", 2ms);
  take_over();
  EXPECT_EQ(run_rounds("+++-", 34ms), "UUUU");
}

}  // namespace
}  // namespace pomona::placement
