#include "agent/tone_inserter.hpp"

#include <gtest/gtest-spi.h>
#include <spandsp.h>

#include "agent/payload_mapping.hpp"
#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

constexpr std::uint8_t kEventType = 101;
constexpr Ssrc kAudioSsrc{1};

// One step is a frame of 20 ms.
class ToneInserterTest : public testing::Test {
 protected:
  ToneInserterTest() {
    const proto::Codec pcmu = make_codec("PCMU", 0);
    const agent::CallRequest request{
        .parties = {{{.sent_codecs = {pcmu, make_codec("telephone-event", kEventType)}}, {.accepted_codecs = {pcmu}}}}};
    const agent::EngineFormats formats = list_sent_formats(request);
    map_payload_types(request.parties[1], formats, route);
    inserter.emplace(request.parties[0], request.parties[1], formats, route, now);
  }

  void send_packet(packet::RtpHeader header, Bytes payload) {
    header.sequence_number = ++sequence_numbers[header.ssrc];
    Buffer bytes = make_rtp(header, payload);
    inserter->filter_output(bytes, epoch, now, [&](MutableBytes output) {
      ASSERT_TRUE(translate_output(&route, output.data(), output.size(), now.time_since_epoch() / 1ns));
      const packet::RtpPacket rtp = packet::parse_rtp(output).value();
      stream.push_back({rtp.header, {rtp.payload.begin(), rtp.payload.end()}});
    });
  }

  void send_event(std::uint32_t start, std::uint8_t code, std::uint16_t duration, bool is_end = false,
                  Ssrc ssrc = kAudioSsrc) {
    Buffer payload(packet::kTelephoneEventSize);
    packet::write_telephone_event(payload.data(), {code, is_end, 10, duration});
    send_packet({duration <= 160, kEventType, 0, start, ssrc}, payload);
  }

  void advance_time(int step_count = 1) {
    now += step_count * 20ms;
    timestamp += step_count * 160;
  }

  void send_audio(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      send_packet({.timestamp = timestamp, .ssrc = kAudioSsrc}, Buffer(160, 0xfe));
      advance_time();
    }
  }

  // Sends 100 ms of `code`, and the end packet three times.
  void send_digit(std::uint8_t code, bool has_audio = false, Ssrc ssrc = kAudioSsrc) {
    const std::uint32_t start = ssrc == kAudioSsrc ? timestamp : 7 * timestamp;
    for (const int step : {1, 2, 3, 4, 5}) {
      if (has_audio) send_packet({.timestamp = timestamp, .ssrc = kAudioSsrc}, Buffer(160, 0xfe));
      for (int count = 0; count < (step == 5 ? 3 : 1); ++count) send_event(start, code, 160 * step, step == 5, ssrc);
      advance_time();
    }
  }

  // Checks the counters, and returns a character per packet: `a` for audio, `T` for a tone, and `.` for silence.
  std::string describe_stream() const {
    std::string text;
    for (const MockRelay::ReceivedRtp* previous = nullptr; const auto& rtp : stream) {
      EXPECT_EQ(rtp.header.payload_type, 0);
      EXPECT_EQ(rtp.header.ssrc, kAudioSsrc);
      EXPECT_EQ(rtp.payload.size(), 160U);
      if (previous != nullptr) {
        EXPECT_EQ(rtp.header.sequence_number, previous->header.sequence_number + 1);
        EXPECT_GE(rtp.header.timestamp, previous->header.timestamp + 160);
      }
      previous = &rtp;
      text += rtp.payload == Buffer(160, 0xfe) ? 'a' : rtp.payload == Buffer(160, 0xff) ? '.' : 'T';
    }
    return text;
  }

  std::string detect_digits() const {
    const std::unique_ptr<dtmf_rx_state_t, decltype(&dtmf_rx_free)> detector(dtmf_rx_init(nullptr, nullptr, nullptr),
                                                                             dtmf_rx_free);
    const audio::Samples samples = decode_packets("PCMU", stream);
    dtmf_rx(detector.get(), samples.data(), static_cast<int>(samples.size()));
    std::array<char, 33> digits{};
    dtmf_rx_get(detector.get(), digits.data(), digits.size() - 1);
    return digits.data();
  }

  PartyRoute route{.output = kOutputRtpAndRtcp};
  std::optional<agent::ToneInserter> inserter;
  std::map<Ssrc, std::uint16_t> sequence_numbers;
  std::uint32_t epoch = 1;
  TimePoint now{1h};
  std::uint32_t timestamp = 8000;
  Stream stream;
};

TEST_F(ToneInserterTest, DetectorRecognizesEveryKeyAndIgnoresOtherEvents) {
  for (std::uint8_t code = 0; code <= 16; ++code) {
    send_audio(3);
    send_digit(code);
  }
  EXPECT_EQ(detect_digits(), "0123456789*#ABCD");
}

TEST_F(ToneInserterTest, ToneTakesTheTimestampsOfItsEvent) {
  send_audio(2);
  send_digit(5);
  send_audio(2);
  EXPECT_EQ(describe_stream(), "aaTTTTTaa");
  EXPECT_EQ(stream.back().header.timestamp - stream.front().header.timestamp, 8U * 160);
  EXPECT_EQ(route.filters_all_output, 0);
}

