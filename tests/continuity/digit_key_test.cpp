// Packets that look like a late part of one digit, and like the start of another.
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

constexpr std::uint8_t kCode = 1;

class DigitKeyTest : public testing::Test, protected StreamHarness {
 protected:
  DigitKeyTest() {
    context.reports_positions = true;
    send_audio(source, 23);
  }
  void TearDown() override { EXPECT_EQ(find_violation(), ""); }

  std::ptrdiff_t count_markers() const {
    return std::ranges::count_if(output, [](const TestPacket& packet) { return packet.event && packet.header.marker; });
  }

  Source source{Ssrc{1}, 100, 1000};
  Source second_source{Ssrc{2}, 7, 8};
  Source third_source{Ssrc{3}, 70, 80};
};

TEST_F(DigitKeyTest, ReorderedBacklogDoublesNoDigit) {
  for (const int late_index : {0, 1}) {
    const StreamTime start_time = context.now + 20ms;
    std::vector<TestPacket> packets;
    packets.reserve(12);
    for (int index = 0; index < 12; ++index) packets.push_back(source.make_event(kCode, start_time, index));
    for (int index = 0; index <= 2; ++index) {
      advance_time(20ms);
      if (index != late_index) send_packet(packets[index]);
    }
    advance_time(580ms);
    send_packet(packets[late_index]);
    for (int index = 3; index < 12; ++index) send_packet(packets[index]);
    send_audio(source, 20);
  }
  EXPECT_EQ(list_digits(), "11");
}

TEST_F(DigitKeyTest, ReplayOfADigitWhoseEndWasLostIsHeard) {
  const StreamTime start_time = context.now + 20ms;
  for (const int packet_count : {9, 12}) {
    Source recording = second_source;
    for (int index = 0; index < packet_count; ++index) {
      advance_time(20ms);
      send_packet(recording.make_event(kCode, start_time, index));
    }
    send_audio(source, 10);
  }
  EXPECT_EQ(list_digits(), "11");
  EXPECT_EQ(count_markers(), 2);
}

