// A digit whose source changes in the middle, and whose packets are reordered or lost.
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

constexpr std::uint8_t kCode = 5;

class SplitDigitTest : public testing::Test, protected StreamHarness {
 protected:
  SplitDigitTest() {
    send_audio(audio_source, 10);
    start_time = context.now + 20ms;
  }
  void TearDown() override { EXPECT_EQ(find_violation(), ""); }

  // Sends packets `first_index` to `last_index` of the digit that began at `time`, none before it is due.
  void send_events(Source& source, StreamTime time, int first_index, int last_index, std::uint8_t code = kCode) {
    for (int index = first_index; index <= last_index; ++index) {
      advance_time(std::max(time + index * 20ms - context.now, 0ms));
      send_packet(source.make_event(code, time, index));
    }
  }

  Source audio_source{Ssrc{1}};
  Source first_source{Ssrc{2}};
  Source second_source{Ssrc{3}, 900, 70'000};
  StreamTime start_time{};
};

// The last packet index that the second source sends, and the audio packet count and the milliseconds that follow it.
class LatePacketTest : public SplitDigitTest, public testing::WithParamInterface<std::tuple<int, int, int>> {
 protected:
  void continue_digit(Source& next_audio_source) {
    const auto [last_index, audio_packet_count, delay_ms] = GetParam();
    send_events(second_source, start_time, 2, last_index);
    send_audio(next_audio_source, audio_packet_count);
    advance_time(delay_ms * 1ms);
  }
};

TEST_P(LatePacketTest, FromAnUnknownSourceRepeatsNoDigit) {
  continue_digit(audio_source);
  send_events(first_source, start_time, 0, 1);
  EXPECT_EQ(count_digits(), 1);
}

TEST_P(LatePacketTest, FromThePreviousAudioSourceRepeatsNoDigitAfterTheNextOne) {
  continue_digit(second_source);
  send_audio(second_source, 3);
  send_events(second_source, context.now + 20ms, 0, 11, kCode + 1);
  send_events(audio_source, start_time, 0, 1);
  EXPECT_EQ(count_digits(), 2);
}

TEST_P(LatePacketTest, DuplicateRepeatsNoDigitAfterTheNextOne) {
  Source duplicate_source = first_source;
  send_events(first_source, start_time, 0, 1);
  continue_digit(audio_source);
  send_events(second_source, context.now + 60ms, 0, 11, kCode + 1);
  send_events(duplicate_source, start_time, 0, 1);
  EXPECT_EQ(count_digits(), 2);
}

TEST_P(LatePacketTest, NewDigitThatStartsLikeOneIsHeard) {
  continue_digit(audio_source);
  const std::size_t packet_count = output.size();
  send_events(first_source, context.now + 20ms, 0, 11);
  EXPECT_EQ(count_digits(), 2);
  EXPECT_GE(output.size(), packet_count + 10);
  EXPECT_TRUE(output.at(packet_count).header.marker);
}

TEST_P(LatePacketTest, NewDigitAfterOneLosesNoPacket) {
  continue_digit(audio_source);
  send_events(first_source, start_time, 0, 0);
  const std::size_t packet_count = output.size();
  Source third_source{Ssrc{4}};
  send_events(third_source, context.now + 20ms, 0, 11);
  EXPECT_EQ(output.size(), packet_count + 12);
}

INSTANTIATE_TEST_SUITE_P(Delays, LatePacketTest,
                         testing::Values(std::tuple(2, 0, 100), std::tuple(2, 11, 0), std::tuple(9, 0, 0),
                                         std::tuple(2, 0, 520), std::tuple(11, 500, 0)));

TEST_F(SplitDigitTest, NewDigitThatEndsBeforeTheSplitIsHeard) {
  advance_time(1s);
  TestPacket packet = second_source.make_event(kCode, start_time, 9);
  packet.event = {.code = kCode, .is_end = true, .duration = 8000};
  send_packet(packet);
  send_events(first_source, context.now + 60ms, 0, 11);
  EXPECT_EQ(count_digits(), 2);
}

TEST_F(SplitDigitTest, RestThatAudioHasOvertakenIsNoNewDigit) {
  send_events(first_source, start_time, 0, 0);
  send_audio(audio_source, 11);
  send_events(second_source, start_time, 4, 11);
  EXPECT_EQ(count_digits(), 1);
}

TEST_F(SplitDigitTest, MayStartAStream) {
  StreamHarness harness;
  const StreamTime time = harness.context.now - 20ms;
  harness.send_packet(second_source.make_event(kCode, time, 1));
  harness.advance_time(600ms);
  harness.send_packet(first_source.make_event(kCode, time, 0));
  EXPECT_EQ(harness.count_digits(), 1);
}

TEST_F(SplitDigitTest, LateFirstPacketOfTheSameSourceShowsThatThereIsNoSplit) {
  const TestPacket first_packet = second_source.make_event(kCode, start_time, 0);
  send_events(second_source, start_time, 1, 11);
  send_packet(first_packet);
  send_events(first_source, context.now + 60ms, 0, 11);
  EXPECT_EQ(output.size(), 10U + 11 + 12);
}

TEST_F(SplitDigitTest, UnknownSourceLosesNoPacketIfTheSupersededOneIsKnown) {
  send_events(second_source, start_time, 1, 11);
  send_audio(second_source, 3);
  send_events(first_source, context.now + 20ms, 0, 11);
  EXPECT_EQ(output.size(), 10U + 11 + 3 + 12);
}

TEST_F(SplitDigitTest, StreamThatStartsWithinADigitLosesNoPacketOfTheNextOne) {
  StreamHarness harness;
  const StreamTime time = harness.context.now - 160ms;
  for (const int index : {8, 9}) harness.send_packet(second_source.make_event(kCode, time, index));
  harness.send_audio(second_source, 30);
  harness.send_packet(first_source.make_event(kCode, harness.context.now, 0));
  EXPECT_EQ(harness.output.size(), 33U);
}

// The parameter is the index of the first packet of the second digit that arrives.
class LostEndTest : public SplitDigitTest, public testing::WithParamInterface<int> {};

TEST_P(LostEndTest, NextDigitOnANewSourceIsNotBehindTheAudio) {
  // The first digit arrives late, so that little time passes before the second.
  advance_time(180ms);
  send_events(audio_source, start_time, 0, 3);
  audio_source.sequence_number += 7;
  send_audio(audio_source, 1, 80ms);
  const std::size_t packet_count = output.size();
  send_events(second_source, context.now + 40ms, GetParam(), 11);
  if (GetParam() == 0) {
    EXPECT_EQ(count_digits(), 2);
  }
  EXPECT_TRUE(output.size() == packet_count || get_timestamp_step(packet_count) > 0);
}

INSTANTIATE_TEST_SUITE_P(FirstIndexes, LostEndTest, testing::Values(0, 1));

TEST_F(SplitDigitTest, CommittedTimestampIsReplacedIfAudioOvertakesItBeforeItsFirstUse) {
  commits_at_once = false;
  send_events(first_source, start_time, 0, 0);
  expire_held_packets();
  commits_at_once = true;
  send_audio(audio_source, 15);
  const std::size_t packet_count = output.size();
  send_events(first_source, start_time, 4, 11);
  advance_time(kWaitTimeout);
  EXPECT_GT(get_timestamp_step(packet_count), 0);
  EXPECT_EQ(count_digits(), 1);
}

TEST_F(SplitDigitTest, LateFirstPacketFromTheAudioSourceDoesNotRepeatTheDigit) {
  send_events(second_source, start_time, 1, 3);
  advance_time(200ms);
  send_events(audio_source, start_time, 0, 0);
  send_events(second_source, start_time, 4, 11);
  EXPECT_EQ(count_digits(), 1);
}

TEST_F(SplitDigitTest, InsertedDigitStaysBehindAudioThatIsSlightlyLate) {
  advance_time(23ms);
  send_packet(first_source.make_event(kCode, start_time, 0));
  EXPECT_EQ(send_packet(audio_source.make_audio(start_time)), Verdict::forward);
}

TEST_F(SplitDigitTest, TwoPacketsThatABacklogHasOvertakenAreNoRestart) {
  const std::array late_packets{audio_source.make_event(kCode, start_time, 0),
                                audio_source.make_event(kCode, start_time, 1)};
  send_events(audio_source, start_time, 2, 11);
  send_delayed_audio(audio_source, 100, 0ms);
  send_events(audio_source, context.now + 20ms, 0, 11);
  for (const TestPacket& packet : late_packets) send_packet(packet);
  EXPECT_EQ(count_digits(), 2);
}

TEST_F(SplitDigitTest, DigitThatStartsWithTheAnchorOfANewRelayAndEngineIsHeardOnce) {
  send_events(audio_source, start_time, 0, 0);
  take_over();
  repin_call();
  send_packet(second_source.make_audio(start_time));
  send_events(second_source, start_time, 1, 11);
  EXPECT_EQ(count_digits(), 1);
}

TEST_F(SplitDigitTest, LateStartFromAnUnknownSourceRepeatsNoDigitAfterTheNextOne) {
  send_events(second_source, start_time, 2, 9);
  send_events(second_source, context.now + 60ms, 0, 4, kCode + 1);
  send_events(first_source, start_time, 0, 1);
  advance_time(100ms);
  EXPECT_EQ(list_digits(), "56");
}

TEST_F(SplitDigitTest, LateEndFromThePreviousAudioSourceRepeatsNoDigit) {
  TestPacket end_packet = audio_source.make_event(kCode, start_time, 1);
  end_packet.event->is_end = true;
  send_events(second_source, start_time, 2, 9);
  send_audio(second_source, 10);
  send_packet(end_packet);
  send_audio(second_source, 10);
  EXPECT_EQ(list_digits(), "5");
}

TEST_F(SplitDigitTest, ShortDigitFromThePreviousAudioSourceIsHeard) {
  send_events(second_source, start_time, 9, 11);
  send_audio(second_source, 10);
  send_events(audio_source, context.now + 20ms, 0, 11);
  EXPECT_EQ(list_digits(), "55");
}

}  // namespace
}  // namespace pomona::continuity
