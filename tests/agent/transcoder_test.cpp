// Input and settings that rtpengine's transcoder mishandles unless the agent prevents it.
#include <gtest/gtest-spi.h>

#include <fstream>

#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

proto::Leg make_leg_with_narrowband_events(const char* codec_name) {
  proto::Leg leg = make_leg(codec_name, 20, 0);
  *leg.add_other_codecs() = make_codec("telephone-event", 101);
  return leg;
}

proto::Leg add_codecs(proto::Leg leg, std::initializer_list<const char*> codec_names) {
  for (const char* name : codec_names) *leg.add_other_codecs() = make_leg(name).codec();
  return leg;
}

// Returns the digit 1 as PCMU audio.
Buffer encode_tone(int sample_count) {
  audio::Samples samples = generate_sine(697, sample_count);
  std::ranges::transform(samples, generate_sine(1209, sample_count), samples.begin(),
                         [](int row, int column) { return static_cast<std::int16_t>((row + column) / 2); });
  return audio::make_audio_codec("PCMU")->encode_samples(samples);
}

class TranscoderTest : public RtpengineTest, public testing::WithParamInterface<bool> {
 protected:
  TranscoderTest() : RtpengineTest(GetParam()) { engine_config.capacity = 100; }

  void SetUp() override {
    if (GetParam() && !uses_kernel_forwarding()) GTEST_SKIP() << "kernel forwarding needs root";
    RtpengineTest::SetUp();
  }

  // Sends `packet_count` packets of 20 ms of silence.
  void send_audio(std::uint64_t pin_token, int leg_index, const proto::Codec& codec, int packet_count) {
    const Buffer payload = codec.name() == "opus"
                               ? Buffer{0xf8, 0xff, 0xfe}
                               : audio::make_audio_codec(codec.name())->encode_samples(audio::Samples(160));
    for (int count = 0; count < packet_count; ++count) {
      headers[{pin_token, leg_index}].timestamp += codec.clock_rate() / 50 - 160;
      send_payload(pin_token, leg_index, codec.payload_type(), payload);
      run_for(20ms);
    }
  }

  // Sends the digit 5 for 100 ms, as payload type 101 at 8 kHz, in place of audio in `codec`.
  void send_digit(std::uint64_t pin_token, int leg_index, const proto::Codec& codec, bool has_end_packet = true) {
    packet::RtpHeader& header = headers[{pin_token, leg_index}];
    for (std::uint16_t count = 1; count <= 5; ++count) {
      Buffer payload(packet::kTelephoneEventSize);
      packet::write_telephone_event(payload.data(),
                                    {5, has_end_packet && count == 5, 10, static_cast<std::uint16_t>(160 * count)});
      relay.send_rtp(
          pin_token, leg_index,
          {count == 1, 101, ++header.sequence_number, header.timestamp + codec.clock_rate() / 50, header.ssrc},
          payload);
      run_for(20ms);
    }
    header.timestamp += codec.clock_rate() / 10;
  }

  // Sends a packet of the digit 5 on leg 0, and waits 20 ms. The digit follows that leg's last audio.
  void send_event(std::uint16_t duration_ms, bool is_end = false) {
    packet::RtpHeader& header = headers[{last_pin_token, 0}];
    Buffer payload(packet::kTelephoneEventSize);
    packet::write_telephone_event(payload.data(), {5, is_end, 10, static_cast<std::uint16_t>(8 * duration_ms)});
    relay.send_rtp(last_pin_token, 0,
                   {duration_ms == 20, 101, ++header.sequence_number, header.timestamp + 160, header.ssrc}, payload);
    if (is_end) header.timestamp += 8 * duration_ms;
    run_for(20ms);
  }

  // Sends audio on leg 0 until 3 silent packets end `stream`, and returns the number of its packets with a tone.
  std::ptrdiff_t count_tone_packets(const Stream& stream) {
    EXPECT_TRUE(run_until(loop, [&] {
      send_audio(last_pin_token, 0, make_codec("PCMU", 0), 1);
      return describe_tones(stream).ends_with("...");
    }));
    return std::ranges::count(describe_tones(stream), 'T');
  }

  // Starts the bridge `last_pin_token`, sends audio on `leg_index` until it passes, and returns the other leg's stream.
  Stream& start_bridge(const proto::Leg& sender, const proto::Leg& receiver, int leg_index) {
    const std::uint64_t pin_token = ++last_pin_token;
    relay.send_message(
        make_session(pin_token, leg_index == 0 ? make_call({sender, receiver}) : make_call({receiver, sender})));
    Stream& stream = relay.get_stream(pin_token, 1 - leg_index);
    std::size_t sent_count = 0;
    EXPECT_TRUE(run_until(loop, [&] {
      send_audio(pin_token, leg_index, sender.codec(), 1);
      ++sent_count;
      return stream.size() >= 3;
    }));
    // A slow setup leaves a backlog in the transcoder. An encoder keeps up to two packets. The wait times out if one
    // of rtpengine's threads has started the stream with a later packet of the backlog: it then discards earlier ones.
    const auto is_complete = [&] {
      return (stream.size() + 2) * receiver.ptime_ms() >= sent_count * sender.ptime_ms();
    };
    if (!run_until(loop, is_complete, 1s)) {
      // The call is set up now, so the same bound must hold for further packets.
      stream.clear();
      sent_count = 8;
      send_audio(pin_token, leg_index, sender.codec(), static_cast<int>(sent_count));
    }
    EXPECT_TRUE(run_until(loop, is_complete, 1s)) << "received " << stream.size() << " of " << sent_count << " packets";
    stream.clear();
    return stream;
  }

  // Starts a bridge, sends audio, a digit and audio on `leg_index`, and returns what the other leg gets from the digit
  // on.
  Stream pass_digit(const proto::Leg& sender, const proto::Leg& receiver, int leg_index, bool has_end_packet = true,
                    std::size_t min_packet_count = 15) {
    const Stream& stream = start_bridge(sender, receiver, leg_index);
    send_digit(last_pin_token, leg_index, sender.codec(), has_end_packet);
    send_audio(last_pin_token, leg_index, sender.codec(), 15);
    EXPECT_TRUE(run_until(
        loop, [&] { return stream.size() >= min_packet_count; }, 5s));
    return stream;
  }

