#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

constexpr int kDigitPacketCount = 12;
constexpr int kNever = -1;

// Whether audio is interleaved, and the packet indexes before which the engine and the relay change.
class DigitTest : public testing::TestWithParam<std::tuple<bool, int, int>>, protected StreamHarness {};

// rtpengine issue 1812.
TEST_P(DigitTest, IsHeardOnce) {
  const auto [interleaves_audio, repin_index, takeover_index] = GetParam();
  Source source{Ssrc{1}, 65520, 1000};
  send_audio(source, 10);
  for (int digit_count = 1; digit_count <= 2; ++digit_count) {
    const StreamTime start_time = context.now + 20ms;
    for (int index = 0; index < kDigitPacketCount; ++index) {
      advance_time(20ms);
      if (digit_count == 1 && index == takeover_index) take_over();
      if (digit_count == 1 && index == repin_index) {
        repin_call();
        source = {Ssrc{2}, 7, 1U << 31};
      }
      if (interleaves_audio) send_packet(source.make_audio(context.now));
      send_packet(source.make_event(5, start_time, index));
    }
    send_audio(source, 2);
    EXPECT_EQ(count_digits(), digit_count);
  }
  EXPECT_EQ(find_violation(), "");
  // After a re-pin and then a takeover, the digit's timestamp may be unknown, and its rest is dropped.
  if (repin_index == kNever || takeover_index < repin_index) {
    EXPECT_EQ(std::ranges::count_if(output, [](const TestPacket& packet) { return packet.event.has_value(); }),
              2 * kDigitPacketCount);
  }
}

INSTANTIATE_TEST_SUITE_P(EveryInstant, DigitTest,
                         testing::Combine(testing::Bool(), testing::Range(kNever, kDigitPacketCount),
                                          testing::Range(kNever, kDigitPacketCount)));

// The parameter is the index of the event packet before which the relay changes.
class SecondSsrcTest : public testing::TestWithParam<int>, protected StreamHarness {};