TEST_F(DigitKeyTest, LateCopyOfTheFirstPacketOfAStalledDigitIsNoReplay) {
  const StreamTime start_time = context.now + 20ms;
  const TestPacket copy = Source(source).make_event(kCode, start_time, 0);
  send_digit(source, kCode, 0, 4);
  advance_time(300ms);
  send_packet(copy);
  for (int index = 5; index < 12; ++index) send_packet(source.make_event(kCode, start_time, index));
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(DigitKeyTest, DigitAfterOneWithoutAStartLosesNoPacket) {
  send_digit(second_source, kCode, 3);
  send_audio(source, 20);
  const std::size_t packet_count = output.size();
  send_digit(third_source, kCode);
  EXPECT_EQ(list_digits(), "11");
  EXPECT_EQ(output.size(), packet_count + 12);
}

TEST_F(DigitKeyTest, LateMiddlePartFromAThirdSourceDoublesNoDigit) {
  const StreamTime start_time = context.now + 20ms;
  send_digit(source, kCode, 0, 1);
  advance_time(80ms);
  send_packet(third_source.make_event(kCode, start_time, 5));
  advance_time(200ms);
  for (int index = 2; index < 5; ++index) send_packet(second_source.make_event(kCode, start_time, index));
  send_audio(source, 20);
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(DigitKeyTest, DigitWithTheFirstTimestampOfASplitOneIsHeard) {
  const StreamTime start_time = context.now + 20ms;
  send_digit(source, kCode, 0, 3);
  send_digit(second_source, kCode, 4);
  send_audio(second_source, 10);
  third_source.timestamp_origin = source.timestamp_origin - to_ticks(context.now + 20ms - start_time, 8000);
  send_digit(third_source, kCode);
  EXPECT_EQ(list_digits(), "11");
}

TEST_F(DigitKeyTest, NewEngineThatRepeatsTheLatestDurationDelaysNoLaterPacket) {
  const StreamTime start_time = context.now + 20ms;
  send_digit(source, kCode, 0, 1);
  advance_time(19ms);
  repin_call();
  send_packet(second_source.make_event(kCode, start_time, 1));
  advance_time(20ms);
  commits_at_once = false;
  EXPECT_EQ(send_packet(second_source.make_event(kCode, start_time, 2)), Verdict::forward);
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(DigitKeyTest, InterleavedDigitIsHeardAfterAnEqualOneWhoseEndWasDropped) {
  advance_time(220ms);
  take_over();
  send_digit(second_source, kCode, 11);
  send_audio(second_source, 2);
  ASSERT_EQ(list_digits(), "");
  const StreamTime start_time = context.now + 20ms;
  for (int index = 0; index < 12; ++index) {
    advance_time(20ms);
    send_packet(third_source.make_event(kCode, start_time, index));
    send_packet(third_source.make_audio(context.now));
  }
  EXPECT_EQ(list_digits(), "1");
  EXPECT_EQ(count_markers(), 1);
}

TEST(DigitKey, DigitWithoutItsMarkerIsHeardAfterAnEqualOneWithoutItsEndFromAnotherSource) {
  for (int last_index = 1; last_index <= 8; ++last_index) {
    for (int first_index = 1; first_index <= last_index; ++first_index) {
      for (const int audio_packet_count : {0, 2, 5, 10, 30}) {
        // Bit 0: the audio changes its source. Bit 1: the digits have SSRCs of their own.
        for (int variant = 1; variant <= 3; ++variant) {
          StreamHarness harness;
          std::array<Source, 4> sources{
              {{Ssrc{1}, 100, 1000}, {Ssrc{2}, 7, 90'000}, {Ssrc{3}, 70, 80}, {Ssrc{4}, 9000, 5'000'000}}};
          harness.send_audio(sources[0], 23);
          harness.send_digit(sources[variant & 2], kCode, 0, last_index);
          harness.advance_time(40ms);
          harness.send_audio(sources[variant & 1], audio_packet_count);
          harness.advance_time(first_index * 20ms);
          harness.send_digit(sources[variant | 1], kCode, first_index);
          harness.send_audio(sources[variant & 1], 10);
          SCOPED_TRACE(fmt::format("last_index={} first_index={} audio_packet_count={} variant={}", last_index,
                                   first_index, audio_packet_count, variant));
          ASSERT_EQ(harness.list_digits(), "11");
          ASSERT_EQ(harness.find_violation(), "");
        }
      }
    }
  }
}

TEST(DigitKey, DigitIsHeardAfterAnEqualOneFromAnotherSourceOfWhichOnlyTheEndArrived) {
  // Of 120 ms, so that it ends while its first packet still waits.
  const auto make_short_event = [](Source& source, StreamTime start_time, int index) {
    TestPacket packet = source.make_event(kCode, start_time, std::min(index, 5));
    packet.event->is_end = index >= 5;
    return packet;
  };
  // Bit 0: the relay changes. Bit 1: the first digit has another SSRC than the audio before it. Bit 2: the engine
  // changes.
  for (int variant = 0; variant < 8; ++variant) {
    for (int first_index = 5; first_index <= 7; ++first_index) {
      for (StreamTime pause = 20ms; pause <= 200ms; pause += 3ms) {
        StreamHarness harness;
        Source first_source{Ssrc{1}, 100, 1000};
        Source second_source{Ssrc{2}, 7, 90'000};
        harness.send_audio(first_source, 23);
        const StreamTime start_time = harness.context.now + 20ms;
        harness.advance_time(first_index * 20ms);
        first_source.sequence_number += first_index;
        if ((variant & 1) != 0) harness.take_over();
        if ((variant & 2) != 0) first_source = {Ssrc{3}, 70, 80};
        if ((variant & 4) != 0) harness.repin_call();
        for (int index = first_index; index <= 7; ++index) {
          harness.advance_time(20ms);
          harness.send_packet(make_short_event(first_source, start_time, index));
        }
        harness.advance_time(pause);
        const int previous_count = harness.count_digits();
        const StreamTime second_start_time = harness.context.now;
        for (int index = 0; index <= 7; ++index) {
          harness.send_packet(make_short_event(second_source, second_start_time, index));
          harness.advance_time(20ms);
        }
        harness.send_audio(second_source, 10);
        SCOPED_TRACE(fmt::format("variant={} first_index={} pause={} ms", variant, first_index, pause.count()));
        EXPECT_EQ(harness.count_digits(), previous_count + 1);
        ASSERT_EQ(harness.find_violation(), "");
      }
    }
  }
}

}  // namespace
}  // namespace pomona::continuity