  static void expect_one_digit(Stream stream, std::uint16_t expected_duration) {
    std::erase_if(stream, [](const auto& rtp) { return rtp.header.payload_type != 101; });
    ASSERT_FALSE(stream.empty());
    for (const auto& rtp : stream) EXPECT_EQ(rtp.header.timestamp, stream.front().header.timestamp);
    // rtpengine's threads can swap the events that it forwards.
    std::ranges::stable_sort(stream, {}, [first_number = stream.front().header.sequence_number](const auto& rtp) {
      return static_cast<std::int16_t>(rtp.header.sequence_number - first_number);
    });
    EXPECT_EQ(packet::parse_telephone_event(stream.back().payload).value(),
              (packet::TelephoneEvent{5, true, 10, expected_duration}));
  }

  // Returns a character for each G.711 packet: `T` for a tone, and `.` for silence.
  static std::string describe_tones(const Stream& stream) {
    std::string text;
    for (const auto& rtp : stream) {
      EXPECT_THAT(rtp.header.payload_type, testing::AnyOf(0, 8));
      const auto codec = audio::make_audio_codec(rtp.header.payload_type == 0 ? "PCMU" : "PCMA");
      text += std::ranges::max(codec->decode_payload(rtp.payload)) > 1000 ? 'T' : '.';
    }
    return text;
  }

  // Sends the digit 1 twice as PCMU audio, for 100 ms each and with no packets in the 100 ms after it. Returns the
  // payloads.
  std::vector<Buffer> send_repeated_tone(std::uint64_t pin_token, int leg_index) {
    const Buffer tone = encode_tone(800);
    std::vector<Buffer> payloads;
    for (int count = 0; count < 2; ++count) {
      for (auto start = tone.begin(); start != tone.end(); start += 160) {
        send_payload(pin_token, leg_index, 0, payloads.emplace_back(start, start + 160));
        run_for(20ms);
      }
      headers[{pin_token, leg_index}].timestamp += 800;
      run_for(100ms);
    }
    return payloads;
  }

  // Returns the samples between the two tones of send_repeated_tone, as `receiver` gets them.
  std::uint32_t measure_tone_pause(const proto::Leg& receiver) {
    Stream& stream = start_bridge(make_leg("PCMU", 20, 0), receiver, 0);
    send_repeated_tone(last_pin_token, 0);
    EXPECT_TRUE(run_until(loop, [&] {
      std::erase_if(stream, [](const auto& rtp) { return describe_tones({rtp}) != "T"; });
      return stream.size() == 10;
    }));
    if (stream.empty()) return 0;
    const auto [first, last] = std::ranges::minmax(stream, {}, [](const auto& rtp) { return rtp.header.timestamp; });
    return last.header.timestamp - first.header.timestamp - 9 * 160;
  }

  // Returns how many packets the first five of a call become.
  std::size_t count_talkspurt_packets(const proto::Leg& sender, const proto::Leg& receiver, const Buffer& payload) {
    start_bridge(receiver, sender, 1);
    const Stream& stream = relay.get_stream(last_pin_token, 1);
    for (int count = 0; count < 5; ++count) {
      headers[{last_pin_token, 0}].timestamp += sender.codec().clock_rate() / 50 - 160;
      send_payload(last_pin_token, 0, sender.codec().payload_type(), payload);
      run_for(20ms);
    }
    EXPECT_TRUE(run_until(loop, [&] { return stream.size() >= 4; }));
    run_until(
        loop, [&] { return stream.size() >= 5; }, 500ms);
    return stream.size();
  }

  bool is_open_in_engine(const std::filesystem::path& path) const {
    return std::ranges::any_of(std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", rtpengine->get_pid())),
                               [&](const std::filesystem::path& descriptor) {
                                 std::error_code error;
                                 return equivalent(descriptor, path, error);
                               });
  }

  // Deletes the session, and returns the RTP packets in its recording.
  std::vector<Buffer> finish_recording(std::uint64_t pin_token) {
    constexpr std::size_t kFileHeaderSize = 24;
    constexpr std::size_t kRecordHeaderSize = 16;
    constexpr std::size_t kIpv4AndUdpHeaderSize = 28;
    run_for(100ms);
    relay.send_message(make_deletion(pin_token));
    EXPECT_TRUE(run_until(loop, [&] { return !is_empty(directory.get_path() / "metadata"); }));
    // rtpengine closes the recording after its metadata.
    EXPECT_TRUE(run_until(loop, [&] { return !is_open_in_engine(relay.recording_paths.at(0)); }));
    std::ifstream file(relay.recording_paths.at(0));
    const Buffer bytes(std::istreambuf_iterator<char>{file}, {});
    std::vector<Buffer> packets;
    for (std::size_t offset = kFileHeaderSize; offset + kRecordHeaderSize < bytes.size();) {
      const std::uint8_t* const datagram = &bytes[offset + kRecordHeaderSize];
      const auto size = packet::load_big_endian<std::uint16_t>(datagram + 2);
      offset += kRecordHeaderSize + size;
      if (offset <= bytes.size() && has_rtcp_type(datagram + kIpv4AndUdpHeaderSize) == 0)
        packets.emplace_back(datagram + kIpv4AndUdpHeaderSize, datagram + size);
    }
    return packets;
  }

  std::uint64_t last_pin_token = 0;
};

INSTANTIATE_TEST_SUITE_P(, TranscoderTest, testing::Bool(), [](auto test) { return test.param ? "Kernel" : "User"; });

TEST_P(TranscoderTest, EncodesEveryCodecWhateverPtimeItsLegRequests) {
  std::uint64_t pin_token = 0;
  for (const proto::Codec& codec :
       {make_codec("AMR", 96), make_codec("AMR-WB", 96, 16000), make_codec("G722", 9), make_codec("G723", 4),
        make_codec("G729", 18), make_codec("GSM", 3), make_codec("opus", 96, 48000), make_codec("speex", 96)}) {
    for (const std::uint32_t ptime_ms : {5, 10, 25, 30, 120}) {
      ++pin_token;
      proto::Leg leg = make_leg("PCMU", ptime_ms);
      *leg.mutable_codec() = codec;
      proto::Call call = make_call({make_leg("PCMU"), make_leg("PCMU")});
      *call.mutable_legs(pin_token % 2) = leg;
      relay.send_message(make_session(pin_token, call));
      ASSERT_TRUE(run_until(loop, [&] {
        send_payload(pin_token, 1 - pin_token % 2, 0, Buffer(160, 0x10));
        run_for(5ms);
        return relay.get_stream(pin_token, pin_token % 2).size() >= 2;
      })) << leg.ShortDebugString();
      relay.send_message(make_deletion(pin_token));
    }
  }
}

