#include "tests/native/session_rig.hpp"

namespace pomona::test {
namespace {

using packet::RtpHeader;
using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

class DigitTest : public SessionRig {
 protected:
  void start_tone_bridge(const char* source = "PCMU", const char* destination = "PCMU") {
    start_bridge(make_leg_with({make_format(source)}), make_leg_with({make_format(destination)}, 20, 0));
  }

  void send_silence(Duration duration, const char* name = "PCMU") { send_sine(make_format(name), duration, 20ms, 0); }

  std::vector<std::pair<std::uint32_t, int>> list_events() const {
    std::vector<std::pair<std::uint32_t, int>> events;
    for (const packet::RtpPacket& rtp : list_rtp()) {
      if (rtp.header.payload_type == kEventType)
        events.emplace_back(rtp.header.timestamp, packet::parse_telephone_event(rtp.payload)->duration);
    }
    return events;
  }
};

TEST_F(DigitTest, EveryEngineGivesATranscodedDigitTheSameKey) {
  start_bridge(make_leg("opus"), make_leg("PCMU"));
  send_sine(make_format("opus"), 100ms);
  const std::uint32_t expected_timestamp = timestamp / 6;
  send_event(5, 960, true, false);
  EXPECT_THAT(list_events(), ElementsAre(std::pair(expected_timestamp, 160)));
  start_call(description.call);
  send_event(5, 1920, false, false);
  EXPECT_THAT(list_events(), ElementsAre(std::pair(expected_timestamp, 320)));
  EXPECT_EQ(list_rtp().back().header.ssrc, kSenderSsrc);
}

TEST_F(DigitTest, StallDuringADigitDoesNotDoubleIt) {
  start_bridge(make_leg("PCMU"), make_leg("opus"));
  const std::uint32_t expected_timestamp = 6 * timestamp;
  send_digit(5, 100ms, 8000, [&](Duration elapsed) { now += elapsed == 60ms ? 400ms : 0ms; });
  EXPECT_THAT(list_fields(list_rtp(), &RtpHeader::timestamp), testing::AllOf(SizeIs(7), Each(expected_timestamp)));
  EXPECT_THAT(list_fields(list_rtp(), &RtpHeader::marker), ElementsAre(true, false, false, false, false, false, false));
}

TEST_F(DigitTest, LongDigitHasTheSegmentsOfTheReceiversClock) {
  start_bridge(make_leg("PCMU"), make_leg("opus"));
  const std::uint32_t start = 6 * timestamp;
  send_digit(5, 2s);
  EXPECT_EQ(list_events().back(), std::pair(start + 65535, 96000 - 65535));

  start_bridge(make_leg("opus"), make_leg("PCMU"));
  timestamp = 6000;
  send_event(5, 65535, true, false);
  timestamp += 65535;
  send_event(5, 465, false, true);
  EXPECT_THAT(list_events(), ElementsAre(std::pair(1000, 10922), std::pair(1000, 11000)));
}

TEST_F(DigitTest, LegWithoutEventsGetsTonesInItsCodec) {
  for (const std::string& name : list_codec_names()) {
    for (const char* source : {name.c_str(), "PCMA"}) {
      SCOPED_TRACE(fmt::format("{} to {}", source, name));
      start_tone_bridge(source, name.c_str());
      for (const std::uint8_t code : {1, 5, 11}) {
        send_sine(make_format(source), 100ms, 20ms, code == 5 ? 0 : 300);
        send_digit(code, 120ms, make_format(source).clock_rate());
      }
      send_silence(100ms, source);
      EXPECT_EQ(detect_digits(make_format(name), list_rtp()), "15#");
      EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::sequence_number), Each(1));
      EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), Each(make_format(name).clock_rate() / 50));
    }
  }
}

TEST_F(DigitTest, EqualDigitsWithoutAudioBetweenThemAreSeparatedBySilence) {
  for (const Duration pause : {0ms, 100ms}) {
    start_tone_bridge();
    for (int count = 0; count < 3; ++count, pause_sender(pause)) send_digit(1, 60ms);
    send_silence(200ms);
    EXPECT_EQ(detect_digits(make_format("PCMU"), list_rtp()), "111");
    EXPECT_THAT(list_rtp().at(3).payload, Each(0xff));
  }
}

TEST_F(DigitTest, SendersOwnTonesKeepTheirPause) {
  start_bridge(make_leg("PCMU"), make_leg_with({make_format("PCMA"), make_format("PCMU")}, 20, 0));
  send_sine(make_format("PCMU"), 20ms);
  pause_sender(100ms);
  send_sine(make_format("PCMU"), 20ms);
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), ElementsAre(960));
}

TEST_F(DigitTest, ToneReplacesAudioThatAccompaniesItsEvents) {
  start_tone_bridge();
  send_digit(5, 100ms, 8000, [&](Duration elapsed) {
    const std::uint32_t audio_timestamp = timestamp + audio::count_samples(elapsed - 20ms);
    if (elapsed > 20ms) send_bytes(make_rtp({false, 0, sequence_number++, audio_timestamp, ssrc}, Buffer(160, 0xff)));
  });
  EXPECT_THAT(list_rtp(), SizeIs(5));
  EXPECT_EQ(detect_digits(make_format("PCMU"), list_rtp()), "5");
}

TEST_F(DigitTest, ToneContinuesIfTheSsrcChangesWithinItsDigit) {
  start_tone_bridge();
  send_digit(7, 200ms, 8000, [&](Duration elapsed) {
    if (elapsed != 100ms) return;
    ssrc = Ssrc{78};
    timestamp += 123456;
    sequence_number += 7000;
  });
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), testing::AllOf(SizeIs(9), Each(160)));
  EXPECT_EQ(detect_digits(make_format("PCMU"), list_rtp()), "7");
}

TEST_F(DigitTest, AudioResumesAfterAToneWhoseEndIsLost) {
  start_tone_bridge();
  send_event(5, 480, true, false);
  pause_sender(60ms);
  send_silence(100ms);
  EXPECT_THAT(list_rtp(), SizeIs(8));
}

TEST_F(DigitTest, TakeoverThatLosesOnlyOutputDoesNotSplitATone) {
  start_tone_bridge();
  send_digit(5, 160ms, 8000, [&](Duration elapsed) { epoch = Epoch{elapsed < 100ms ? 1U : 2U}; });
  send_silence(20ms);
  Stream stream = list_rtp();
  stream.erase(stream.begin() + 4);
  EXPECT_EQ(detect_digits(make_format("PCMU"), stream), "5");
}

TEST_F(DigitTest, NewEnginePlaysADigitOnlyIfThePreviousOneCannotHave) {
  for (const auto& [first_duration, expected_digits] : {std::pair(40ms, "5"), {80ms, ""}}) {
    start_tone_bridge();
    for (Duration elapsed = first_duration; elapsed <= 200ms; elapsed += 20ms, advance_time(20ms))
      send_event(5, audio::count_samples(elapsed), false, elapsed == 200ms);
    timestamp += 1600;
    send_silence(20ms);
    EXPECT_EQ(detect_digits(make_format("PCMU"), list_rtp()), expected_digits);
  }
}

TEST_F(DigitTest, FewEventsCannotCauseMinutesOfTones) {
  start_tone_bridge();
  for (int count = 0; count < 100; ++count, timestamp += 65000) send_event(5, 65000, true, true);
  EXPECT_LT(list_rtp().size(), 120U);
}

}  // namespace
}  // namespace pomona::test
