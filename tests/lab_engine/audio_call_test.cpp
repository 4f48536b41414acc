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
  std::vector<engine::SessionResult> results;
  std::vector<std::string> failure_reasons;

  void report_result(engine::SessionResult result) override {
    if (result.error) failure_reasons.push_back(*result.error);
    results.push_back(std::move(result));
  }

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
  lab::AudioResources resources{disk_thread, prompts, directory.get_path()};
  std::optional<lab::AudioCall> call;
  CapturedOutput output;
};

TEST_F(AudioCallTest, EchoesUnderItsOwnSourceAndShowsLossAndReordering) {
  start_call(make_call({make_leg("opus")}));
  for (const int sequence_number : {1, 1, 4, 3}) send_rtp(111, sequence_number, Buffer{1, 2, 3});
  send_rtp(111, 5, Buffer{1}, Ssrc{78});
  const auto stream = output.list_rtp(0);
  ASSERT_THAT(stream, SizeIs(5));
  EXPECT_THAT(stream[0].payload, testing::ElementsAre(1, 2, 3));
  EXPECT_NE(stream[0].header.ssrc, kRemoteSsrc);
  for (const auto& [index, step] : {std::pair(1, 0U), {2, 3}, {3, 2}}) {
    EXPECT_EQ(static_cast<std::uint16_t>(stream[index].header.sequence_number - stream[0].header.sequence_number),
              step);
    EXPECT_EQ(stream[index].header.timestamp - stream[0].header.timestamp, 160 * step);
  }
  EXPECT_NE(stream[4].header.ssrc, stream[0].header.ssrc);
}

TEST_F(AudioCallTest, KeepsTwoAlternatingSourcesApart) {
  start_call(make_call({make_leg("opus")}));
  for (const int index : {0, 1}) {
    send_rtp(111, 10 + index, Buffer{1});
    send_rtp(101, 500 + index, Buffer{5, 10, 0, 160}, Ssrc{78});
  }
  const auto stream = output.list_rtp(0);
  ASSERT_THAT(stream, SizeIs(4));
  for (const int index : {0, 1}) {
    EXPECT_EQ(stream[index + 2].header.ssrc, stream[index].header.ssrc);
    EXPECT_EQ(stream[index + 2].header.sequence_number, stream[index].header.sequence_number + 1);
  }
}