TEST_P(TranscoderTest, CommonCodecPassesUnchangedWithUnequalPtimes) {
  relay.send_message(make_session(1, make_call({make_leg("G722", 20), make_leg("G722", 40)})));
  const Buffer payload(160, 0x5a);
  ASSERT_TRUE(run_until(loop, [&] {
    send_payload(1, 0, 9, payload);
    return !relay.get_stream(1, 1).empty();
  }));
  EXPECT_EQ(relay.get_stream(1, 1)[0].payload, payload);
}

TEST_P(TranscoderTest, DropsAPacketWithSecondsOfAudio) {
  relay.send_message(make_session(1, make_call({make_leg("G729"), make_leg("PCMU")})));
  exchange_tone(1, "PCMU", 1, 0);
  for (const std::size_t size : {20, 1400, 20, 20}) {
    send_payload(1, 0, 18, Buffer(size, 0x5a));
    run_for(20ms);
  }
  ASSERT_TRUE(run_until(loop, [&] { return relay.get_stream(1, 1).size() >= 3; }));
  run_for(200ms);
  EXPECT_EQ(relay.get_stream(1, 1).size(), 3U);
}

TEST_P(TranscoderTest, AudioEndsADigitWhoseEndPacketsWereLost) {
  expect_one_digit(pass_digit(make_leg("PCMU"), make_leg("PCMA"), 0, /*has_end_packet=*/false), 800);
}

TEST_P(TranscoderTest, KeepsDigitsAndTheirDurationWithNarrowbandEventsBesideAWidebandCodec) {
  const proto::Leg wideband = make_leg_with_narrowband_events("opus");
  for (const int leg_index : {0, 1}) {
    SCOPED_TRACE(leg_index);
    expect_one_digit(pass_digit(wideband, make_leg("PCMA"), leg_index), 800);
    expect_one_digit(pass_digit(make_leg("PCMA"), wideband, leg_index), 800);
  }
}

TEST_P(TranscoderTest, LegWithoutEventsGetsATone) {
  for (const char* codec_name : {"PCMU", "PCMA", "opus"}) {
    for (const int leg_index : {0, 1}) {
      SCOPED_TRACE(fmt::format("{} on leg {}", codec_name, leg_index));
      int tone_count = 0;
      for (const auto& rtp :
           pass_digit(make_leg_with_narrowband_events(codec_name), make_leg("PCMU", 20, 0), leg_index)) {
        EXPECT_EQ(rtp.header.payload_type, 0);
        if (std::ranges::max(audio::make_audio_codec("PCMU")->decode_payload(rtp.payload)) > 1000) ++tone_count;
      }
      EXPECT_NEAR(tone_count, 5, 1);
    }
  }
}

TEST_P(TranscoderTest, LegWithSeveralSampleFormatsGetsATone) {
  const proto::Leg receiver = add_codecs(make_leg("PCMU", 20, 0), {"opus", "PCMA"});
  for (const proto::Leg& sender : {make_leg("G722"), add_codecs(make_leg("PCMU"), {"opus", "PCMA"})}) {
    for (const int leg_index : {0, 1}) {
      SCOPED_TRACE(fmt::format("{} on leg {}", sender.codec().name(), leg_index));
      EXPECT_NEAR(std::ranges::count(describe_tones(pass_digit(sender, receiver, leg_index)), 'T'), 5, 1);
    }
  }
}

// An Opus encoder would get tones in the sample format of PCMU, which can crash rtpengine.
TEST_P(TranscoderTest, FurtherCommonCodecOfALegWithoutEventsHasNoEncoder) {
  const proto::Codec opus = make_leg("opus").codec();
  for (const int leg_index : {0, 1}) {
    SCOPED_TRACE(leg_index);
    const Stream& stream = start_bridge(add_codecs(make_leg("PCMU"), {"opus"}),
                                        add_codecs(make_leg("PCMU", 20, 0), {"opus", "PCMA"}), leg_index);
    send_audio(last_pin_token, leg_index, opus, 10);
    send_digit(last_pin_token, leg_index, opus);
    send_audio(last_pin_token, leg_index, opus, 5);
    const auto is_unchanged = [](const auto& rtp) { return rtp.payload == Buffer{0xf8, 0xff, 0xfe}; };
    EXPECT_TRUE(run_until(loop, [&] { return std::ranges::count_if(stream, is_unchanged) == 15; }));
    for (const auto& rtp : stream) EXPECT_EQ(rtp.header.payload_type, is_unchanged(rtp) ? 111 : 0);
  }
}

TEST_P(TranscoderTest, UnknownCommonCodecReachesALegWithoutEvents) {
  proto::Leg receiver = make_leg("PCMU", 20, 0);
  proto::Leg sender = add_codecs(make_leg("PCMU"), {"PCMA"});
  *receiver.mutable_codec() = *sender.mutable_codec() = make_codec("G726-32", 96);
  relay.send_message(make_session(1, make_call({receiver, sender})));
  const Buffer payload(80, 0x5a);
  ASSERT_TRUE(run_until(loop, [&] {
    send_payload(1, 1, 96, payload);
    return !relay.get_stream(1, 0).empty() || !relay.session_failures.empty();
  }));
  ASSERT_TRUE(relay.session_failures.empty()) << relay.session_failures.front().reason();
  EXPECT_EQ(relay.get_stream(1, 0)[0].payload, payload);
}

TEST_P(TranscoderTest, FurtherCommonCodecDoesNotChangeThePtimeOfALegWithoutEvents) {
  proto::Leg sender = add_codecs(make_leg("PCMU"), {"PCMA"});
  proto::Leg receiver = make_leg("PCMU", 20, 0);
  for (proto::Leg* leg : {&sender, &receiver}) *leg->add_other_codecs() = make_codec("G723", 4);
  for (const int leg_index : {0, 1}) {
    const Stream& stream = start_bridge(sender, receiver, leg_index);
    send_digit(last_pin_token, leg_index, sender.codec());
    send_audio(last_pin_token, leg_index, sender.codec(), 10);
    ASSERT_TRUE(run_until(loop, [&] { return stream.size() >= 8; }));
    EXPECT_EQ(stream.back().payload.size(), 160U);
    EXPECT_THAT(describe_tones(stream), testing::HasSubstr("TTT"));
  }
}

