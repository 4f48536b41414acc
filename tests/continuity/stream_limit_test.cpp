// The bounds of the limits that docs/design/limits.md states for streams.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

constexpr std::size_t kInitialPacketCount = 23;

class LimitHarness : public StreamHarness {
 public:
  LimitHarness() {
    context.reports_positions = true;
    send_audio(source, kInitialPacketCount);
  }

  // Returns the sequence step of the first packet after the failure.
  std::uint16_t fail_relay_and_engine(StreamTime election_delay) {
    context.now += election_delay;
    take_over();
    repin_call();
    send_audio(second_source, 1);
    return get_sequence_step(output.size() - 1);
  }

  // Sends the next two packets in reverse order, and then ten in order. Returns how many are lost.
  std::size_t count_lost_packets_of_reordering(StreamTime outage) {
    const TestPacket late_packet = source.make_audio(context.now + 20ms - outage);
    send_audio(source, 1, 40ms - outage);
    send_packet(late_packet);
    send_audio(source, 10);
    return kInitialPacketCount + 12 - output.size();
  }

  Source source{Ssrc{1}, 100, 1000};
  Source second_source{Ssrc{2}, 7, 8};
};

class StreamLimitTest : public testing::Test, protected LimitHarness {};

TEST(StreamLimit, CountersThatRestartJustBehindThemselvesLoseOnlyThePacketsOfTheLast500Ms) {
  for (std::size_t distance = 1; distance <= 120; ++distance) {
    LimitHarness harness;
    harness.source.sequence_number -= distance;
    harness.source.timestamp_origin -= distance * 160;
    harness.send_audio(harness.source, 150);
    const std::size_t lost_count = kInitialPacketCount + 150 - harness.output.size();
    EXPECT_LE(lost_count, std::min<std::size_t>(distance, 26)) << "distance=" << distance;
    EXPECT_EQ(harness.find_violation(), "");
  }
}

TEST(StreamLimit, SequenceStepAfterASlowElectionIsAtMost950AndThePacketsOfTheOutage) {
  for (const StreamTime election_delay : {140ms, 330ms, 5000ms, 40'000ms, 60'000ms}) {
    // Silence lets the stream fall behind its checkpoint's prediction.
    for (StreamTime silence = 0s; silence < 12s; silence += 500ms) {
      LimitHarness harness;
      harness.parameters.stagger = UINT8_MAX;
      harness.stream.set_parameters(harness.parameters);
      harness.advance_time(silence);
      const std::uint16_t step = harness.fail_relay_and_engine(election_delay);
      EXPECT_GE(step, 1);
      EXPECT_LE(step, 950 + election_delay / 20ms) << "silence=" << silence.count();
    }
  }
}

// The voters could tell the successor when its predecessor's last lease ended.
TEST_F(StreamLimitTest, KnownIssueSequenceStepReaches3000AfterAMinuteWithoutAnActive) {
  const std::uint16_t step = fail_relay_and_engine(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(step, 3000), "step");
}

TEST(StreamLimit, SequenceStepOfASilentStreamIsAtMost29WhileItsPositionIsValid) {
  for (StreamTime silence = 300ms; silence < 400ms; silence += 10ms) {
    LimitHarness harness;
    harness.advance_time(silence);
    const std::uint16_t step = harness.fail_relay_and_engine(140ms);
    EXPECT_GE(step, 1);
    EXPECT_LE(step, 29) << "silence=" << silence.count();
  }
}

TEST_F(StreamLimitTest, TakeoverLosesAtMostTheOvertakenOneOfItsFirstPackets) {
  context.now += 15ms;
  take_over();
  EXPECT_LE(count_lost_packets_of_reordering(15ms), 1U);
  EXPECT_EQ(find_violation(), "");
}

TEST_F(StreamLimitTest, SwitchoverWithoutAFinalReportLosesAtMostTheOvertakenOneOfItsFirstPackets) {
  take_over();
  context.follows_switchover = true;
  EXPECT_LE(count_lost_packets_of_reordering(0ms), 1U);
  EXPECT_EQ(find_violation(), "");
}

TEST_F(StreamLimitTest, SwitchoverWithoutAFinalReportRepeatsNoPacket) {
  send_audio(source, 3);
  const TestPacket packet = source.make_audio(context.now + 20ms);
  advance_time(20ms);
  send_packet(packet);
  send_audio(source, 1);
  take_over();
  context.follows_switchover = true;
  const std::size_t packet_count = output.size();
  send_packet(packet);
  EXPECT_EQ(output.size(), packet_count);
  send_audio(source, 5);
  EXPECT_EQ(output.size(), packet_count + 5);
}

TEST_F(StreamLimitTest, ClockThatStopsJustAfterATakeoverRepeatsAtMostOneTimestamp) {
  TestPacket packet = source.make_audio(context.now);
  advance_time(2ms);
  take_over();
  for (int index = 0; index < 20; ++index, ++packet.header.sequence_number) {
    advance_time(index == 0 ? 18ms : 20ms);
    send_packet(packet);
  }
  advance_time(200ms);
  ASSERT_EQ(output.size(), kInitialPacketCount + 20);
  for (std::size_t index = kInitialPacketCount; index < output.size(); ++index) {
    EXPECT_GE(get_timestamp_step(index), index == kInitialPacketCount ? 0 : 1) << "index=" << index;
  }
}

// An engine that detects tones sends the rest of one as a new event, which is also what a second key press gives.
TEST(StreamLimit, DigitThatANewEngineStartsAgainIsDoubledOnlyAfterAPauseThatSeparatesDigits) {
  for (const StreamTime pause : {0ms, 39ms, 40ms, 200ms}) {
    LimitHarness harness;
    harness.send_digit(harness.source, 1, 0, 3);
    harness.advance_time(pause);
    harness.repin_call();
    harness.send_digit(harness.second_source, 1);
    EXPECT_EQ(harness.list_digits(), pause < 40ms ? "1" : "11") << "pause=" << pause.count();
  }
}

// It is identical to the rest of the first digit, from a sender that has stalled.
TEST_F(StreamLimitTest, DigitThatLacksAllThatAnEqualOneWithoutAnEndHadIsLostOnlyWithinTenPackets) {
  for (const int audio_packet_count : {10, 11}) {
    const int initial_count = count_digits();
    send_digit(source, 1, 0, 2);
    send_audio(source, audio_packet_count);
    advance_time(60ms);
    send_digit(second_source, 1, 3);
    send_audio(source, 20);
    EXPECT_EQ(count_digits() - initial_count, audio_packet_count == 10 ? 1 : 2);
  }
}

}  // namespace
}  // namespace pomona::continuity
