// The open bugs of pomona-engine's sessions and prompts, which docs/known-issues.md lists.
#include <gtest/gtest-spi.h>

#include <fstream>

#include "codec/amr_payload.hpp"
#include "common/media_controls.hpp"
#include "tests/native/session_rig.hpp"

namespace pomona::test {
namespace {

using packet::RtpHeader;
using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

constexpr codec::AmrLayout kAmrLayout{.is_octet_aligned = true};

class SessionIssueTest : public SessionRig {
 protected:
  void send_pcmu(int packet_count, Duration ptime = 20ms) {
    for (int count = 0; count < packet_count; ++count, pause_sender(ptime))
      send_rtp(0, Buffer(audio::count_samples(ptime), 0xff));
  }

  Duration measure_output(const proto::Codec& format) {
    advance_time(100ms);
    return service::to_duration(std::ssize(decode_stream(format, list_rtp())), audio::kSampleRate);
  }

  // Starts an AMR call toward PCMU, and returns a frame of speech.
  codec::AmrFrame start_amr_call() {
    const proto::Codec format = make_format("AMR", 97, 8000, "octet-align=1;max-red=20");
    start_bridge(make_leg_with({format}), make_leg("PCMU"));
    return codec::parse_amr_payload(create_codec(format)->encode_samples(generate_sine(500, 160)), kAmrLayout).at(0);
  }

  // Returns the code of each digit that leg 1 hears: a receiver starts one when the timestamp or the code changes.
  std::vector<int> list_digits() const {
    std::vector<int> codes;
    std::optional<std::pair<std::uint32_t, int>> previous;
    for (const auto& [header, payload] : list_rtp()) {
      if (header.payload_type != kEventType) continue;
      const std::pair<std::uint32_t, int> key(header.timestamp, payload[0]);
      if (std::exchange(previous, key) != key) codes.push_back(key.second);
    }
    return codes;
  }

  static proto::LegControls& add_listener_controls(proto::Call& call) {
    call.mutable_controls()->add_legs();
    return *call.mutable_controls()->add_legs();
  }
};

TEST_F(SessionIssueTest, KnownIssueRedundantAmrFramesAreDecodedTwice) {
  const codec::AmrFrame frame = start_amr_call();
  // Each packet repeats the last frame of the previous one (RFC 4867, section 3.7.1).
  for (int count = 0; count < 49; ++count, pause_sender(20ms))
    send_rtp(97, codec::write_amr_payload({frame, frame}, kAmrLayout));
  const Duration duration = measure_output(make_format("PCMU"));
  ASSERT_GE(duration, 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(duration / 1ms, 1000), "duration");
}

// Continuous noise would be right, and so would a pause without packets.
TEST_F(SessionIssueTest, KnownIssueAmrSilenceDescriptorsBecomeBurstsOfNoise) {
  constexpr codec::AmrFrame kSilenceDescriptor{8 << 3 | 4};
  const codec::AmrFrame frame = start_amr_call();
  for (int count = 0; count < 10; ++count, pause_sender(20ms))
    send_rtp(97, codec::write_amr_payload({frame}, kAmrLayout));
  ASSERT_THAT(list_rtp(), SizeIs(10));
  for (int count = 0; count < 5; ++count, pause_sender(160ms))
    send_rtp(97, codec::write_amr_payload({kSilenceDescriptor}, kAmrLayout));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), Each(160)), "1280");
}

TEST_F(SessionIssueTest, KnownIssueCounterRestartCostsAConvertedStream200Ms) {
  start_bridge(make_leg("PCMU"), make_leg("PCMU", 40));
  send_pcmu(100);
  sequence_number -= 50;
  timestamp -= 8000;
  send_pcmu(50);
  const Duration duration = measure_output(make_format("PCMU"));
  ASSERT_GT(duration, 2500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(duration / 1ms, 2980), "duration");
}

TEST_F(SessionIssueTest, KnownIssueG711ConversionKeepsPacketsThatExceedTheReceiversPtime) {
  start_bridge(make_leg("PCMU"), make_leg("PCMA"));
  send_pcmu(10, 40ms);
  ASSERT_EQ(measure_output(make_format("PCMA")), 400ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), Each(160)), "320");
}

TEST_F(SessionIssueTest, KnownIssuePlayedDigitsDoubleADigitThatThePeerIsPressing) {
  start_bridge(make_leg("PCMU"), make_leg("PCMU"));
  proto::Call call = description.call;
  proto::LegControls& controls = add_listener_controls(call);
  for (const int code : {1, 2}) {
    proto::Digit& digit = *controls.add_digits();
    digit.set_id(code);
    digit.set_code(code);
    digit.set_duration_ms(100);
    digit.set_pause_ms(100);
    digit.set_start_time_ms(200 * code);
  }
  update_call(call);
  send_digit(7, 1s);
  const std::vector<int> digits = list_digits();
  for (const int code : {1, 2}) ASSERT_EQ(std::ranges::count(digits, code), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(std::ranges::count(digits, 7), 1), "digits");
}