TEST_P(TranscoderTest, G711IsRepacketizedIfALegListsTwoClockRates) {
  for (const int leg_index : {0, 1}) {
    const Stream stream = pass_digit(add_codecs(make_leg("PCMA"), {"opus"}), make_leg("PCMA", 40), leg_index, true, 10);
    expect_one_digit(stream, 800);
    EXPECT_EQ(stream.back().payload.size(), 320U);
  }
}

TEST_P(TranscoderTest, CodecWithAnotherFrameSizeDoesNotChangeThePtimeOfG711) {
  proto::Leg g723_sender = make_leg("PCMU");
  proto::Leg g723_receiver = make_leg("PCMA");
  for (proto::Leg* leg : {&g723_sender, &g723_receiver}) *leg->add_other_codecs() = make_codec("G723", 4);
  proto::Leg ilbc_receiver = add_codecs(make_leg("PCMA"), {"PCMA"});
  *ilbc_receiver.mutable_codec() = make_codec("iLBC", 98);
  EXPECT_EQ(pass_digit(make_leg("PCMU"), ilbc_receiver, 0).back().payload.size(), 160U);
  EXPECT_EQ(pass_digit(g723_sender, g723_receiver, 0).back().payload.size(), 160U);

  const Buffer payload(24, 0x58);
  send_payload(last_pin_token, 0, 4, payload);
  EXPECT_TRUE(run_until(loop, [&] {
    return std::ranges::count(relay.get_stream(last_pin_token, 1), payload, &MockRelay::ReceivedRtp::payload) == 1;
  }));
}

TEST_P(TranscoderTest, RedundantAudioThatAlternatesWithG711ArrivesInTheReceiversCodec) {
  proto::Leg sender = make_leg("PCMU");
  *sender.add_other_codecs() = make_codec("red", 99);
  proto::Leg receiver_with_redundancy = make_leg("PCMA");
  *receiver_with_redundancy.add_other_codecs() = make_codec("red", 99);
  const Buffer tone = encode_tone(160);
  // A silent block of 160 bytes, and the primary one.
  Buffer redundant_payload{0x80, 2, 0x80, 160, 0};
  redundant_payload.insert(redundant_payload.end(), 160, 0xff);
  redundant_payload.insert(redundant_payload.end(), tone.begin(), tone.end());
  for (const proto::Leg& receiver : {receiver_with_redundancy, make_leg("PCMU")}) {
    const Stream& stream = start_bridge(sender, receiver, 0);
    for (int count = 0; count < 10; ++count) {
      send_payload(last_pin_token, 0, count % 2 == 0 ? 99 : 0, count % 2 == 0 ? redundant_payload : tone);
      run_for(20ms);
    }
    EXPECT_TRUE(run_until(loop, [&] { return HasFailure() || std::ranges::count(describe_tones(stream), 'T') >= 10; }));
    run_for(100ms);
    EXPECT_EQ(std::ranges::count(describe_tones(stream), 'T'), 10);
    for (const auto& rtp : stream) EXPECT_EQ(rtp.header.payload_type, receiver.codec().payload_type());
  }
}

TEST_P(TranscoderTest, RecordingNeitherCompressesNorHidesACodecThatBypassesTheTranscoder) {
  const proto::Leg sender = add_codecs(make_leg("PCMA", 20, 0), {"opus"});
  proto::Call call = make_call({sender, add_codecs(make_leg("G729"), {"PCMA", "opus"})});
  call.mutable_service()->set_record(true);
  relay.send_message(make_session(1, call));
  expect_tone(exchange_tone(1, "PCMA", 0, 1), "PCMA");
  send_audio(1, 0, sender.other_codecs(0), 2);
  const std::vector<Buffer> packets = finish_recording(1);
  ASSERT_FALSE(packets.empty());
  EXPECT_EQ(packet::parse_rtp(packets.front())->header.payload_type, 8);
  std::ifstream metadata(std::filesystem::directory_iterator(directory.get_path() / "metadata")->path());
  EXPECT_THAT(std::string(std::istreambuf_iterator(metadata), {}),
              testing::HasSubstr(fmt::format("a=rtpmap:{} opus/48000/2", packets.back()[1])));
}

// The receiver's G.722 decoder has the state of the sender's encoder, and would distort the tone of another one.
TEST_P(TranscoderTest, LegWithoutEventsGetsAToneInG711DuringACommonG722) {
  Stream stream = pass_digit(add_codecs(make_leg("G722"), {"PCMA"}), add_codecs(make_leg("G722", 20, 0), {"PCMA"}), 0);
  std::erase_if(stream, [](const auto& rtp) { return rtp.header.payload_type == 9; });
  EXPECT_EQ(describe_tones(stream), "TTTTT");
}

TEST_P(TranscoderTest, KnownIssueLegWithoutEventsGetsNoDigitsInACommonCodecOtherThanG711) {
  const Stream stream = pass_digit(make_leg("G722"), make_leg("G722", 20, 0), 0);
  ASSERT_FALSE(stream.empty());
  const int peak_amplitude = std::ranges::max(decode_packets("G722", stream));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(peak_amplitude, 1000), "peak_amplitude");
}

TEST_P(TranscoderTest, SequenceNumbersAfterTonesContinueWhenARecordingStarts) {
  const proto::Leg sender = make_leg("PCMU");
  const proto::Leg receiver = make_leg("PCMU", 20, 0);
  const Stream& stream = start_bridge(sender, receiver, 0);
  // These events make no tone, and so lower the later sequence numbers.
  for (int count = 0; count < 3; ++count) send_payload(last_pin_token, 0, 101, Buffer{16, 0x8a, 0, 160});
  run_for(100ms);
  const auto measure_offset = [&](std::uint8_t sample) {
    const Buffer payload(160, sample);
    send_payload(last_pin_token, 0, 0, payload);
    EXPECT_TRUE(run_until(loop, [&] { return !stream.empty() && stream.back().payload == payload; }));
    return stream.empty() ? 0 : headers[{last_pin_token, 0}].sequence_number - stream.back().header.sequence_number;
  };
  const int offset = measure_offset(1);
  ASSERT_NE(offset, 0);
  proto::Call call = make_call({sender, receiver});
  call.mutable_service()->set_record(true);
  relay.send_message(make_session(last_pin_token, call));
  ASSERT_TRUE(run_until(loop, [&] { return !relay.recording_paths.empty(); }));
  EXPECT_EQ(measure_offset(2), offset);
}

