#include "dataplane/load_meter.hpp"

#include <gtest/gtest.h>

namespace pomona::dataplane {
namespace {

class WorkerLoadMeterTest : public testing::Test {
 protected:
  void record_polls(int poll_count, std::size_t frame_count, Duration duration) {
    for (int index = 0; index < poll_count; ++index) meter.record_frames(frame_count, duration);
    counters.to_engine_packet_count += poll_count * frame_count;
  }

  // The worker has used `cpu_share` of the window.
  double finish_window(double cpu_share) {
    cpu_time += std::chrono::duration_cast<Duration>(cpu_share * kLoadWindow);
    return meter.finish_window(now += kLoadWindow, cpu_time, counters);
  }

  TimePoint now;
  Duration cpu_time{};
  Counters counters;
  WorkerLoadMeter meter{now};
};

TEST_F(WorkerLoadMeterTest, LoadOfABusyWorkerIsItsCpuTime) {
  record_polls(100, 2000, 400us);
  EXPECT_NEAR(finish_window(0.9), 0.9, 1e-6);
  record_polls(100, 1000, 200us);
  EXPECT_NEAR(finish_window(0.5), 0.5, 1e-6);
  EXPECT_EQ(finish_window(0.1), 0);
}

TEST_F(WorkerLoadMeterTest, SmallPollsAreNoLoad) {
  record_polls(4000, 2, 10us);
  record_polls(10, 2, 1ms);
  EXPECT_EQ(finish_window(1), 0);
}

TEST_F(WorkerLoadMeterTest, FewFramesThatAreExpensiveAreLoad) {
  record_polls(100, 20, 400us);
  record_polls(300, 1, 2us);
  EXPECT_NEAR(finish_window(0.9), 0.9, 1e-6);
}

TEST_F(WorkerLoadMeterTest, BacklogNeedsLongPollsOrAQueueThatStaysFull) {
  record_polls(400, 200, 100us);
  EXPECT_FALSE(meter.has_backlog());
  record_polls(50, 2000, 400us);
  EXPECT_TRUE(meter.has_backlog());
  finish_window(1);
  record_polls(1, 60, 100us);
  EXPECT_FALSE(meter.has_backlog());
  meter.record_queue_age(2ms);
  EXPECT_TRUE(meter.has_backlog());
}

TEST_F(WorkerLoadMeterTest, CommandsAreNoLoad) {
  record_polls(100, 1000, 200us);
  meter.record_commands(100, 25ms);
  EXPECT_NEAR(finish_window(1), 0.5, 1e-6);
}

TEST_F(WorkerLoadMeterTest, OtherWorkCountsOnlyInProportionToTheFrames) {
  record_polls(100, 200, 50us);
  EXPECT_NEAR(finish_window(1), 0.15, 1e-6);
}

TEST_F(WorkerLoadMeterTest, PreemptionIsNoLoad) {
  // A few long ones, on a worker that other work keeps busy.
  record_polls(46, 200, 50us);
  record_polls(4, 200, 10ms);
  EXPECT_NEAR(finish_window(0.9), 0.075, 1e-6);
  // One in every poll.
  record_polls(50, 200, 1ms);
  EXPECT_NEAR(finish_window(0.05), 0.05, 1e-6);
  // A stop of the virtual CPU, which the kernel charges to the thread.
  record_polls(1, 2000, kLoadWindow);
  EXPECT_EQ(finish_window(1), 0);
}

TEST_F(WorkerLoadMeterTest, FramesThatAreNotForwardedAreNoLoadUnlessTheyWereTooOld) {
  for (const auto reason : {DropReason::unknown_leg, DropReason::queued_during_stall}) {
    for (int index = 0; index < 100; ++index) meter.record_frames(2000, 400us);
    counters.drop_counts[to_underlying(reason)] = 200'000;
    EXPECT_NEAR(finish_window(0.9), reason == DropReason::unknown_leg ? 0 : 0.9, 1e-6);
  }
}

TEST_F(WorkerLoadMeterTest, FirstPacketsOfNewLegsAreNoLoad) {
  record_polls(100, 40, 400us);
  meter.record_commands(1000, 1ms);
  EXPECT_EQ(finish_window(0.9), 0);
}

TEST(KernelLoadMeter, LoadIsThatOfTheBusiestCpuWithEnoughSamples) {
  KernelLoadMeter meter;
  const TimePoint start_time = TimePoint{} + 1h;
  const port::KernelCounters initial{.to_engine_packet_count = 9'000'000, .timed_packet_count = 100'000};
  EXPECT_EQ(meter.finish_window(start_time, {initial, {}, {}}), 0);
  const std::vector<port::KernelCounters> counters{
      {.to_engine_packet_count = 9'010'000, .timed_packet_count = 100'100, .timed_duration_ns = 40'000},
      {.to_engine_packet_count = 30'000,
       .to_remote_packet_count = 20'000,
       .timed_packet_count = 1000,
       .timed_duration_ns = 400'000},
      {.to_engine_packet_count = 50'000, .timed_packet_count = 3, .timed_duration_ns = 12'000}};
  EXPECT_NEAR(meter.finish_window(start_time + 50ms, counters), 0.6, 1e-6);
  EXPECT_EQ(meter.finish_window(start_time + 100ms, counters), 0);
}

}  // namespace
}  // namespace pomona::dataplane
