// Packets that a stall of the sender, the engine or the network has delayed.
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

// The parameter is the duration of the stall, in milliseconds.
class StallTest : public testing::TestWithParam<int>, protected StreamHarness {
 protected:
  StallTest() { send_audio(source, 50); }

  void TearDown() override {
    send_audio(source, 5);
    EXPECT_EQ(output.back().time, context.now);
    EXPECT_EQ(find_violation(), "");
  }

  void change_engine() {
    repin_call();
    source = {Ssrc{to_underlying(source.ssrc) + 1}, 7, source.timestamp_origin + 123'456'789};
  }

  // Stalls after half of a digit, and runs `apply_fault` at the start of the stall.
  void send_stalled_digit(const std::function<void()>& apply_fault) {
    const StreamTime start_time = context.now + 20ms;
    for (int index = 0; index < 12; ++index) {
      if (index == 6) apply_fault();
      advance_time(index == 6 ? stall_duration : 20ms);
      send_packet(source.make_event(5, start_time, index));
    }
    EXPECT_EQ(count_digits(), 1);
  }

  const StreamTime stall_duration{GetParam()};
  Source source{Ssrc{1}, 65500, 1000};
};

TEST_P(StallTest, DigitKeepsItsTimestampAcrossATakeover) {
  send_stalled_digit([&] { take_over(); });
}

TEST_P(StallTest, DigitIsHeardOnceAcrossARepin) {
  send_stalled_digit([&] { change_engine(); });
}

TEST_P(StallTest, DigitIsHeardOnceAcrossATakeoverAndARepin) {
  send_stalled_digit([&] {
    take_over();
    change_engine();
  });
}

TEST_P(StallTest, LateDigitIsNotAheadOfTheAudioThatFollowsIt) {
  const StreamTime start_time = context.now + 20ms;
  advance_time(stall_duration + 260ms);
  for (int index = 0; index < 12; ++index) send_packet(source.make_event(5, start_time, index));
  for (StreamTime time = start_time + 240ms; time <= context.now; time += 20ms) send_packet(source.make_audio(time));
  EXPECT_EQ(count_digits(), 1);
}

TEST_P(StallTest, LateLastPacketDoesNotShortenTheStepToTheNextSource) {
  const TestPacket reference = output.back();
  for (int round = 0; round < 3; ++round) {
    send_delayed_audio(source, 1, stall_duration);
    change_engine();
    send_audio(source, 1);
  }
  EXPECT_EQ(output.back().header.timestamp - reference.header.timestamp, to_ticks(context.now - reference.time, 8000));
}

TEST_P(StallTest, LateLastPacketLeavesRoomForAStartAboveTheWindow) {
  send_delayed_audio(source, 1, stall_duration);
  take_over();
  change_engine();
}

TEST_P(StallTest, OnlyTheLast300MillisecondsOfABacklogAreSent) {
  send_delayed_audio(source, stall_duration / 20ms, 5ms);
  advance_time(kWaitTimeout);
  EXPECT_EQ(std::ssize(output), 50 + std::min(stall_duration, 300ms) / 20ms);
}

TEST_P(StallTest, SourceWhoseClockStoodStillLosesNoPacket) {
  advance_time(stall_duration);
  source.timestamp_origin -= to_ticks(stall_duration, 8000);
  send_audio(source, 10);
  EXPECT_EQ(output.size(), 60U);
}

TEST_P(StallTest, TalkspurtAfterAStoppedClockLosesNoPacket) {
  advance_time(stall_duration + 20ms);
  source.timestamp_origin -= to_ticks(stall_duration, 8000);
  TestPacket packet = source.make_audio(context.now);
  packet.header.marker = true;
  send_packet(packet);
  advance_time(kWaitTimeout);
  EXPECT_EQ(output.size(), 51U);
}

TEST_P(StallTest, ReportedOutageBoundsTheSequenceStep) {
  context.now += stall_duration;
  // Almost a whole cycle, which must not be taken for a step back.
  source.sequence_number += 65500;
  take_over();
  stream.record_outage(stall_duration, context);
  advance_time(0ms);
}

TEST_P(StallTest, OutageAfterOnlyADigitFromANewEngineBoundsTheSequenceStep) {
  change_engine();
  advance_time(20ms);
  ASSERT_EQ(send_packet(source.make_event(1, context.now, 0)), Verdict::hold);
  ASSERT_TRUE(output.back().event);
  context.now += stall_duration;
  take_over();
  stream.record_outage(stall_duration, context);
  advance_time(0ms);
}

INSTANTIATE_TEST_SUITE_P(Durations, StallTest, testing::Values(100, 280, 400, 1000, 14'000, 100'000));

}  // namespace
}  // namespace pomona::continuity