TEST_F(ToneInserterTest, ToneReplacesInterleavedAudioOfAnySsrc) {
  for (const Ssrc ssrc : {kAudioSsrc, Ssrc{2}}) {
    send_digit(5, /*has_audio=*/true, ssrc);
    send_audio(3);
  }
  EXPECT_EQ(describe_stream(), "aTTTTTaaaTTTTTaa");
}

TEST_F(ToneInserterTest, SilenceSeparatesDigitsWithoutAudioBetweenThem) {
  send_digit(1);
  send_digit(1);
  advance_time(10);
  send_digit(1);
  EXPECT_EQ(describe_stream(), "TTTTT..TTTTT..TTTTT");
  EXPECT_EQ(detect_digits(), "111");
}

TEST_F(ToneInserterTest, AudioEndsADigitWithoutAnEndPacket) {
  const std::uint32_t start = timestamp;
  send_event(start, 5, 160);
  advance_time();
  send_audio(5);
  send_event(start, 5, 800, /*is_end=*/true);
  send_audio(1);
  EXPECT_EQ(describe_stream(), "Taaaa");
}

TEST_F(ToneInserterTest, LatePacketAddsNoDigitButAReplayDoes) {
  const std::uint32_t start = timestamp;
  send_digit(1);
  send_event(start, 1, 160);
  send_audio(3);
  send_digit(2);
  send_event(start, 1, 800, /*is_end=*/true);
  send_audio(15);
  for (const int step : {1, 2, 3, 4, 5}) {
    send_event(start, 1, 160 * step, step == 5);
    advance_time();
  }
  EXPECT_EQ(detect_digits(), "121");
  EXPECT_EQ(std::ranges::count(describe_stream(), 'T'), 15);
}

TEST_F(ToneInserterTest, SegmentsOfALongDigitAreOneTone) {
  const std::uint32_t start = timestamp;
  for (const int step : {1, 2, 3}) send_event(start, 5, 160 * step);
  send_event(start + 480, 5, 320, /*is_end=*/true);
  EXPECT_EQ(describe_stream(), "TTTTT");
}

TEST_F(ToneInserterTest, ToneEndsEarlyOnlyIfATakeoverInterruptsItsDetectablePart) {
  for (const auto& [sent_count, next_step, has_takeover, expected_count] : {std::tuple{2, 5, true, 2},
                                                                            {2, 5, false, 8},
                                                                            {2, 4, true, 2},
                                                                            {2, 3, true, 8},
                                                                            {1, 5, true, 8},
                                                                            {0, 5, true, 8}}) {
    send_audio(3);
    stream.clear();
    const std::uint32_t start = timestamp;
    for (int step = 1; step <= 8; ++step) {
      if (step == next_step && has_takeover) ++epoch;
      if (step <= sent_count || step >= next_step) send_event(start, 5, 160 * step, step == 8);
      advance_time();
    }
    send_audio(2);
    EXPECT_EQ(describe_stream(), std::string(expected_count, 'T') + "aa");
  }
}

TEST_F(ToneInserterTest, KnownIssueTakeoverThatLosesOnlyOutputSplitsATone) {
  const std::uint32_t start = timestamp;
  for (int step = 1; step <= 8; ++step) {
    if (step == 5) ++epoch;
    send_event(start, 5, 160 * step, step == 8);
    advance_time();
  }
  // The receiver plays silence instead of a frame that the relays lose.
  if (stream.size() > 4) stream[4].payload = Buffer(160, 0xff);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(detect_digits(), "5"), R"("55")");
}

TEST_F(ToneInserterTest, RepinDoesNotRepeatTheStartOfADigit) {
  send_event(timestamp, 5, 640);
  send_event(timestamp, 5, 800, /*is_end=*/true);
  ASSERT_EQ(describe_stream(), "TT");
  EXPECT_EQ(stream[0].header.timestamp, timestamp + 480);
}

TEST_F(ToneInserterTest, RepinDoesNotRepeatADigitThatHasEnded) {
  for (int count = 0; count < 2; ++count) send_event(timestamp - 800, 5, 800, /*is_end=*/true);
  send_audio(1);
  EXPECT_EQ(describe_stream(), "a");
}

TEST_F(ToneInserterTest, EndPacketAfterAudioRepeatsNoDigitOfThePreviousCall) {
  const std::uint32_t start = timestamp - 800;
  for (int count = 0; count < 2; ++count) {
    send_audio(1);
    send_event(start, 5, 800, /*is_end=*/true);
  }
  EXPECT_EQ(describe_stream(), "aa");
}

TEST_F(ToneInserterTest, FirstDigitIsHeardIfOnlyItsEndPacketArrives) {
  send_audio(2);
  const std::uint32_t start = timestamp;
  advance_time(4);
  send_event(start, 5, 800, /*is_end=*/true);
  EXPECT_EQ(describe_stream(), "aaTTTTT");
}

TEST_F(ToneInserterTest, TonesLeadRealTimeByAtMostASecond) {
  send_audio(1);
  for (int count = 0; count < 100; ++count) send_event(timestamp + count, 5, UINT16_MAX, /*is_end=*/true);
  EXPECT_EQ(describe_stream().size(), 52U);
}

}  // namespace
}  // namespace pomona::test