TEST_P(TranscoderTest, ToneContinuesWhenARecordingStarts) {
  const proto::Leg sender = make_leg("PCMU");
  const proto::Leg receiver = make_leg("PCMU", 20, 0);
  const Stream& stream = start_bridge(sender, receiver, 0);
  send_event(20);
  ASSERT_TRUE(run_until(loop, [&] { return describe_tones(stream).ends_with('T'); }));
  proto::Call call = make_call({sender, receiver});
  call.mutable_service()->set_record(true);
  relay.send_message(make_session(last_pin_token, call));
  ASSERT_TRUE(run_until(loop, [&] { return !relay.recording_paths.empty(); }));
  send_event(40, /*is_end=*/true);
  run_until(
      loop, [&] { return describe_tones(stream).ends_with("TT"); }, 5s);
  EXPECT_EQ(count_tone_packets(stream), 2);
}

// A detector would take the part after the outage for a second digit.
TEST_P(TranscoderTest, ToneEndsAtATakeoverThatLosesItsEvents) {
  for (const char* codec_name : {"PCMU", "PCMA"}) {
    SCOPED_TRACE(codec_name);
    const Stream& stream = start_bridge(make_leg("PCMU"), make_leg(codec_name, 20, 0), 0);
    for (const int duration_ms : {20, 40, 60}) send_event(duration_ms);
    ASSERT_TRUE(run_until(loop, [&] { return describe_tones(stream).ends_with("TTT"); }));
    take_over();
    headers[{last_pin_token, 0}].sequence_number += 3;
    for (const int duration_ms : {140, 160, 180}) send_event(duration_ms, duration_ms == 180);
    EXPECT_EQ(count_tone_packets(stream), 3);
  }
}

TEST_P(TranscoderTest, CommonG711PassesUnchangedAroundTheTonesForALegWithoutEvents) {
  const proto::Leg sender = make_leg("PCMA");
  for (const int leg_index : {0, 1}) {
    Stream& stream = start_bridge(sender, make_leg("PCMA", 20, 0), leg_index);
    run_for(100ms);
    stream.clear();
    send_digit(last_pin_token, leg_index, sender.codec());
    // A transcoder would drop the unlisted comfort noise, and repacketize the short packet.
    const std::vector<Buffer> payloads{Buffer{70}, Buffer(80, 0x5a)};
    for (const Buffer& payload : payloads) {
      send_payload(last_pin_token, leg_index, payload.size() == 1 ? 13 : 8, payload);
      run_for(20ms);
    }
    ASSERT_TRUE(run_until(loop, [&] { return stream.size() == 7; })) << stream.size();
    EXPECT_EQ(describe_tones({stream.begin(), stream.begin() + 5}), "TTTTT");
    EXPECT_THAT((std::vector{stream[5].payload, stream[6].payload}), testing::UnorderedElementsAreArray(payloads));
  }
}

TEST_P(TranscoderTest, DigitsWithoutAudioBetweenThemBecomeSeparateTones) {
  for (const proto::Leg& sender : {make_leg("PCMU"), make_leg("PCMA")}) {
    const Stream& stream = start_bridge(sender, make_leg("PCMU", 20, 0), 0);
    for (int count = 0; count < 2; ++count) {
      send_digit(last_pin_token, 0, sender.codec());
      headers[{last_pin_token, 0}].timestamp += 800;
      run_for(100ms);
    }
    run_until(loop, [&] { return std::ranges::count(describe_tones(stream), 'T') >= 10; });
    EXPECT_THAT(describe_tones(stream), testing::HasSubstr("TTT..TTT")) << sender.codec().name();
  }
}

TEST_P(TranscoderTest, PayloadTypesConvergeWithEventsAtSeveralClockRates) {
  proto::Leg receiver = add_codecs(make_leg("PCMU"), {"PCMA"});
  *receiver.mutable_codec() = make_codec("AMR-WB", 96, 16000);
  for (const int leg_index : {0, 1}) {
    SCOPED_TRACE(leg_index);
    expect_one_digit(pass_digit(make_leg_with_narrowband_events("opus"), receiver, leg_index), 1600);
  }
}

TEST_P(TranscoderTest, AudioFollowsADigitIfTheReceiverListsTwoClockRates) {
  // The audio is transcoded to Opus, unless the receiver has the sender's codec.
  for (const auto& [further_codec, audio_type, digit_duration] : {std::tuple("G722", 111, 4800U), {"PCMA", 8, 800U}}) {
    for (const int leg_index : {0, 1}) {
      SCOPED_TRACE(fmt::format("{}, from leg {}", further_codec, leg_index));
      const Stream stream = pass_digit(make_leg("PCMA"), add_codecs(make_leg("opus"), {further_codec}), leg_index);
      expect_one_digit(stream, 4800);
      const auto event = std::ranges::find_if(stream, [](const auto& rtp) { return rtp.header.payload_type == 101; });
      ASSERT_NE(event, stream.end());
      for (const auto& rtp : stream) {
        if (rtp.header.payload_type == 101) continue;
        EXPECT_EQ(rtp.header.payload_type, audio_type);
        EXPECT_GE(rtp.header.timestamp - event->header.timestamp, digit_duration);
      }
    }
  }
}

TEST_P(TranscoderTest, TranscodesToACommonCodecThatBypassesTheTranscoder) {
  for (const int leg_index : {0, 1}) {
    const Stream stream = pass_digit(add_codecs(make_leg("PCMA"), {"opus"}), make_leg("opus"), leg_index);
    expect_one_digit(stream, 4800);
    EXPECT_GE(std::ranges::count_if(stream, [](const auto& rtp) { return rtp.header.payload_type == 111; }), 10);
  }
}

