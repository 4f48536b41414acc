// Converted streams whose sender repeats frames, pauses, restarts its counters or exceeds its ptime.
#include <opus.h>

#include <random>

#include "codec/amr_payload.hpp"
#include "tests/native/session_rig.hpp"

namespace pomona::test {
namespace {

using packet::RtpHeader;
using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

constexpr std::uint8_t kAmrType = 97;
constexpr std::uint8_t kComfortNoiseType = 13;
constexpr codec::AmrFrame kSilenceDescriptor{8 << 3 | 4};

class IrregularSenderTest : public SessionRig {
 protected:
  void send_pcmu(int packet_count, Duration ptime = 20ms) {
    for (int count = 0; count < packet_count; ++count, pause_sender(ptime))
      send_rtp(0, Buffer(audio::count_samples(ptime), 0xff));
  }

  std::int64_t measure_output_ms(const proto::Codec& format = make_format("PCMU")) {
    advance_time(200ms);
    return service::to_duration(std::ssize(decode_stream(format, list_rtp())), audio::kSampleRate) / 1ms;
  }

  // Also fills `frames` with 1 s of a tone.
  void start_amr_call(const proto::Leg& receiver = make_leg("PCMU")) {
    const proto::Codec format =
        make_format(layout.is_wideband ? "AMR-WB" : "AMR", kAmrType, get_amr_clock_rate(), "octet-align=1;max-red=40");
    start_bridge(make_leg_with({format}), receiver);
    const auto encoder = create_codec(format);
    const audio::Samples samples = generate_sine(510, audio::kSampleRate);
    frames.clear();
    for (std::size_t offset = 0; offset < samples.size(); offset += 160)
      frames.push_back(
          parse_amr_payload(encoder->encode_samples(std::span(samples).subspan(offset, 160)), layout).at(0));
  }

  // Sends frames `first_index` to `last_index`, with the timestamp of the first.
  void send_frames(int first_index, int last_index) {
    timestamp = first_index * get_amr_clock_rate() / 50;
    send_rtp(kAmrType, write_amr_payload({&frames.at(first_index), &frames.at(last_index) + 1}, layout));
    advance_time(20ms);
  }

  void send_amr_frame(const codec::AmrFrame& frame, int packet_count, Duration interval) {
    for (int count = 0; count < packet_count; ++count, pause_sender(interval))
      send_rtp(kAmrType, write_amr_payload({frame}, layout));
  }

  std::uint32_t get_amr_clock_rate() const { return layout.is_wideband ? 16000 : 8000; }

  codec::AmrLayout layout{.is_octet_aligned = true};
  std::vector<codec::AmrFrame> frames;
};

TEST_F(IrregularSenderTest, RedundantAmrFramesAreDecodedOnce) {
  for (const bool is_wideband : {false, true}) {
    for (const int repeated_count : {1, 2}) {
      SCOPED_TRACE(fmt::format("is_wideband={} repeated_count={}", is_wideband, repeated_count));
      layout.is_wideband = is_wideband;
      start_amr_call();
      // The last packets only repeat frames.
      for (int index = 0; index < 50 + repeated_count; ++index)
        send_frames(std::max(index - repeated_count, 0), std::min(index, 49));
      EXPECT_EQ(measure_output_ms(), 1000);
      EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), Each(160));
    }
  }
}

TEST_F(IrregularSenderTest, RedundantAmrFrameReplacesALostOne) {
  start_amr_call();
  for (int index = 1; index < 50; ++index) {
    if (index == 20) {
      ++sequence_number;
    } else {
      send_frames(index - 1, index);
    }
  }
  EXPECT_EQ(measure_output_ms(), 1000);
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), Each(160));
}

TEST_F(IrregularSenderTest, AmrWithAStoppedClockLosesNoFrame) {
  start_amr_call();
  for (const codec::AmrFrame& frame : frames) {
    send_rtp(kAmrType, write_amr_payload({frame}, layout));
    advance_time(20ms);
  }
  EXPECT_EQ(measure_output_ms(), 1000);
}

TEST_F(IrregularSenderTest, AmrSilenceDescriptorsBecomeAPauseWithASilentPacketEveryFiveSeconds) {
  start_amr_call();
  send_amr_frame(frames[9], 10, 20ms);
  send_amr_frame(kSilenceDescriptor, 40, 160ms);
  send_amr_frame(frames[9], 2, 20ms);
  const Stream stream = list_rtp();
  ASSERT_THAT(stream, SizeIs(10 + 1 + 1 + 2));
  EXPECT_THAT(stream[11].payload, Each(0xff));
  EXPECT_THAT(list_fields(Stream(stream.begin() + 10, stream.end()), &RtpHeader::marker),
              ElementsAre(false, true, true, false));
  EXPECT_EQ(stream[12].header.timestamp - stream[10].header.timestamp, 40U * 1280);
  EXPECT_THAT(list_steps(stream, &RtpHeader::sequence_number), Each(1));
}

