// The sender of a bridged call keeps its SSRC and counters across a new pin and a new active.
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class ContinuingSourceTest : public testing::Test, protected StreamHarness {
 protected:
  ContinuingSourceTest() {
    context.reports_positions = true;
    send_audio(source, 23);
  }

  void TearDown() override { EXPECT_EQ(find_violation(), ""); }

  // Sends packet `index` of a digit, and then audio. Returns how many packets have left without a wait.
  std::size_t send_interleaved_event(StreamTime start_time, int index) {
    advance_time(20ms);
    const std::size_t packet_count = output.size();
    send_packet(source.make_event(1, start_time, index));
    send_packet(source.make_audio(context.now));
    return output.size() - packet_count;
  }

  Source source{Ssrc{1}, 1000, 5000};
};

TEST_F(ContinuingSourceTest, AudioBehindAFirstPacketWhoseAnchorWasCanceledIsDropped) {
  commits_at_once = false;
  repin_call();
  ++source.sequence_number;
  const TestPacket late_packet = source.make_audio(context.now + 40ms);
  send_audio(source, 1, 60ms);
  repin_call();
  EXPECT_EQ(send_packet(late_packet), Verdict::late_or_duplicate);
}

TEST_F(ContinuingSourceTest, InterleavedDigitDoesNotWaitAfterARepin) {
  const StreamTime start_time = context.now + 20ms;
  for (int index = 0; index < 12; ++index) {
    if (index == 4) repin_call();
    EXPECT_EQ(send_interleaved_event(start_time, index), 2U) << "index=" << index;
  }
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(ContinuingSourceTest, DigitThatFollowsTheNewActivesAudioIsHeardIfARepinLosesItsStart) {
  take_over();
  send_audio(source, 1);
  advance_time(20ms);
  ++source.sequence_number;
  repin_call();
  send_digit(source, 1, 1);
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(ContinuingSourceTest, DigitStaysAheadOfAudioIfARepinCancelsItsSecondTimestamp) {
  commits_at_once = false;
  repin_call();
  const TestPacket delayed_audio = source.make_audio(context.now + 20ms);
  advance_time(20ms);
  send_digit(source, 1, 0, 0);
  const StreamTime start_time = context.now;
  send_packet(delayed_audio);
  commit_proposal();
  commit_proposal();
  repin_call();
  commits_at_once = true;
  for (int index = 1; index < 12; ++index) {
    advance_time(20ms);
    send_packet(source.make_event(1, start_time, index));
  }
  EXPECT_EQ(list_digits(), "1");
  for (std::size_t index = 1; index < output.size(); ++index) EXPECT_GE(get_timestamp_step(index), 0);
}

TEST_F(ContinuingSourceTest, InheritedDigitDoesNotFollowTheAudioThatHasOvertakenIt) {
  const StreamTime start_time = context.now + 20ms;
  send_digit(source, 1, 0, 5);
  take_over();
  for (int index = 6; index < 11; ++index) {
    advance_time(20ms);
    send_packet(source.make_event(1, start_time, index));
  }
  const TestPacket late_event = source.make_event(1, start_time, 11);
  take_over();
  send_audio(source, 2);
  send_packet(late_event);
  advance_time(100ms);
  EXPECT_FALSE(output.back().event);
}

// The successor has held both packets for longer than the wait, in the order of their arrival.
TEST_F(ContinuingSourceTest, SwitchoverOrdersThePacketsThatItHasHeld) {
  const TestPacket first = source.make_audio(context.now + 20ms);
  TestPacket second = source.make_audio(context.now + 40ms);
  advance_time(55ms);
  switch_over();
  EXPECT_EQ(stream.translate_irregular_packet(second.header, {}, context.now - 15ms, context), Verdict::wait);
  EXPECT_EQ(stream.get_retry_time(context.now), context.now + 1ms);
  EXPECT_EQ(send_packet(first), Verdict::forward);
}

TEST_F(ContinuingSourceTest, OldAudioOfAStoppedClockPrecedesTheSentPackets) {
  const StreamTime stop_time = context.now;
  const TestPacket old_packet = source.make_audio(stop_time);
  for (int count = 0; count < 30; ++count) {
    advance_time(20ms);
    send_packet(source.make_audio(stop_time));
  }
  EXPECT_TRUE(stream.precedes_sent_packet(old_packet.header, context));
  EXPECT_FALSE(stream.precedes_sent_packet(source.make_audio(stop_time).header, context));
}

TEST_F(ContinuingSourceTest, SwitchoverContinuesADigitAlthoughItsFirstAudioNeedsANewAnchor) {
  send_digit(source, 1, 0, 3);
  const StreamTime start_time = context.now - 60ms;
  Source events = source;
  switch_over();
  source.timestamp_origin += 8000;
  send_audio(source, 1, 1ms);
  events.sequence_number = source.sequence_number;
  const std::size_t packet_count = output.size();
  advance_time(19ms);
  send_packet(events.make_event(1, start_time, 4));
  EXPECT_EQ(output.size(), packet_count + 1);
  EXPECT_EQ(list_digits(), "1");
}

}  // namespace
}  // namespace pomona::continuity
