// Successive digits. Nothing that happened to one may affect a later one.
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class DigitSequenceTest : public testing::Test, protected StreamHarness {
 protected:
  DigitSequenceTest() { context.reports_positions = true; }
  void TearDown() override { EXPECT_EQ(find_violation(), ""); }

  Source source{Ssrc{1}, 8000, 1000};
};

// Whether the relay fails too, whether audio flows, and the index of the first packet that the sender sends of a digit.
class CrashTest : public DigitSequenceTest, public testing::WithParamInterface<std::tuple<bool, bool, int>> {};

// Like rtpengine, the new engine forwards the sender's own SSRC and counters.
TEST_P(CrashTest, DuringADigitAffectsNoLaterOne) {
  const auto [fails_relay, has_audio, first_index] = GetParam();
  send_audio(source, has_audio ? 20 : 0);
  send_digit(source, 11, 0, 5);
  context.now += 40ms;
  source.sequence_number += 2;
  if (fails_relay) take_over();
  repin_call();
  send_digit(source, 11, 8);
  for (const int code : {11, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9}) {
    has_audio ? send_audio(source, 2) : advance_time(40ms);
    advance_time(first_index * 20ms);
    send_digit(source, code, first_index);
  }
  EXPECT_EQ(list_digits(), "##0123456789");
}

INSTANTIATE_TEST_SUITE_P(Variants, CrashTest,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Values(0, 1, 4, 9)));

TEST_F(DigitSequenceTest, EventsMayUseAnyNegotiatedTypeAndClock) {
  parameters.payload_types = PayloadTypeTable(48000);
  parameters.payload_types.add_payload_type(110, {48000, true});
  parameters.payload_types.add_payload_type(kEventPayloadType, {8000, true});
  stream.set_parameters(parameters);
  for (const int code : {1, 2}) {
    source.clock_rate = 48000;
    send_audio(source, 20);
    source.clock_rate = 8000;
    send_digit(source, code);
  }
  EXPECT_EQ(list_digits(), "12");
  EXPECT_EQ(output.size(), 64U);
}

TEST_F(DigitSequenceTest, SenderWithAStoppedClockRepeatsAKey) {
  source.clock_rate = 0;
  send_audio(source, 20);
  for (const std::uint8_t code : {9, 1, 1}) {
    for (int index = 0; index < 6; ++index) {
      TestPacket packet = source.make_event(code, {}, index);
      packet.event = {
          .code = code, .is_end = index >= 3, .duration = static_cast<std::uint16_t>(160 * std::min(index + 1, 4))};
      advance_time(20ms);
      send_packet(packet);
    }
    send_audio(source, 2);
  }
  EXPECT_EQ(list_digits(), "911");
  EXPECT_EQ(output.size(), 44U);
}

TEST_F(DigitSequenceTest, EndPacketWithALaterTimestampIsNoNewDigit) {
  send_audio(source, 20);
  const StreamTime start_time = context.now + 20ms;
  send_digit(source, 7, 0, 10);
  send_packet(source.make_event(7, start_time + 20ms, 11));
  send_audio(source, 2);
  send_digit(source, 7);
  EXPECT_EQ(list_digits(), "77");
}

TEST_F(DigitSequenceTest, DigitThatAudioOvertakesAsAWholeIsHeardOnce) {
  send_audio(source, 20);
  Source delayed_source = source;
  const StreamTime start_time = context.now + 20ms;
  source.sequence_number += 12;
  advance_time(240ms);
  send_audio(source, 3);
  for (int index = 0; index < 12; ++index) send_packet(delayed_source.make_event(7, start_time, index));
  send_audio(source, 3);
  EXPECT_EQ(list_digits(), "7");
}

TEST_F(DigitSequenceTest, EndOfTheNextDigitDoesNotExtendOneThatAnOutageCut) {
  send_audio(source, 20);
  send_digit(source, 7, 0, 5);
  advance_time(400ms);
  repin_call();
  send_digit(source, 7, 9);
  EXPECT_EQ(output.size(), 26U);
}

enum class Audio : std::uint8_t { none, same_ssrc, other_ssrc };

// The keys, the interval between them in milliseconds, the audio, and whether a takeover follows each digit.
class ReplayTest : public DigitSequenceTest,
                   public testing::WithParamInterface<std::tuple<std::string, int, Audio, bool>> {
 protected:
  // SIPp's captures were cut from one recording, so each key has fixed counters. The end packets share theirs.
  void replay_digit(std::uint8_t code) {
    for (int index = 0; index < 10; ++index) {
      const int step = std::min(index, 7);
      send_packet({{index == 0, kEventPayloadType, static_cast<std::uint16_t>(7939 + 52 * code + step),
                    4000U + 9000 * code, Ssrc{1}},
                   packet::TelephoneEvent{code, step == 7, 10, static_cast<std::uint16_t>(320 * step)}});
      if (index < 7) advance_time(20ms);
    }
  }
};

TEST_P(ReplayTest, RecordedDigitsAreAllHeard) {
  const auto& [keys, interval_ms, audio, has_takeovers] = GetParam();
  if (audio == Audio::other_ssrc) source.ssrc = Ssrc{2};
  for (const char key : keys) {
    const StreamTime pause = interval_ms * 1ms - 140ms;
    audio == Audio::none ? advance_time(pause) : send_audio(source, pause / 20ms);
    replay_digit(key - '0');
    if (has_takeovers) take_over();
  }
  EXPECT_EQ(list_digits(), keys);
}

INSTANTIATE_TEST_SUITE_P(Variants, ReplayTest,
                         testing::Combine(testing::Values("321", "911", "1212"), testing::Values(220, 2000),
                                          testing::Values(Audio::none, Audio::same_ssrc, Audio::other_ssrc),
                                          testing::Bool()));

}  // namespace
}  // namespace pomona::continuity
