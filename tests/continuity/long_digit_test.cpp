// Digits that outlast their 16-bit duration field, which takes 1,365 ms at 48 kHz.
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

constexpr int kPacketCount = 200;
constexpr int kNever = -1;
// The packet in which the first segment ends, or the duration wraps.
constexpr int kWrapIndex = 68;

// The parameter is the index of the event packet before which the fault occurs.
class LongDigitTest : public testing::TestWithParam<int>, protected StreamHarness {
 protected:
  // Sends a digit of kPacketCount packets between audio. A `segment_duration` of 0 lets the duration wrap instead.
  void send_long_digit(std::uint32_t segment_duration, const std::function<void()>& inject_fault) {
    parameters.payload_types = make_payload_types(source.clock_rate);
    stream.set_parameters(parameters);
    send_audio(source, 10);
    const StreamTime start_time = context.now + 20ms;
    std::uint32_t segment_start = 0;
    for (int index = 0; index < kPacketCount; ++index) {
      advance_time(20ms);
      if (index == GetParam()) inject_fault();
      const auto send_event = [&](std::uint32_t duration) {
        TestPacket packet = source.make_event(5, start_time, index);
        packet.header.timestamp += segment_start;
        packet.event->is_end = index == kPacketCount - 1;
        packet.event->duration = static_cast<std::uint16_t>(duration % duration_modulus);
        send_packet(packet);
      };
      const std::uint32_t duration = to_ticks((index + 1) * 20ms, source.clock_rate);
      if (segment_duration != 0 && duration - segment_start > segment_duration) {
        if (sends_segment_ends) send_event(segment_duration);
        segment_start += segment_duration;
      }
      send_event(duration - segment_start);
    }
    send_audio(source, 10);
    EXPECT_EQ(
        std::ranges::count_if(output, [](const TestPacket& packet) { return packet.event && packet.header.marker; }),
        1);
    EXPECT_EQ(find_violation(), "");
  }

  // A transcoder has scaled the segments from 48 to 8 kHz.
  void check_scaled_segments(const std::function<void()>& inject_fault) {
    constexpr std::int32_t kSegmentDuration = 10923;
    send_long_digit(kSegmentDuration, inject_fault);
    std::vector<std::int32_t> steps;
    for (std::size_t index = 1; index < output.size(); ++index) {
      if (output[index].event && output[index - 1].event && get_timestamp_step(index) != 0)
        steps.push_back(get_timestamp_step(index));
    }
    EXPECT_EQ(steps, std::vector(2, kSegmentDuration));
    EXPECT_EQ(count_end_packets(), 1);
  }

  std::ptrdiff_t count_end_packets() const {
    return std::ranges::count_if(output, [](const TestPacket& packet) { return packet.event && packet.event->is_end; });
  }

  void replace_engine() {
    repin_call();
    source = {Ssrc{2}, 7, 1U << 31, source.clock_rate};
  }

  Source source{Ssrc{1}, 100, 1000};
  std::uint32_t duration_modulus = 1 << 16;
  bool sends_segment_ends = true;
};

TEST_P(LongDigitTest, WrappingDurationStartsNoDigitAcrossATakeover) {
  source.clock_rate = 48000;
  send_long_digit(0, [&] { take_over(); });
  EXPECT_EQ(count_digits(), 1);
  EXPECT_EQ(count_end_packets(), 1);
}

TEST_P(LongDigitTest, WrappingDurationStartsNoDigitAcrossARepin) {
  source.clock_rate = 48000;
  send_long_digit(0, [&] { replace_engine(); });
  EXPECT_EQ(count_digits(), 1);
  EXPECT_EQ(count_end_packets(), 1);
}

TEST_P(LongDigitTest, WrappingDurationThatATranscoderHasScaledStartsNoDigit) {
  duration_modulus = 10923;
  send_long_digit(0, [&] { replace_engine(); });
  EXPECT_EQ(count_digits(), 1);
  EXPECT_EQ(count_end_packets(), 1);
}

TEST_P(LongDigitTest, ScaledSegmentsContinueAcrossATakeover) {
  check_scaled_segments([&] { take_over(); });
}

TEST_P(LongDigitTest, ScaledSegmentsContinueAcrossARepin) {
  check_scaled_segments([&] { replace_engine(); });
}

INSTANTIATE_TEST_SUITE_P(FaultIndexes, LongDigitTest,
                         testing::Values(kNever, 20, kWrapIndex - 1, kWrapIndex, kWrapIndex + 1, 90));

class LongDigitTakeoverTest : public LongDigitTest {};

TEST_P(LongDigitTakeoverTest, MissingEndOfASegmentAddsNoMarkerAfterATakeover) {
  source.clock_rate = 48000;
  sends_segment_ends = false;
  send_long_digit(UINT16_MAX, [&] { take_over(); });
  EXPECT_EQ(count_end_packets(), 1);
}

TEST_P(LongDigitTakeoverTest, MissingEndOfASegmentAddsNoMarkerAfterARepin) {
  source.clock_rate = 48000;
  sends_segment_ends = false;
  send_long_digit(UINT16_MAX, [&] { replace_engine(); });
  EXPECT_EQ(count_end_packets(), 1);
}

INSTANTIATE_TEST_SUITE_P(FaultIndexes, LongDigitTakeoverTest, testing::Values(kWrapIndex));

}  // namespace
}  // namespace pomona::continuity