TEST_P(TranscoderTest, KnownIssueCommonCodecIsTranscodedIfTheReceiverPrefersAnother) {
  Stream& stream = start_bridge(make_leg("G722"), add_codecs(make_leg("G729"), {"G722"}), 0);
  send_audio(last_pin_token, 0, make_leg("G722").codec(), 3);
  ASSERT_TRUE(run_until(loop, [&] { return !stream.empty(); }));
  const int payload_type = stream.back().header.payload_type;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(payload_type, 9), "18");
}

TEST_P(TranscoderTest, DigitFollowsComfortNoiseBesideACodecThatBypassesTheTranscoder) {
  proto::Leg sender = make_leg("PCMA");
  proto::Leg receiver = add_codecs(make_leg("PCMA"), {"opus"});
  for (proto::Leg* leg : {&sender, &receiver}) *leg->add_other_codecs() = make_codec("CN", 13);
  const Stream& stream = start_bridge(sender, receiver, 0);
  send_payload(last_pin_token, 0, 13, Buffer{70});
  run_for(20ms);
  send_digit(last_pin_token, 0, sender.codec());
  run_until(loop, [&] {
    return std::ranges::count_if(stream, [](const auto& rtp) { return rtp.header.payload_type == 101; }) == 5;
  });
  expect_one_digit(stream, 800);
}

TEST_P(TranscoderTest, TonesInACommonCodecPassUnchanged) {
  for (const int leg_index : {0, 1}) {
    SCOPED_TRACE(leg_index);
    Stream& stream = start_bridge(make_leg("PCMU", 20, 0), add_codecs(make_leg("PCMU"), {"PCMA"}), leg_index);
    const std::vector<Buffer> payloads = send_repeated_tone(last_pin_token, leg_index);
    ASSERT_TRUE(run_until(loop, [&] {
      std::erase_if(stream, [](const auto& rtp) { return rtp.payload == Buffer(160, 0xff); });
      return stream.size() >= payloads.size();
    }));
    std::ranges::sort(stream, {}, [](const auto& rtp) { return rtp.header.timestamp; });
    EXPECT_TRUE(std::ranges::equal(stream, payloads, {}, &MockRelay::ReceivedRtp::payload));
    EXPECT_EQ(stream[5].header.timestamp - stream[0].header.timestamp, 1600U);
  }
}

TEST_P(TranscoderTest, TranscodedTonesDoNotBecomeEvents) {
  for (const int leg_index : {0, 1}) {
    SCOPED_TRACE(leg_index);
    const Stream& stream = start_bridge(make_leg("PCMU", 20, 0), make_leg("PCMA"), leg_index);
    send_repeated_tone(last_pin_token, leg_index);
    EXPECT_TRUE(run_until(loop, [&] { return HasFailure() || std::ranges::count(describe_tones(stream), 'T') == 10; }));
  }
}

TEST_P(TranscoderTest, RepeatedTonesWithoutAudioBetweenThemKeepTheirPause) {
  EXPECT_EQ(measure_tone_pause(make_leg("PCMA")), 800U);
}

TEST_P(TranscoderTest, KnownIssueRepeatedTonesInACommonCodecThatIsTranscodedBecomeOneDigit) {
  const std::uint32_t pause_sample_count = measure_tone_pause(add_codecs(make_leg("PCMA", 20, 0), {"PCMU"}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pause_sample_count, 800U), "pause_sample_count");
}

TEST_P(TranscoderTest, NeitherALostPacketOfAToneNorAPauseBeforeSpeechBecomesSilence) {
  const Stream& stream = start_bridge(make_leg("PCMU", 20, 0), make_leg("PCMA"), 0);
  const Buffer speech = audio::make_audio_codec("PCMU")->encode_samples(generate_sine(700, 160));
  send_payload(last_pin_token, 0, 0, speech);
  for (const bool is_loss : {true, false}) {
    headers[{last_pin_token, 0}].sequence_number += is_loss ? 3 : 0;
    headers[{last_pin_token, 0}].timestamp += 480;
    run_for(80ms);
    send_payload(last_pin_token, 0, 0, is_loss ? encode_tone(160) : speech);
  }
  ASSERT_TRUE(run_until(loop, [&] { return std::ranges::count(describe_tones(stream), 'T') == 3; }));
  EXPECT_THAT(describe_tones(stream), testing::EndsWith("TTT"));
}

TEST_P(TranscoderTest, SilenceDoesNotInterruptTheToneOfASenderWithAFastClock) {
  const Stream& stream = start_bridge(make_leg("PCMU", 20, 0), make_leg("PCMA"), 0);
  for (int count = 0; count < 4; ++count) {
    headers[{last_pin_token, 0}].timestamp += 160;
    send_payload(last_pin_token, 0, 0, encode_tone(160));
    run_for(20ms);
  }
  ASSERT_TRUE(run_until(loop, [&] { return std::ranges::count(describe_tones(stream), 'T') == 4; }));
  EXPECT_THAT(describe_tones(stream), testing::EndsWith("TTTT"));
}

TEST_P(TranscoderTest, ReportsAFurtherCodecThatItCannotTranscodeWhileALegSendsIt) {
  proto::Leg sender = make_leg("PCMA");
  proto::Leg evs_leg = make_leg("PCMA");
  *evs_leg.mutable_codec() = *sender.add_other_codecs() = make_codec("EVS", 96, 16000);
  const auto wait_for_failure = [&](const proto::Leg& receiver, int leg_index, std::uint8_t payload_type) {
    const std::uint64_t pin_token = ++last_pin_token;
    relay.send_message(
        make_session(pin_token, leg_index == 0 ? make_call({sender, receiver}) : make_call({receiver, sender})));
    std::string reason;
    run_until(loop, [&] {
      send_payload(pin_token, leg_index, payload_type, Buffer(160));
      run_for(20ms);
      for (const auto& failure : relay.session_failures) {
        if (failure.pin_token() == pin_token) reason = failure.reason();
      }
      return !reason.empty();
    });
    return reason;
  };
  for (const int leg_index : {0, 1}) {
    EXPECT_EQ(wait_for_failure(make_leg("PCMU"), leg_index, 96), R"(rtpengine cannot transcode from "EVS" to "PCMU")");
    EXPECT_EQ(wait_for_failure(evs_leg, leg_index, 8), R"(rtpengine cannot transcode from "PCMA" to "EVS")");
  }
}

