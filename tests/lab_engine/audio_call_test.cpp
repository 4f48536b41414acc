#include "lab/engine/audio_call.hpp"

#include <gmock/gmock.h>

#include <future>

#include "packet/rtcp.hpp"
#include "tests/engine/relay_messages.hpp"
#include "tests/lab_engine/audio_signals.hpp"

#include "tests/support/temporary_directory.hpp"

namespace pomona::test {
namespace {

using testing::Each;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Ssrc kRemoteSsrc{77};

struct CapturedOutput final : engine::MediaOutput {
  std::vector<std::pair<packet::TunnelHeader, Buffer>> packets;

  std::uint8_t* allocate_packet(const packet::TunnelHeader& header, std::size_t size) override {
    return packets.emplace_back(header, size).second.data();
  }

  std::vector<packet::RtpPacket> list_rtp(std::uint8_t leg_index) const {
    std::vector<packet::RtpPacket> stream;
    for (const auto& [header, bytes] : packets) {
      if (header.type == packet::TunnelType::rtp && header.leg_index == leg_index)
        stream.push_back(packet::parse_rtp(bytes).value());
    }
    return stream;
  }
};

class AudioCallTest : public testing::Test {
 protected:
  void start_call(const proto::Call& description, Duration elapsed = {}, std::uint64_t pin_token = 1) {
    output.packets.clear();
    call.emplace(resources, pin_token);
    call->set_description({{GroupId{0}, PinToken{pin_token}}, description, now - elapsed}, now);
    wait_for_disk();
  }

  void wait_for_disk() {
    const auto finished = std::make_shared<std::promise<void>>();
    const std::future<void> future = finished->get_future();
    disk_thread.post_task([finished] { finished->set_value(); });
    future.wait();
  }

  void send_rtp(std::uint8_t payload_type, std::uint16_t sequence_number, Bytes payload, Ssrc ssrc = kRemoteSsrc) {
    call->handle_packet({{}, make_rtp({false, payload_type, sequence_number, sequence_number * 160U, ssrc}, payload)},
                        now, output);
    now += 20ms;
  }

  // Sends 600 ms at 1000 Hz on leg 0.
  void send_tone(const std::string& codec_name, std::uint16_t first_sequence_number = 0) {
    const Buffer payload = audio::make_audio_codec(codec_name)->encode_samples(generate_sine(1000, 4800));
    for (int index = 0; index < 30; ++index) {
      send_rtp(sdp::find_codec(codec_name)->payload_type, first_sequence_number + index,
               Bytes(payload).subspan(index * 160, 160));
    }
  }

  void run_ticks(Duration duration) {
    output.packets.clear();
    for (const TimePoint end = now + duration; now < end; now += 1ms) call->handle_tick(now, output);
  }

  double measure_prompt(Duration duration) {
    run_ticks(duration);
    return measure_frequency(decode_packets("PCMU", output.list_rtp(0)));
  }