TEST_F(AudioCallTest, ReadsAndWritesEachDirectionWithItsOwnPayloadTypes) {
  proto::Leg leg = make_leg("opus", 20, 96);
  *leg.add_sent_codecs() = leg.codec();
  leg.mutable_sent_codecs(0)->set_payload_type(96);
  proto::Codec& events = *leg.add_sent_codecs();
  events.set_name(std::string(kTelephoneEventName));
  events.set_payload_type(101);
  events.set_clock_rate(8000);
  start_call(make_call({leg}));
  send_rtp(96, 1, Buffer{1, 2, 3, 4});
  send_rtp(101, 2, Buffer{5, 10, 0, 40});
  const auto stream = output.list_rtp(0);
  EXPECT_EQ(stream.at(0).header.payload_type, 111);
  EXPECT_EQ(stream.at(1).header.payload_type, 96);
  EXPECT_THAT(stream.at(1).payload, testing::ElementsAre(5, 10, 0, 240));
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

TEST_F(AudioCallTest, AcceptsACallOnce) {
  start_call(make_call({make_leg("opus"), make_leg("opus")}));
  run_ticks(1500ms);
  ASSERT_THAT(output.results, SizeIs(1));
  EXPECT_EQ(output.results[0].error, std::nullopt);
}

TEST_F(AudioCallTest, RefusesCodecsThatItCannotTranscodeBeforeAnyPacketAndEverySecond) {
  start_call(make_call({make_leg("PCMU"), make_leg("opus")}));
  send_tone("PCMU");
  EXPECT_THAT(output.packets, IsEmpty());
  start_call(make_call({make_leg("PCMU"), make_leg("opus")}));
  run_ticks(600ms);
  EXPECT_THAT(output.failure_reasons, SizeIs(1));
  run_ticks(600ms);
  EXPECT_THAT(output.failure_reasons, SizeIs(2));
  EXPECT_THAT(output.failure_reasons, Each("the reference engine cannot transcode PCMU to opus"));
}

TEST_F(AudioCallTest, RefusesToRecordACodecThatItCannotDecode) {
  proto::Call description = make_call({make_leg("opus")});
  description.mutable_service()->set_record(true);
  start_call(description);
  run_ticks(1ms);
  EXPECT_THAT(output.failure_reasons, testing::ElementsAre("service.record: the reference engine cannot decode opus"));
  EXPECT_TRUE(is_empty(directory.get_path()));
}

TEST_F(AudioCallTest, RefusesToRecordUntilTheDiskHasSpace) {
  // The proc file system reports no free space.
  resources.recording_directory = "/proc";
  proto::Call description = make_call();
  description.mutable_service()->set_record(true);
  start_call(description);
  run_ticks(1ms);
  EXPECT_THAT(output.failure_reasons, testing::ElementsAre(testing::HasSubstr("the recording disk is full")));
  EXPECT_THAT(output.results.back().recording_paths, IsEmpty());

  resources.recording_directory = directory.get_path();
  run_ticks(1100ms);
  send_tone("PCMU");
  wait_for_disk();
  run_ticks(1ms);
  EXPECT_EQ(output.results.back().error, std::nullopt);
  ASSERT_THAT(output.results.back().recording_paths, SizeIs(1));
  EXPECT_THAT(read_audio_file(output.results.back().recording_paths[0]), SizeIs(testing::Ge(4800)));
}

TEST_F(AudioCallTest, RefusesAPromptThatCannotBeLoaded) {
  start_call(make_prompt_call("absent.wav"));
  run_ticks(1ms);
  EXPECT_THAT(output.failure_reasons, testing::ElementsAre(testing::HasSubstr("cannot load \"absent.wav\"")));
}

TEST_F(AudioCallTest, ReportsAPromptThatItCannotEncodeEverySecond) {
  proto::Call description = make_prompt_call("");
  *description.mutable_legs(0) = make_leg("G729");
  start_call(description);
  run_ticks(1500ms);
  EXPECT_THAT(output.failure_reasons, SizeIs(2));
  EXPECT_THAT(output.failure_reasons, Each("the reference engine cannot transcode L16 to G729"));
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
  run_ticks(1ms);
  EXPECT_THAT(output.failure_reasons, IsEmpty());
}

TEST_F(AudioCallTest, StrayPacketOfAnotherCodecIsNoFailureWhileAudioIsForwarded) {
  proto::Leg source = make_leg("PCMU");
  const proto::Codec& other_codec = *source.add_other_codecs() = make_leg("G729").codec();
  start_call(make_call({source, make_leg("PCMU")}));
  send_tone("PCMU");
  send_rtp(other_codec.payload_type(), 30, Buffer{1, 2});
  run_ticks(1s);
  EXPECT_THAT(output.failure_reasons, IsEmpty());
  send_rtp(other_codec.payload_type(), 31, Buffer{1, 2});
  run_ticks(1ms);
  EXPECT_THAT(output.failure_reasons, testing::ElementsAre("the reference engine cannot transcode G729 to PCMU"));
}

TEST_F(AudioCallTest, ResumesAStereoPromptAtTheElapsedTimeAndEnds) {
  write_prompt(directory.get_path() / "menu.wav", 44100, 2);
  start_call(make_prompt_call("menu.wav"), 2 * kPromptPartDuration - 1s);
  prompts.get_prompt("menu.wav", now)->file.value()->decode_all_blocks();
  EXPECT_NEAR(measure_prompt(1s), 1000, 5);
  EXPECT_NEAR(measure_prompt(2 * kPromptPartDuration), 1500, 5);
  EXPECT_THAT(output.list_rtp(0), SizeIs(kPromptPartDuration / 20ms));
}

TEST_F(AudioCallTest, LoopsAPromptAndSkipsAPause) {
  write_prompt(directory.get_path() / "menu.wav");
  start_call(make_prompt_call("menu.wav", true));
  prompts.get_prompt("menu.wav", now)->file.value()->decode_all_blocks();
  // A pause before the first frame would only delay the start.
  EXPECT_NEAR(measure_prompt(1s), 500, 5);
  const std::uint32_t first_timestamp = output.list_rtp(0).at(0).header.timestamp;

  // The pause ends 1 s before the end of the file.
  now += 3 * kPromptPartDuration - 2s;
  for (const auto& [frequency, elapsed] :
       {std::pair(1500, 3 * kPromptPartDuration - 1s), {500, 3 * kPromptPartDuration}}) {
    EXPECT_NEAR(measure_prompt(1s), frequency, 5);
    ASSERT_THAT(output.list_rtp(0), SizeIs(50));
    EXPECT_EQ(output.list_rtp(0)[0].header.timestamp - first_timestamp, audio::count_samples(elapsed));
  }
}

TEST_F(AudioCallTest, PlaysAToneIfNoPromptIsNamed) {
  start_call(make_prompt_call(""), 1min);
  EXPECT_NEAR(measure_prompt(1s), 440, 5);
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
    return read_audio_file(directory.get_path() / fmt::format("%2E%2E%2Fa%20b.leg0.{}.wav", suffix));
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