// rtpengine issue 1569.
TEST_P(SecondSsrcTest, MergesDigitsIntoTheAudioStream) {
  Source audio{Ssrc{1}, 100, 1000};
  Source events{Ssrc{2}, 50000, 999'999};
  for (int digit = 0; digit < 3; ++digit) {
    send_audio(audio, 10);
    events.sequence_number += 30000;
    const StreamTime start_time = context.now;
    for (int index = 0; index < kDigitPacketCount; ++index) {
      if (digit * kDigitPacketCount + index == GetParam()) take_over();
      const TestPacket packet = events.make_event(1, start_time, index);
      send_packet(packet);
      EXPECT_NE(send_packet(packet), Verdict::forward);
      send_audio(audio, 1);
    }
  }
  EXPECT_EQ(count_digits(), 3);
  EXPECT_EQ(find_violation(), "");
  EXPECT_EQ(output.size(), 3U * (10 + 2 * kDigitPacketCount));
  if (GetParam() == kNever) {
    EXPECT_EQ(commit_count, 4);
    EXPECT_EQ(output.back().header.sequence_number - output.front().header.sequence_number + 1, std::ssize(output));
  }
}

INSTANTIATE_TEST_SUITE_P(EveryInstant, SecondSsrcTest, testing::Range(kNever, 2 * kDigitPacketCount));

TEST(Event, FirstPacketThatArrivesAfterTheNextSourceIsNoNewDigit) {
  StreamHarness harness;
  Source first{Ssrc{1}, 5, 6};
  Source second{Ssrc{2}, 500, 60'000};
  harness.send_audio(first, 10);
  const StreamTime start_time = harness.context.now + 20ms;
  harness.advance_time(40ms);
  harness.send_packet(second.make_event(9, start_time, 1));
  harness.advance_time(21ms);
  harness.send_packet(first.make_event(9, start_time, 0));
  EXPECT_EQ(harness.count_digits(), 1);
}

TEST(Event, NextDigitIsHeardIfARepinLosesItsFirstPacket) {
  StreamHarness harness;
  Source source{Ssrc{1}, 5, 6};
  harness.send_audio(source, 10);
  for (const int first_index : {0, 1}) {
    const StreamTime start_time = harness.context.now + 60ms;
    harness.advance_time(40ms + first_index * 20ms);
    for (int index = first_index; index < kDigitPacketCount; ++index) {
      harness.advance_time(20ms);
      harness.send_packet(source.make_event(9, start_time, index));
    }
    harness.repin_call();
    source = {Ssrc{2}, 500, 60'000};
  }
  EXPECT_EQ(harness.count_digits(), 2);
}

TEST(Event, DigitWithoutItsFirstPacketsIsNotBehindTheAudio) {
  StreamHarness harness;
  Source source{Ssrc{1}, 5, 6};
  harness.send_audio(source, 10);
  const StreamTime start_time = harness.context.now - 20ms;
  for (int index = 2; index < kDigitPacketCount; ++index) {
    harness.advance_time(20ms);
    if (index == 6) harness.take_over();
    harness.send_packet(source.make_event(9, start_time, index));
  }
  harness.send_audio(source, 3);
  EXPECT_GT(harness.get_timestamp_step(10), 0);
  EXPECT_EQ(harness.output.size(), 23U);
  EXPECT_EQ(harness.count_digits(), 1);
  EXPECT_EQ(harness.find_violation(), "");
}

// The previous active may have sent the digit's start, so its timestamp is fixed.
TEST(Event, ReorderedAudioDoesNotOvertakeTheFirstDigitAfterATakeover) {
  StreamHarness harness;
  Source source{Ssrc{1}, 5, 6};
  harness.send_audio(source, 10);
  const TestPacket late_audio = source.make_audio(harness.context.now + 20ms);
  const StreamTime start_time = harness.context.now + 40ms;
  source.make_event(9, start_time, 0);
  harness.advance_time(50ms);
  harness.take_over();
  harness.advance_time(10ms);
  harness.commits_at_once = false;
  harness.send_packet(source.make_event(9, start_time, 1));
  harness.send_packet(late_audio);
  harness.commits_at_once = true;
  harness.send_digit(source, 9, 2);
  harness.send_audio(source, 3);
  for (std::size_t index = 1; index < harness.output.size(); ++index) EXPECT_GE(harness.get_timestamp_step(index), 0);
  EXPECT_EQ(harness.list_digits(), "9");
  EXPECT_EQ(harness.output.size(), 10U + kDigitPacketCount - 1 + 3);
  EXPECT_EQ(harness.find_violation(), "");
}

TEST(Event, MayBeTheFirstPacketOfAStream) {
  StreamHarness harness;
  Source source{Ssrc{1}, 5, 6};
  const StreamTime start_time = harness.context.now;
  for (int index = 0; index < kDigitPacketCount; ++index) {
    harness.send_packet(source.make_event(9, start_time, index));
    harness.advance_time(20ms);
  }
  harness.send_audio(source, 3);
  EXPECT_EQ(harness.output.size(), 15U);
  EXPECT_EQ(harness.count_digits(), 1);
  EXPECT_EQ(harness.get_timestamp_step(kDigitPacketCount),
            to_ticks(harness.output[kDigitPacketCount].time - start_time, 8000));
}

TEST(Digit, AnOvertakenFirstPacketDoesNotRepeatIt) {
  StreamHarness harness;
  Source audio_source{Ssrc{1}};
  Source first_source{Ssrc{2}};
  Source second_source{Ssrc{3}, 900, 70'000};
  harness.send_audio(audio_source, 10);
  const StreamTime start_time = harness.context.now;
  harness.advance_time(40ms);
  harness.send_packet(second_source.make_event(5, start_time, 1));
  harness.advance_time(200ms);
  EXPECT_EQ(harness.send_packet(first_source.make_event(5, start_time, 0)), Verdict::late_or_duplicate);
  harness.send_packet(first_source.make_event(6, harness.context.now, 0));
  EXPECT_EQ(harness.count_digits(), 2);
}

}  // namespace
}  // namespace pomona::continuity