TEST_P(TranscoderTest, ComfortNoiseOfOneLegNeitherReachesTheOtherNorDelaysItsAudio) {
  for (const int leg_index : {0, 1}) {
    SCOPED_TRACE(leg_index);
    proto::Call call = make_call({make_leg("opus"), make_leg("opus")});
    proto::Leg& sender = *call.mutable_legs(leg_index) = make_leg("PCMU");
    *sender.add_other_codecs() = make_codec("CN", 13);
    const std::uint64_t pin_token = 1 + leg_index;
    relay.send_message(make_session(pin_token, call));
    exchange_tone(pin_token, "PCMU", leg_index, 1 - leg_index);
    run_for(100ms);
    Stream& stream = relay.get_stream(pin_token, 1 - leg_index);
    stream.clear();
    send_payload(pin_token, leg_index, 13, Buffer{70});
    send_audio(pin_token, leg_index, sender.codec(), 4);
    EXPECT_TRUE(run_until(
        loop, [&] { return stream.size() >= 3; }, 2s));
    for (const auto& rtp : stream) EXPECT_EQ(rtp.header.payload_type, 111);
  }
}

TEST_P(TranscoderTest, DigitThatPrecedesTheFirstAudioKeepsOneTimestamp) {
  const proto::Leg sender = make_leg("PCMU");
  relay.send_message(make_session(1, make_call({sender, make_leg("G722")})));
  exchange_tone(1, "G722", 1, 0);
  headers[{1, 0}].ssrc = Ssrc{2};
  send_digit(1, 0, sender.codec(), /*has_end_packet=*/false);
  send_audio(1, 0, sender.codec(), 15);
  ASSERT_TRUE(run_until(loop, [&] { return relay.get_stream(1, 1).size() >= 15; }));
  expect_one_digit(relay.get_stream(1, 1), 800);
}

TEST_P(TranscoderTest, CommonCodecThatTheEngineDoesNotKnowPassesBesideATranscodedOne) {
  for (const int leg_index : {0, 1}) {
    proto::Call call = make_call({make_leg("G722"), make_leg("G722")});
    for (const int index : {0, 1})
      *call.mutable_legs(index)->add_other_codecs() = make_codec("EVS", 110 + index, 16000);
    *call.mutable_legs(leg_index)->add_other_codecs() = make_codec("PCMA", 8);
    const std::uint64_t pin_token = 1 + leg_index;
    relay.send_message(make_session(pin_token, call));
    for (const int index : {0, 1}) {
      SCOPED_TRACE(fmt::format("PCMA on leg {}, EVS from leg {}", leg_index, index));
      const Buffer payload(33, 0x5a);
      const Stream& stream = relay.get_stream(pin_token, 1 - index);
      ASSERT_TRUE(run_until(
          loop,
          [&] {
            send_payload(pin_token, index, 110 + index, payload);
            return !stream.empty();
          },
          5s));
      EXPECT_EQ(stream[0].header.payload_type, 111 - index);
      EXPECT_EQ(stream[0].payload, payload);
      send_digit(pin_token, index, call.legs(index).codec());
      run_until(
          loop, [&] { return stream.back().payload[1] == 0x8a; }, 5s);
      expect_one_digit(stream, 800);
    }
  }
}

TEST_P(TranscoderTest, DigitsFollowAnUnknownCodecThatTheEngineKeepsInItsOffer) {
  proto::Call call = make_call({make_leg_with_narrowband_events("PCMU"), make_leg_with_narrowband_events("G729")});
  const proto::Codec evs = make_codec("EVS", 97, 16000);
  *call.mutable_legs(0)->add_other_codecs() = evs;
  *call.mutable_legs(1)->add_other_codecs() = std::exchange(*call.mutable_legs(1)->mutable_codec(), evs);
  *call.mutable_legs(0)->mutable_codec() = make_codec("AMR-WB", 104, 16000);
  relay.send_message(make_session(1, call));
  const Stream& stream = relay.get_stream(1, 0);
  ASSERT_TRUE(run_until(loop, [&] {
    send_payload(1, 1, 97, Buffer(33, 0x5a));
    return !stream.empty();
  }));
  send_digit(1, 1, evs);
  run_until(
      loop, [&] { return stream.back().payload[1] == 0x8a; }, 5s);
  expect_one_digit(stream, 800);
}

TEST_P(TranscoderTest, TalkspurtTowardG722GetsANewEncoderWithItsOwnSendTimes) {
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("G722")})));
  const Stream first_talkspurt = exchange_tone(1, "PCMU", 0, 1);
  run_for(600ms);
  const Stream second_talkspurt = exchange_tone(1, "PCMU", 0, 1);
  expect_tone(second_talkspurt, "G722");
  EXPECT_NE(second_talkspurt.at(14).header.ssrc, first_talkspurt.at(0).header.ssrc);
}

TEST_P(TranscoderTest, TalkspurtTowardG722KeepsItsLastPacket) {
  const proto::Leg sender = make_leg("PCMU");
  start_bridge(make_leg("G722"), sender, 1);
  const Stream& stream = relay.get_stream(last_pin_token, 1);
  for (const std::size_t expected_count : {5, 10}) {
    send_audio(last_pin_token, 0, sender.codec(), 5);
    ASSERT_TRUE(run_until(loop, [&] { return stream.size() == expected_count; })) << stream.size();
    run_for(300ms);
  }
}

TEST_P(TranscoderTest, TalkspurtFromG729TowardG722KeepsItsLastPacket) {
  EXPECT_EQ(count_talkspurt_packets(make_leg("G729"), make_leg("G722"), Buffer(20, 0x5a)), 5U);
}

TEST_P(TranscoderTest, KnownIssueTalkspurtFromOpusTowardG722LosesItsLastPacket) {
  const std::size_t packet_count =
      count_talkspurt_packets(make_leg("opus"), make_leg("G722"), Buffer{0xf8, 0xff, 0xfe});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(packet_count, 5U), "packet_count");
}

// A re-pin would lose such a packet.
TEST_P(TranscoderTest, OpusEncoderHoldsNoPacketOfG711) {
  EXPECT_EQ(count_talkspurt_packets(make_leg("PCMU"), make_leg("opus"), Buffer(160, 0x5a)), 5U);
}

