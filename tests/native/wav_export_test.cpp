#include "recording/wav_export.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <sndfile.hh>

#include "codec/amr_payload.hpp"
#include "native/codecs.hpp"
#include "recording/channel_decoder.hpp"
#include "recording/pcap_format.hpp"
#include "sdp/proto_conversion.hpp"
#include "tests/audio/audio_signals.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::recording {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class WavExport : public testing::Test {
 protected:
  WavExport() { request.output_path = directory.get_path() / "call.wav"; }

  void add_datagram(Duration time, std::uint16_t port, Bytes payload) {
    pcap.resize(pcap.size() + get_record_size(payload.size()));
    write_record(reinterpret_cast<std::uint8_t*>(&pcap[pcap.size() - get_record_size(payload.size())]),
                 std::chrono::system_clock::time_point(1'800'000'000s + time), {}, {{}, port}, payload);
  }

  void declare_codec(std::size_t leg_index, const sdp::CodecInfo& codec, Duration time = {}) {
    proto::Leg leg;
    *leg.mutable_codec() = sdp::to_proto(codec);
    leg.set_dtmf_payload_type(101);
    add_datagram(time, kSapPort, to_bytes(make_announcement({}, leg, {{}, get_rtp_port(leg_index)})));
  }

  void add_packet(Duration time, std::uint16_t port, const packet::RtpHeader& header,
                  std::vector<std::uint8_t> payload) {
    payload.insert(payload.begin(), packet::kRtpHeaderSize, 0x80);
    packet::rewrite_rtp_header(payload.data(), header);
    add_datagram(time, port, payload);
  }

  // Adds 20 ms of PCMU whose samples all have the code `level`. `index` is its timestamp, in packets.
  void add_level(Duration time, std::size_t leg_index, std::uint32_t index, std::uint8_t level,
                 std::uint32_t ssrc = 1) {
    add_packet(time, get_rtp_port(leg_index),
               {.sequence_number = static_cast<std::uint16_t>(index + sequence_offset),
                .timestamp = 160 * index - 300,
                .ssrc = Ssrc{ssrc}},
               std::vector<std::uint8_t>(160, 0xff - level));
  }

  void finish_part(const std::string& name, bool has_end_record = true) {
    if (has_end_record) pcap += to_string_view(make_end_record({}));
    request.part_paths.push_back(
        directory.write_file(name, std::string(to_string_view(get_pcap_header())) + std::exchange(pcap, {})));
  }

  audio::Samples read_channel(int channel) {
    SndfileHandle file(request.output_path.c_str());
    audio::Samples samples;
    for (std::array<std::int16_t, 2> frame{}; file.readf(frame.data(), 1) == 1;) samples.push_back(frame.at(channel));
    return samples;
  }

  // Returns the level of each 20 ms, with which every sample must agree. A step of G.711 near zero is 8.
  std::vector<int> read_levels(int channel) {
    const audio::Samples samples = read_channel(channel);
    std::vector<int> levels;
    for (std::size_t index = 0; index < samples.size(); ++index) {
      if (index % 160 == 0) levels.push_back(samples[index] / 8);
      if (samples[index] != 8 * levels.back()) levels.back() = -1;
    }
    return levels;
  }

  std::vector<std::string> export_parts() { return export_wav(request, codecs); }

  test::TemporaryDirectory directory;
  codec::CodecTable codecs = native::list_codecs();
  ExportRequest request;
  std::string pcap;
  std::uint32_t sequence_offset = 0;
};

TEST_F(WavExport, PlacesEachLegsPacketsByTimestampAcrossParts) {
  for (const std::size_t leg_index : {0, 1}) declare_codec(leg_index, sdp::kCodecs[0]);
  add_level(0ms, 0, 0, 1);
  add_level(41ms, 0, 2, 3);
  add_level(43ms, 0, 1, 2);
  add_level(40ms, 1, 900, 9);
  add_packet(60ms, get_rtp_port(0), {.payload_type = 101, .ssrc = Ssrc{7}}, {1, 2, 3, 4});
  add_packet(60ms, get_rtp_port(0), {.payload_type = 20}, {1, 2, 3, 4});
  // A crash has cut this one.
  add_level(60ms, 0, 3, 4);
  pcap.resize(pcap.size() - 5);
  finish_part("1.pcap", /*has_end_record=*/false);
  for (const std::size_t leg_index : {0, 1}) declare_codec(leg_index, sdp::kCodecs[0], 100ms);
  add_level(150ms, 0, 2, 3);
  add_level(151ms, 0, 5, 6);
  // Another source, and then a jump of its timestamps.
  add_level(100ms, 1, 900, 10, 2);
  add_level(140ms, 1, 5000, 11, 2);
  finish_part("2.pcap");
  request.title = "a@b";
  request.comment = "agent=7";
  request.allows_missing_audio = true;
  EXPECT_THAT(export_parts(), ElementsAre(HasSubstr("1.pcap")));
  EXPECT_THAT(read_levels(0), ElementsAre(1, 2, 3, 0, 0, 6, 0, 0));
  EXPECT_THAT(read_levels(1), ElementsAre(0, 0, 9, 0, 0, 10, 0, 11));
  SndfileHandle file(request.output_path.c_str());
  EXPECT_STREQ(file.getString(SF_STR_TITLE), "a@b");
  EXPECT_STREQ(file.getString(SF_STR_COMMENT), "agent=7");
  EXPECT_STREQ(file.getString(SF_STR_DATE), "2027-01-15T08:00:00Z");
}

TEST_F(WavExport, KeepsAllOfABurstAndTheLengthOfAPause) {
  request.channel_count = 1;
  declare_codec(0, sdp::kCodecs[0]);
  for (std::uint32_t index = 0; index < 60; ++index) add_level(0ms, 0, index, 1 + index % 10);
  add_level(3s, 0, 150, 12);
  finish_part("1.pcap");
  export_parts();
  std::vector<int> expected(151);
  for (int index = 0; index < 60; ++index) expected[index] = 1 + index % 10;
  expected.back() = 12;
  EXPECT_EQ(read_levels(0), expected);
}

TEST_F(WavExport, KeepsAudioWhoseTimestampsStepBack) {
  declare_codec(0, sdp::kCodecs[0]);
  for (std::uint32_t index = 0; index < 8; ++index) {
    sequence_offset = index < 4 ? 0 : 3;
    add_level(index * 20ms, 0, index - sequence_offset, 1 + index);
  }
  finish_part("1.pcap");
  export_parts();
  EXPECT_THAT(read_levels(0), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
}

TEST_F(WavExport, PlacesTheBacklogOfAStallByItsTimestamps) {
  // The engine wakes after the call has moved, or keeps the call. The stall starts after 10 packets.
  for (const auto& [stall_count, backlog_count] :
       {std::pair(250, 3), std::pair(26, 26), std::pair(40, 40), std::pair(250, 250)}) {
    request.part_paths.clear();
    declare_codec(0, sdp::kCodecs[0]);
    std::vector<int> expected;
    for (int index = 0; index < 300; ++index) {
      const bool is_late = index >= 10 && index < 10 + backlog_count;
      if (index == 10 + backlog_count) {
        finish_part("1.pcap");
        declare_codec(0, sdp::kCodecs[0], index * 20ms);
      }
      add_level((is_late ? 10 + stall_count : index) * 20ms, 0, index, expected.emplace_back(1 + index % 10));
    }
    finish_part("2.pcap");
    export_parts();
    EXPECT_EQ(read_levels(0), expected) << stall_count << " " << backlog_count;
  }
}

TEST_F(WavExport, StallAtTheFirstPacketShiftsNoChannel) {
  // The stall of `stall_count` ptimes starts before the second leg's first packet. Its later packets are lost.
  for (const auto& [stall_count, backlog_count] :
       {std::pair(5, 5), std::pair(26, 26), std::pair(250, 250), std::pair(250, 3), std::pair(250, 60)}) {
    for (const int first_index : {0, 10}) {
      request.part_paths.clear();
      for (const std::size_t leg_index : {0, 1}) declare_codec(leg_index, sdp::kCodecs[0]);
      std::array<std::vector<int>, 2> expected{std::vector<int>(300), std::vector<int>(300)};
      for (int index = 0; index < 300; ++index) {
        const int stall_index = index - first_index;
        if (stall_index >= backlog_count && stall_index < stall_count) continue;
        const Duration time = (stall_index < 0 ? index : std::max(index, first_index + stall_count)) * 20ms;
        add_level(time, 0, index, expected[0][index] = 1 + index % 10);
        if (stall_index >= 0) add_level(time, 1, 7000 + index, expected[1][index] = 1 + index % 7, 2);
      }
      finish_part("1.pcap");
      export_parts();
      for (const int channel : {0, 1})
        EXPECT_EQ(read_levels(channel), expected[channel]) << stall_count << " " << backlog_count << " " << first_index;
    }
  }
}

TEST_F(WavExport, FirstPacketsOfAnEngineThatWakesAfterTheMoveComeFirst) {
  declare_codec(0, sdp::kCodecs[0]);
  for (std::uint32_t index = 0; index < 2; ++index) add_level(5s, 0, index, 1 + index);
  finish_part("1.pcap");
  declare_codec(0, sdp::kCodecs[0], 60ms);
  add_level(60ms, 0, 3, 4);
  finish_part("2.pcap");
  export_parts();
  EXPECT_THAT(read_levels(0), ElementsAre(1, 2, 0, 4));
}

TEST_F(WavExport, DecodesAnUndeclaredPayloadTypeOrFails) {
  const auto add_audio = [&](std::uint32_t index, std::uint8_t payload_type) {
    add_packet(
        index * 20ms, get_rtp_port(0),
        {.payload_type = payload_type, .sequence_number = static_cast<std::uint16_t>(index), .timestamp = 160 * index},
        std::vector<std::uint8_t>(160, 0xfe - index));
  };
  declare_codec(0, {"PCMU", 96, 8000});
  // A static type, one that precedes its declaration, and one of an earlier part.
  add_audio(0, 0);
  add_audio(1, 97);
  finish_part("1.pcap");
  declare_codec(0, {"PCMU", 97, 8000});
  add_audio(2, 96);
  // A digit, a keepalive and comfort noise.
  add_packet(60ms, get_rtp_port(0), {.payload_type = 100}, {1, 2, 3, 4});
  add_packet(60ms, get_rtp_port(0), {.payload_type = 126}, {});
  add_packet(60ms, get_rtp_port(0), {.payload_type = 13}, std::vector<std::uint8_t>(11));
  finish_part("2.pcap");
  EXPECT_THAT(export_parts(), ElementsAre());
  EXPECT_THAT(read_levels(0), ElementsAre(1, 2, 3));

  declare_codec(0, {"PCMA", 96, 8000});
  add_audio(3, 98);
  add_audio(4, 98);
  finish_part("3.pcap");
  request.allows_missing_audio = true;
  EXPECT_THAT(export_parts(), ElementsAre(HasSubstr("1 packets of leg 0 have payload type 96"),
                                          HasSubstr("2 packets of leg 0 have payload type 98")));
}

TEST_F(WavExport, FailsForAFileThatRtpengineHasNotFinished) {
  const std::string metadata = "SDP mode: answer\nm=audio 11420 RTP/AVP 0\r\n";
  for (int index = 0; index < 2; ++index) add_packet(index * 20ms, 11420, {}, std::vector<std::uint8_t>(160, index));
  finish_part("a.pcap", /*has_end_record=*/false);
  directory.write_file("rtpengine-meta-a.txt", metadata);
  request.allows_missing_audio = true;
  EXPECT_THAT(export_parts(), ElementsAre()) << "the call is in progress";
  request.end_time_ms = 1'800'000'000'200;
  EXPECT_THAT(export_parts(), ElementsAre(HasSubstr("its engine has not written up to 180 ms")));
  directory.write_file("rtpengine-meta-a.txt", metadata + "call start time: 2027\n");
  EXPECT_THAT(export_parts(), ElementsAre());
  // rtpengine ignores a failed write.
  resize_file(request.part_paths[0], file_size(request.part_paths[0]) - 1);
  EXPECT_THAT(export_parts(), ElementsAre(HasSubstr("its engine has not written")));
}

TEST_F(WavExport, BacklogOfAnEarlierSourceDelaysNoLaterAudio) {
  declare_codec(0, sdp::kCodecs[0]);
  add_level(0ms, 0, 0, 1);
  add_level(5s, 0, 1, 2);
  finish_part("1.pcap");
  declare_codec(0, sdp::kCodecs[0], 60ms);
  add_level(60ms, 0, 0, 3, 2);
  finish_part("2.pcap");
  export_parts();
  EXPECT_EQ(read_levels(0).at(3), 3);
}

TEST_F(WavExport, FailsForAPartThatItsEngineHasNotFinished) {
  const auto write_part = [&](const char* name, Duration time, bool is_finished) {
    declare_codec(0, sdp::kCodecs[0], time);
    add_level(time, 0, time / 20ms, 1);
    finish_part(name, is_finished);
  };
  request.allows_missing_audio = true;
  write_part("stopped.pcap", 0s, /*is_finished=*/true);
  write_part("failover.pcap", 5s, /*is_finished=*/false);
  write_part("stalled.pcap", 5500ms, /*is_finished=*/false);
  write_part("last.pcap", 9s, /*is_finished=*/false);
  // Its engine has reported it late.
  write_part("moved.pcap", 2s, /*is_finished=*/true);
  EXPECT_THAT(export_parts(), ElementsAre(HasSubstr("failover.pcap\": its engine has not written up to 500 ms"),
                                          HasSubstr("stalled.pcap\": its engine has not written up to 3500 ms")));
  request.end_time_ms = 1'800'000'009'100;
  EXPECT_THAT(export_parts(),
              ElementsAre(HasSubstr("failover.pcap"), HasSubstr("last.pcap"), HasSubstr("stalled.pcap")));
  request.part_paths.resize(1);
  finish_part("empty.pcap", /*has_end_record=*/false);
  request.allows_missing_audio = false;
  EXPECT_THAT([&] { export_parts(); }, ThrowsMessage<std::runtime_error>(HasSubstr("empty.pcap")));
}

TEST_F(WavExport, NeedsNoEndRecordInAFileOfRelease030) {
  add_datagram({}, kSapPort, to_bytes("12345678application/sdp\nm=audio 5004 RTP/AVP 0\r\na=rtpmap:0 PCMU/8000\r\n"));
  add_level(0s, 0, 0, 1);
  finish_part("1.pcap", /*has_end_record=*/false);
  request.end_time_ms = 1'800'000'060'000;
  EXPECT_THAT(export_parts(), ElementsAre());
}

TEST_F(WavExport, IgnoresTheFurtherOffersAndTheDigitsOfRtpengine) {
  add_packet(0ms, 11410, {.payload_type = 0}, std::vector<std::uint8_t>(160, 0xff - 2));
  add_packet(0ms, 11420, {.payload_type = 0}, std::vector<std::uint8_t>(160, 0xff - 1));
  add_packet(20ms, 11420, {.payload_type = 101}, {1, 2, 3, 4});
  finish_part("a.pcap", /*has_end_record=*/false);
  directory.write_file("rtpengine-meta-a.txt",
                       "SDP mode: offer\nm=audio 11410 RTP/AVP 0 101\r\na=rtpmap:101 x-telephone-event/8000\r\n"
                       "SDP mode: answer\nm=audio 11420 RTP/AVP 0\r\nSDP mode: offer\nm=audio 11420 RTP/AVP 0\r\n");
  export_parts();
  EXPECT_THAT(read_levels(0), ElementsAre(1));
  EXPECT_THAT(read_levels(1), ElementsAre(2));
}

TEST_F(WavExport, KeepsThePreviousCodecAfterAChange) {
  declare_codec(0, sdp::kCodecs[0]);
  add_level(0ms, 0, 0, 1);
  declare_codec(0, sdp::kCodecs[2]);
  add_level(20ms, 0, 1, 2);
  finish_part("1.pcap");
  export_parts();
  EXPECT_THAT(read_levels(0), ElementsAre(1, 2));
}

TEST_F(WavExport, DecodesEveryCodecOfTheEngineAtItsRate) {
  for (const codec::CodecType& type : codecs) {
    const sdp::CodecInfo info{type.name, 96, type.clock_rate};
    const auto encoder = create_decoder(codecs, sdp::to_proto(info), type.max_sample_rate).value();
    declare_codec(1, info);
    audio::Samples samples(type.max_sample_rate / 50);
    for (std::uint32_t index = 0; index < 50; ++index) {
      for (std::size_t offset = 0; offset < samples.size(); ++offset) {
        samples[offset] =
            static_cast<std::int16_t>(8000 * std::sin(2 * std::numbers::pi * 400 * offset / type.max_sample_rate));
      }
      add_packet(index * 20ms, get_rtp_port(1), {.payload_type = 96, .timestamp = index * type.clock_rate / 50},
                 encoder->encode_samples(samples));
    }
    request.part_paths.clear();
    finish_part("1.pcap");
    export_parts();
    const audio::Samples output = read_channel(1);
    ASSERT_EQ(std::ssize(output), type.max_sample_rate) << type.name;
    int period_count = 0;
    for (std::size_t index = output.size() / 2; index < output.size(); ++index)
      period_count += output[index - 1] < 2000 && output[index] >= 2000 ? 1 : 0;
    EXPECT_NEAR(period_count, 200, 2) << type.name;
  }
}

TEST_F(WavExport, TakesTheLegsAndFormatsOfRtpengineFromItsMetadata) {
  std::filesystem::create_directory(directory.get_path() / "pcaps");
  add_packet(0ms, 11410, {.payload_type = 0}, std::vector<std::uint8_t>(160, 0xff - 2));
  add_packet(0ms, 11420, {.payload_type = 35}, std::vector<std::uint8_t>(160, 0xff - 1));
  finish_part("pcaps/a.1-2.pcap", /*has_end_record=*/false);
  EXPECT_THAT([&] { export_parts(); }, ThrowsMessage<std::runtime_error>(HasSubstr("metadata file is missing")));
  std::filesystem::create_directory(directory.get_path() / "metadata");
  directory.write_file("metadata/rtpengine-meta-a.1-2.txt",
                       "Label: m=audio 11410\r\na=rtpmap:35 PCMU/8000\r\n\nSDP mode: offer\nm=audio 11410 RTP/AVP 0\r\n"
                       "SDP mode: answer\nm=audio 11420 RTP/AVP 0\r\ncall start time: 2027\n\nm=audio 11410\n");
  export_parts();
  EXPECT_THAT(read_levels(0), ElementsAre(1));
  EXPECT_THAT(read_levels(1), ElementsAre(2));
}

TEST_F(WavExport, DecodesWithoutTheStateFromBeforeAPause) {
  declare_codec(0, sdp::kCodecs[2]);
  for (const std::uint32_t second : {0, 1}) {
    add_packet(second * 1s, get_rtp_port(0), {.payload_type = 9, .timestamp = 8000 * second},
               std::vector<std::uint8_t>(160, 0x84));
  }
  finish_part("1.pcap");
  export_parts();
  const audio::Samples samples = read_channel(0);
  ASSERT_EQ(samples.size(), 16320U);
  EXPECT_TRUE(std::equal(samples.begin() + 16000, samples.end(), samples.begin()));
}

TEST_F(WavExport, ReplacesOnlyAWavFile) {
  declare_codec(0, sdp::kCodecs[0]);
  add_level(0ms, 0, 0, 1);
  finish_part("1.pcap");
  export_parts();
  export_parts();
  for (const std::filesystem::path& path : {request.part_paths[0], directory.get_path()}) {
    request.output_path = path;
    EXPECT_THAT([&] { export_parts(); }, ThrowsMessage<std::runtime_error>(HasSubstr("is not a WAV file")));
  }
}

TEST_F(WavExport, OmitsAudioOnlyIfAllowed) {
  declare_codec(0, sdp::kCodecs[0]);
  declare_codec(1, {"EVS", 0, 16000});
  for (const std::size_t leg_index : {0, 1}) add_level(0ms, leg_index, 0, 1);
  finish_part("1.pcap");
  request.part_paths.push_back(directory.write_file("2.pcap", "text"));
  request.part_paths.push_back(directory.get_path() / "3.pcap");
  EXPECT_THAT([&] { export_parts(); }, ThrowsMessage<std::runtime_error>(HasSubstr("--allow-missing")));
  EXPECT_FALSE(exists(request.output_path));
  request.allows_missing_audio = true;
  EXPECT_THAT(export_parts(),
              ElementsAre(HasSubstr("\"EVS\""), HasSubstr("not a pcap file"), HasSubstr("No such file")));
  EXPECT_THAT(read_levels(0), ElementsAre(1));

  declare_codec(0, sdp::kCodecs[0]);
  add_level(19h, 0, 0, 1);
  finish_part("4.pcap");
  EXPECT_THAT([&] { export_parts(); }, ThrowsMessage<std::runtime_error>(HasSubstr("limit is 18 hours")));
}

TEST_F(WavExport, DecodesRedundantAmrFramesOnceAndLeavesAPauseSilent) {
  constexpr codec::AmrFrame kSilenceDescriptor{8 << 3 | 4};
  const sdp::CodecInfo amr{"AMR", 97, 8000};
  declare_codec(0, amr);
  const auto encoder = create_decoder(codecs, sdp::to_proto(amr), audio::kSampleRate).value();
  const codec::AmrFrame frame =
      codec::parse_amr_payload(encoder->encode_samples(test::generate_sine(500, 160)), {}).at(0);
  std::uint16_t sequence_number = 0;
  const auto add_frames = [&](std::uint32_t first_index, const codec::AmrFrames& frames) {
    add_packet(20ms * first_index, get_rtp_port(0), {false, 97, sequence_number++, 160 * first_index},
               codec::write_amr_payload(frames, {}));
  };
  for (std::uint32_t index = 0; index < 49; ++index) add_frames(index, {frame, frame});
  for (std::uint32_t index = 50; index <= 66; index += 8) add_frames(index, {kSilenceDescriptor});
  finish_part("a.pcap");
  export_parts();
  const audio::Samples samples = read_channel(0);
  ASSERT_EQ(samples.size(), 67U * 160);
  EXPECT_THAT(std::span(samples).subspan(51 * 160), testing::Each(0));
}

}  // namespace
}  // namespace pomona::recording