// All packets of a digit have the timestamp of its start, so each one after the file's audio is a step back.
TEST_F(SessionIssueTest, KnownIssuePlaybackIsInterleavedWithADigitOfThePeer) {
  write_prompt(directory.get_path() / "music.wav");
  const auto music = prompts.get_prompt("music.wav", now);
  ASSERT_TRUE(wait_until([&] { return music->is_ready.load(); }, 0ms));
  music->file.value()->decode_all_blocks();
  proto::Call call = make_call({make_leg("PCMU"), make_leg("PCMU")});
  proto::Playback& playback = *add_listener_controls(call).mutable_playback();
  playback.set_id(1);
  playback.set_file("music.wav");
  playback.set_sample_count(music->file.value()->get_sample_count());
  playback.set_start_time_ms(0);
  start_call(call);
  advance_time(200ms);
  ASSERT_THAT(list_rtp(), SizeIs(10));
  output.packets.clear();
  send_digit(7, 100ms);
  ASSERT_THAT(list_digits(), ElementsAre(7));
  std::vector<std::uint8_t> payload_types = list_fields(list_rtp(), &RtpHeader::payload_type);
  while (payload_types.back() != kEventType) payload_types.pop_back();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(payload_types, Each(kEventType)), "payload_types");
}

class PromptIssueTest : public testing::Test {
 protected:
  // Returns a file with 1 s of noise, which needs the highest bit rate, and 4 s of silence.
  std::string encode_file(int format) {
    const std::filesystem::path path = directory.get_path() / "encoded";
    {
      SndfileHandle file(path.c_str(), SFM_WRITE, format, 1, 44100);
      int mode = SF_BITRATE_MODE_VARIABLE;
      file.command(SFC_SET_BITRATE_MODE, &mode, sizeof(mode));
      audio::Samples samples(5 * 44100);
      std::ranges::generate_n(samples.begin(), 44100, [value = 1U]() mutable {
        return static_cast<std::int16_t>((value = value * 1'103'515'245 + 12'345) >> 16);
      });
      file.write(samples.data(), std::ssize(samples));
    }
    std::ifstream stream(path, std::ios::binary);
    return {std::istreambuf_iterator<char>(stream), {}};
  }

  Result<audio::SharedFile> open_prompt(const std::string& content) {
    directory.write_file("prompt", content);
    return audio::PromptFile::open_file(directory.get_path(), "prompt");
  }

  TemporaryDirectory directory;
};

// An encoder that writes to a pipe omits that header.
TEST_F(PromptIssueTest, KnownIssueVbrMp3WithoutAXingHeaderIsCutShort) {
  std::string content = encode_file(SF_FORMAT_MPEG | SF_FORMAT_MPEG_LAYER_III);
  ASSERT_NEAR(open_prompt(content).value()->get_sample_count(), 40'000, 800);
  content.erase(0, content.find(content.substr(0, 2), content.find("Xing")));
  const Result<audio::SharedFile> file = open_prompt(content);
  ASSERT_TRUE(file) << file.error();
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR((*file)->get_sample_count(), 40'000, 800), "get_sample_count");
}

// An encoder that writes to a pipe leaves the sample count of STREAMINFO at 0.
TEST_F(PromptIssueTest, KnownIssueFlacWithoutALengthIsRefusedAsTooLong) {
  constexpr std::size_t kSampleCountOffset = 22;
  std::string content = encode_file(SF_FORMAT_FLAC | SF_FORMAT_PCM_16);
  ASSERT_TRUE(open_prompt(content));
  const Result<audio::SharedFile> file = open_prompt(content.replace(kSampleCountOffset, 4, 4, '\0'));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(file) << file.error(), "longer than 70 minutes");
}

TEST_F(PromptIssueTest, KnownIssueFileInASubdirectoryIsNotPreloaded) {
  create_directory(directory.get_path() / "music");
  for (const char* name : {"menu.wav", "music/hold.wav"}) write_prompt(directory.get_path() / name);
  audio::PromptCache cache(directory.get_path());
  const std::vector<audio::SharedFile> files = cache.load_largest_files(128 << 20, {});
  ASSERT_NE(cache.get_open_file("menu.wav"), nullptr);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(cache.get_open_file("music/hold.wav"), nullptr), "hold.wav");
}

}  // namespace
}  // namespace pomona::test