TEST_F(IrregularSenderTest, AmrSilenceDescriptorsBecomeComfortNoiseIfTheReceiverListsIt) {
  start_amr_call(make_leg_with({make_format("PCMU"), make_format("CN", kComfortNoiseType)}));
  send_amr_frame(frames[9], 1, 20ms);
  send_amr_frame(kSilenceDescriptor, 3, 160ms);
  send_amr_frame(frames[9], 1, 20ms);
  const Stream stream = list_rtp();
  ASSERT_THAT(list_fields(stream, &RtpHeader::payload_type),
              ElementsAre(0, 0, kComfortNoiseType, kComfortNoiseType, 0));
  EXPECT_THAT(stream[3].payload, ElementsAre(testing::AllOf(testing::Ge(20), testing::Le(127))));
  EXPECT_TRUE(stream[4].header.marker);
}

TEST_F(IrregularSenderTest, BackgroundNoiseWithoutAPauseStaysContinuousAcrossALostPacket) {
  start_amr_call();
  send_amr_frame(kSilenceDescriptor, 10, 20ms);
  ++sequence_number;
  pause_sender(20ms);
  send_amr_frame(kSilenceDescriptor, 10, 20ms);
  EXPECT_THAT(list_rtp(), SizeIs(20));
}

TEST_F(IrregularSenderTest, OpusWithDtxHasNoBurstsOfNoiseAndKeepsTheSpeechAfterIt) {
  start_bridge(make_leg("opus"), make_leg("PCMU"));
  const audio::CodecState<OpusEncoder, opus_encoder_destroy> encoder(
      opus_encoder_create(16000, 1, OPUS_APPLICATION_VOIP, nullptr));
  opus_encoder_ctl(encoder.get(), OPUS_SET_DTX(1));
  opus_encoder_ctl(encoder.get(), OPUS_SET_BITRATE(16000));
  opus_encoder_ctl(encoder.get(), OPUS_SET_COMPLEXITY(5));
  std::minstd_rand generator(1);
  const std::uint32_t first_timestamp = timestamp;
  std::size_t pause_packet_count = 0;
  for (int index = 0; index < 260; ++index, pause_sender(20ms, 48000)) {
    const bool is_pause = index >= 10 && index < 250;
    audio::Samples samples = is_pause ? audio::Samples(320) : generate_sine(500, 320, 16000);
    for (std::int16_t& sample : samples) sample = static_cast<std::int16_t>(sample + generator() % 21 - 10);
    Buffer payload(200);
    payload.resize(opus_encode(encoder.get(), samples.data(), 320, payload.data(), 200));
    if (payload.size() <= 2) continue;
    send_rtp(111, payload);
    pause_packet_count += is_pause && index >= 100 ? 1 : 0;
  }
  ASSERT_THAT(pause_packet_count, testing::AllOf(testing::Ge(5U), testing::Le(10U)));
  std::vector<std::uint32_t> frame_indexes;
  for (const packet::RtpPacket& rtp : list_rtp()) {
    const std::uint32_t index = (rtp.header.timestamp - first_timestamp / 6) / 160;
    if (index >= 100) frame_indexes.push_back(index);
  }
  EXPECT_THAT(frame_indexes, ElementsAre(250, 251, 252, 253, 254, 255, 256, 257, 258, 259));
}

TEST_F(IrregularSenderTest, CountersThatRestartJustBehindThemselvesLoseNoAudio) {
  for (const auto& [sequence_step, timestamp_step] :
       {std::pair(-50, -8000), {-99, -15840}, {-10, 0}, {-10, -12345}, {-2, 1 << 30}}) {
    start_bridge(make_leg("PCMU"), make_leg("PCMU", 40));
    send_pcmu(100);
    sequence_number += sequence_step;
    timestamp += timestamp_step;
    send_pcmu(50);
    EXPECT_EQ(measure_output_ms(), 3000) << "sequence_step=" << sequence_step << " timestamp_step=" << timestamp_step;
    EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::sequence_number), Each(1));
  }
}

TEST_F(IrregularSenderTest, RecentCopiesAndOneVeryLateCopyAreNoRestart) {
  start_bridge(make_leg("PCMU"), make_leg("PCMU", 40));
  send_pcmu(100);
  for (const int age : {3, 2, 50}) {
    send_bytes(make_rtp({false, 0, static_cast<std::uint16_t>(sequence_number - age), timestamp - age * 160, ssrc},
                        Buffer(160, 0xff)));
  }
  send_pcmu(50);
  EXPECT_EQ(measure_output_ms(), 3000);
}

TEST_F(IrregularSenderTest, G711ConversionDividesPacketsThatExceedTheReceiversPtime) {
  start_bridge(make_leg("PCMU"), make_leg("PCMA"));
  send_pcmu(2);
  send_pcmu(10, 40ms);
  send_pcmu(2);
  EXPECT_EQ(measure_output_ms(make_format("PCMA")), 480);
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), Each(160));
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::sequence_number), Each(1));
  for (const packet::RtpPacket& rtp : list_rtp()) EXPECT_THAT(rtp.payload, Each(0xd5));
}

}  // namespace
}  // namespace pomona::test