TEST_P(TranscoderTest, RecordingHasTheAudioDuringADigitThatBecomesATone) {
  proto::Call call = make_call({make_leg("PCMU"), make_leg("PCMA", 20, 0)});
  call.mutable_service()->set_record(true);
  relay.send_message(make_session(1, call));
  exchange_tone(1, "PCMU", 0, 1);
  const Buffer payload(160, 0xfe);
  packet::RtpHeader& audio_header = headers[{1, 0}];
  packet::RtpHeader second_header{.ssrc = Ssrc{9}};
  for (packet::RtpHeader* header : {&audio_header, &second_header}) {
    send_audio(1, 0, call.legs(0).codec(), 3);
    const std::uint32_t timestamp = audio_header.timestamp + 160;
    for (std::uint16_t count = 1; count <= 5; ++count) {
      Buffer event(packet::kTelephoneEventSize);
      packet::write_telephone_event(event.data(), {5, count == 5, 10, static_cast<std::uint16_t>(160 * count)});
      relay.send_rtp(1, 0, {count == 1, 101, ++header->sequence_number, timestamp, header->ssrc}, event);
      run_for(10ms);
      if (count < 5) send_payload(1, 0, 0, payload);
      run_for(10ms);
    }
  }
  const auto has_payload = [&](const Buffer& bytes) {
    return std::ranges::equal(packet::parse_rtp(bytes)->payload, payload);
  };
  EXPECT_EQ(std::ranges::count_if(finish_recording(1), has_payload), 8);
  // Only the audio before the digits is heard.
  EXPECT_LE(std::ranges::count(describe_tones(relay.get_stream(1, 1)), '.'), 6);
}

TEST_P(TranscoderTest, PauseWithComfortNoiseOrDigitsTowardG722GetsANewEncoder) {
  proto::Call call = make_call({make_leg("PCMU"), make_leg("G722")});
  for (proto::Leg& leg : *call.mutable_legs()) *leg.add_other_codecs() = make_codec("CN", 13);
  for (const bool has_digits : {false, true}) {
    const std::uint64_t pin_token = ++last_pin_token;
    relay.send_message(make_session(pin_token, call));
    const Ssrc first_ssrc = exchange_tone(pin_token, "PCMU", 0, 1).at(14).header.ssrc;
    for (int count = 0; count < 4; ++count) {
      if (has_digits) {
        send_digit(pin_token, 0, call.legs(0).codec());
      } else {
        send_payload(pin_token, 0, 13, Buffer{70});
      }
      run_for(60ms);
    }
    EXPECT_NE(exchange_tone(pin_token, "PCMU", 0, 1).at(14).header.ssrc, first_ssrc) << "has_digits " << has_digits;
  }
}

TEST(CodecMonitor, ReportsOnlyWhileTheEngineGetsNoOtherInput) {
  const agent::Codecs codecs{make_codec("PCMU", 0), make_codec("EVS", 96, 16000)};
  PartyRoute route{};
  route.types_to_engine[96] = kNoPayloadType;
  agent::CodecMonitor monitor({.sent_codecs = codecs}, {.accepted_codecs = {codecs[0]}}, route);
  TimePoint now(1h);
  const auto send_evs = [&](Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 20ms) {
      monitor.inspect_packet(make_rtp({.payload_type = 96}, Buffer(33)), now);
    }
    return monitor.get_status(now);
  };
  EXPECT_TRUE(send_evs(900ms));
  EXPECT_FALSE(send_evs(200ms));
  route.last_input_time_ns = now.time_since_epoch() / 1ns - 1;
  EXPECT_TRUE(send_evs(900ms));
  EXPECT_FALSE(send_evs(200ms));
  EXPECT_TRUE(monitor.get_status(now + 1s));
}

TEST(SsrcAlias, DurationOfADigitIsNoPause) {
  agent::SsrcAlias alias({{make_codec("PCMU", 0), 0}, {make_codec("telephone-event", 101), 101}});
  for (int index = 0; index <= 20; ++index) {
    const std::uint8_t payload_type = index % 20 == 0 ? 0 : 101;
    Buffer bytes = make_rtp({.payload_type = payload_type, .ssrc = Ssrc{7}}, Buffer(4));
    alias.rewrite_input(bytes, /*can_switch=*/index == 0 || index >= 19, TimePoint(index * 20ms));
    EXPECT_EQ(packet::read_rtp_header(bytes.data()).ssrc, Ssrc{7});
  }
}

TEST(SsrcAlias, OpaqueAudioIsAPause) {
  agent::SsrcAlias alias({{make_codec("opus", 111, 48000), 111}, {make_codec("PCMA", 8), 35, /*is_opaque=*/true}});
  for (int index = 0; index <= 20; ++index) {
    const std::uint8_t payload_type = index % 20 == 0 ? 111 : 35;
    Buffer bytes = make_rtp({.payload_type = payload_type, .ssrc = Ssrc{7}}, Buffer(4));
    alias.rewrite_input(bytes, /*can_switch=*/true, TimePoint(index * 20ms));
    EXPECT_EQ(packet::read_rtp_header(bytes.data()).ssrc != Ssrc{7}, index == 20);
  }
}

TEST(SsrcAlias, ChangesAfterTheDigitThatFollowsAPauseAndAppliesToReports) {
  agent::SsrcAlias alias(agent::EngineFormats{{make_codec("PCMU", 0), 0}});
  const auto rewrite_rtp = [&](bool can_switch, Duration time) {
    Buffer bytes = make_rtp({.ssrc = Ssrc{7}}, Buffer(160));
    alias.rewrite_input(bytes, can_switch, TimePoint(time));
    return packet::read_rtp_header(bytes.data()).ssrc;
  };
  EXPECT_EQ(rewrite_rtp(true, 0ms), Ssrc{7});
  EXPECT_EQ(rewrite_rtp(false, 500ms), Ssrc{7});
  const Ssrc new_ssrc = rewrite_rtp(true, 520ms);
  EXPECT_NE(new_ssrc, Ssrc{7});
  EXPECT_EQ(rewrite_rtp(true, 540ms), new_ssrc);

  Buffer report{0x81, 201, 0, 7, 0, 0, 0, 7, 0, 0, 0, 7};
  report.resize(32);
  const Buffer original_report = report;
  alias.rewrite_input(report, false, TimePoint(540ms));
  for (const int offset : {4, 8}) EXPECT_EQ(packet::load_big_endian<Ssrc>(&report[offset]), new_ssrc);
  alias.rewrite_output(report);
  EXPECT_EQ(report, original_report);
}

}  // namespace
}  // namespace pomona::test