  TimePoint now{1h};
  TemporaryDirectory directory;
  audio::DiskThread disk_thread;
  audio::PromptLibrary prompts{directory.get_path(), disk_thread};
  std::vector<std::string> failure_reasons;
  lab::AudioResources resources{disk_thread, prompts, directory.get_path(),
                                [this](const engine::SessionAddress& /*address*/, const std::string& reason) {
                                  failure_reasons.push_back(reason);
                                }};
  std::optional<lab::AudioCall> call;
  CapturedOutput output;
};

TEST_F(AudioCallTest, EchoesUnderItsOwnSourceAndShowsLoss) {
  start_call(make_call({make_leg("opus")}));
  for (const int sequence_number : {1, 1, 4, 3}) send_rtp(111, sequence_number, Buffer{1, 2, 3});
  send_rtp(111, 5, Buffer{1}, Ssrc{78});
  const auto stream = output.list_rtp(0);
  ASSERT_THAT(stream, SizeIs(3));
  EXPECT_THAT(stream[0].payload, testing::ElementsAre(1, 2, 3));
  EXPECT_NE(stream[0].header.ssrc, kRemoteSsrc);
  EXPECT_EQ(static_cast<std::uint16_t>(stream[1].header.sequence_number - stream[0].header.sequence_number), 3);
  EXPECT_EQ(stream[1].header.timestamp - stream[0].header.timestamp, 480U);
  EXPECT_NE(stream[2].header.ssrc, stream[1].header.ssrc);
}

TEST_F(AudioCallTest, BridgesEveryPairOfCodecsToAnotherPtime) {
  for (const char* source : {"PCMU", "PCMA", "G722"}) {
    for (const char* destination : {"PCMU", "PCMA", "G722"}) {
      SCOPED_TRACE(fmt::format("{} to {}", source, destination));
      start_call(make_call({make_leg(source), make_leg(destination, 30)}));
      send_tone(source);
      const auto stream = output.list_rtp(1);
      ASSERT_THAT(stream, SizeIs(20));
      EXPECT_EQ(stream[0].header.payload_type, sdp::find_codec(destination)->payload_type);
      EXPECT_EQ(stream[19].header.timestamp - stream[0].header.timestamp, 19U * 240);
      EXPECT_NEAR(measure_frequency(decode_packets(destination, stream)), 1000, 20);
    }
  }
}

TEST_F(AudioCallTest, TranslatesTheDtmfPayloadType) {
  start_call(make_call({make_leg("PCMU"), make_leg("PCMA", 20, 97)}));
  send_rtp(101, 1, Buffer{5, 10, 0, 160});
  EXPECT_EQ(output.list_rtp(1).at(0).header.payload_type, 97);
}

TEST_F(AudioCallTest, ReportsAudioThatItCannotTranscodeEverySecond) {
  start_call(make_call({make_leg("PCMU"), make_leg("opus")}));
  send_tone("PCMU");
  EXPECT_THAT(failure_reasons, SizeIs(1));
  send_tone("PCMU", 30);
  EXPECT_THAT(failure_reasons, SizeIs(2));
  EXPECT_THAT(failure_reasons, Each("the reference engine cannot transcode PCMU to opus"));
  EXPECT_THAT(output.packets, IsEmpty());
}

TEST_F(AudioCallTest, ReportsAPromptThatItCannotEncodeEverySecond) {
  proto::Call description = make_prompt_call("");
  *description.mutable_legs(0) = make_leg("G729");
  start_call(description);
  run_ticks(1500ms);
  EXPECT_THAT(failure_reasons, SizeIs(2));
  EXPECT_THAT(failure_reasons, Each("the reference engine cannot transcode L16 to G729"));
}

TEST_F(AudioCallTest, DropsComfortNoiseThatOnlyOneLegNegotiatedWithoutAFailure) {
  proto::Leg source = make_leg("PCMU");
  proto::Codec& comfort_noise = *source.add_other_codecs();
  comfort_noise.set_name("CN");
  comfort_noise.set_payload_type(13);
  comfort_noise.set_clock_rate(8000);
  start_call(make_call({source, make_leg("PCMA")}));
  send_rtp(13, 1, Buffer{60});
  EXPECT_THAT(output.packets, IsEmpty());
  EXPECT_THAT(failure_reasons, IsEmpty());
}

TEST_F(AudioCallTest, StrayPacketOfAnotherCodecIsNoFailureWhileAudioIsForwarded) {
  proto::Leg source = make_leg("PCMU");
  const proto::Codec& other_codec = *source.add_other_codecs() = make_leg("G729").codec();
  start_call(make_call({source, make_leg("PCMU")}));
  send_tone("PCMU");
  send_rtp(other_codec.payload_type(), 30, Buffer{1, 2});
  EXPECT_THAT(failure_reasons, IsEmpty());
}

TEST_F(AudioCallTest, ResumesAStereoPromptAtTheElapsedTimeAndEnds) {
  write_prompt(directory.get_path() / "menu.wav", 44100, 2);
  start_call(make_prompt_call("menu.wav"), 2 * kPromptPartDuration - 1s);
  EXPECT_NEAR(measure_prompt(1s), 1000, 5);
  EXPECT_NEAR(measure_prompt(2 * kPromptPartDuration), 1500, 5);
  EXPECT_THAT(output.list_rtp(0), SizeIs(kPromptPartDuration / 20ms));
}

TEST_F(AudioCallTest, LoopsAPromptAndSkipsAPause) {
  write_prompt(directory.get_path() / "menu.wav");
  start_call(make_prompt_call("menu.wav", true));
  now += 3 * kPromptPartDuration;
  EXPECT_NEAR(measure_prompt(1s), 500, 5);
  EXPECT_THAT(output.list_rtp(0), SizeIs(50));
}

TEST_F(AudioCallTest, PlaysAToneIfNoPromptIsNamed) {
  start_call(make_prompt_call(""), 1min);
  EXPECT_NEAR(measure_prompt(1s), 440, 5);
}

TEST_F(AudioCallTest, RefusesPromptsOutsideTheDirectoryOrWithoutAudio) {
  const std::filesystem::path outside = directory.get_path() / "outside.wav";
  write_prompt(outside);
  create_directory(directory.get_path() / "prompts");
  directory.write_file("prompts/text.wav", "text");
  for (const char* name : {"../outside.wav", outside.c_str(), "..", "missing.wav", "text.wav"}) {
    EXPECT_FALSE(audio::load_prompt(directory.get_path() / "prompts", name)) << name;
  }
}

TEST_F(AudioCallTest, RecordsWithPausesAndContinuesInANewFile) {
  proto::Call description = make_call({make_leg("PCMA")});
  description.set_id("../a b");
  description.mutable_service()->set_record(true);
  start_call(description);
  send_tone("PCMA");
  now += 1s;
  send_tone("PCMA", 30);
  start_call(description, 2500ms, 2);
  send_tone("PCMA");
  wait_for_disk();

  const auto read_part = [&](const char* suffix) {
    return audio::load_prompt(directory.get_path(), fmt::format("%2E%2E%2Fa%20b.leg0.{}.wav", suffix)).value();
  };
  EXPECT_EQ(std::ssize(read_part("000000000ms.0000000000000001")), audio::count_samples(2200ms));
  EXPECT_NEAR(measure_frequency(read_part("000002500ms.0000000000000002")), 1000, 5);
}

TEST_F(AudioCallTest, ReportsSentAndLostPacketsInRtcp) {
  start_call(make_call());
  send_tone("PCMU");
  send_tone("PCMU", 34);
  run_ticks(2s);
  ASSERT_THAT(output.packets, SizeIs(1));
  auto iterator = packet::parse_rtcp(output.packets[0].second).value().begin();
  const packet::RtcpPacket report = *iterator;
  ASSERT_EQ(report.type, packet::RtcpType::sender_report);
  ASSERT_EQ(report.count, 1);
  const auto get_word = [&](int index) { return packet::load_big_endian<std::uint32_t>(&report.body[4 * index]); };
  EXPECT_EQ(get_word(4), 60U);
  EXPECT_EQ(Ssrc{get_word(6)}, kRemoteSsrc);
  EXPECT_EQ(get_word(7), (256U * 4 / 64) << 24 | 4);
  EXPECT_EQ(get_word(8), 63U);
  EXPECT_EQ((*++iterator).type, packet::RtcpType::source_description);
}

}  // namespace
}  // namespace pomona::test
