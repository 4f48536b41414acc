#include "packet/rtcp.hpp"
#include "tests/native/session_rig.hpp"

namespace pomona::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

class PromptTest : public SessionRig {
 protected:
  void start_prompt(bool is_looping, Duration elapsed) {
    start_call(make_prompt_call("menu.wav", is_looping), elapsed);
    const auto prompt = prompts.get_prompt("menu.wav", now);
    ASSERT_TRUE(wait_until([&] { return prompt->is_ready.load(); }, 0ms));
    prompt->file.value()->decode_all_blocks();
  }

  double measure_prompt(Duration duration, const proto::Codec& format = make_format("PCMU"),
                        std::uint8_t leg_index = 0) {
    output.packets.clear();
    advance_time(duration);
    return measure_frequency(decode_stream(format, list_rtp(leg_index)));
  }
};

TEST_F(PromptTest, RefusesAPromptThatCannotBeLoadedOrEncoded) {
  start_call(make_prompt_call("absent.wav"));
  ASSERT_TRUE(wait_until([&] { return !output.results.empty(); }));
  EXPECT_THAT(output.errors, testing::ElementsAre(HasSubstr("cannot load \"absent.wav\"")));

  proto::Call call = make_prompt_call("");
  *call.mutable_legs(0) = make_leg_with({make_format("iLBC", 97)});
  start_call(call);
  advance_time(1500ms);
  EXPECT_THAT(output.errors, testing::AllOf(SizeIs(2), testing::Each(HasSubstr("cannot transcode L16 to iLBC"))));
}

TEST_F(PromptTest, ResumesAStereoPromptAtTheElapsedTimeAndEnds) {
  write_prompt(directory.get_path() / "menu.wav", 44100, 2);
  start_prompt(false, 2 * kPromptPartDuration - 1s);
  EXPECT_NEAR(measure_prompt(1s), 1000, 5);
  EXPECT_NEAR(measure_prompt(2 * kPromptPartDuration), 1500, 5);
  EXPECT_THAT(list_rtp(0), SizeIs(kPromptPartDuration / 20ms));
}

TEST_F(PromptTest, LoopsAPromptAndSkipsAPause) {
  write_prompt(directory.get_path() / "menu.wav");
  start_prompt(true, 0s);
  // A pause before the first frame would only delay the start.
  EXPECT_NEAR(measure_prompt(1s), 500, 5);
  // The pause ends 1 s before the end of the file.
  now += 3 * kPromptPartDuration - 2s;
  for (const auto& [frequency, elapsed] :
       {std::pair(1500, 3 * kPromptPartDuration - 1s), {500, 3 * kPromptPartDuration}}) {
    EXPECT_NEAR(measure_prompt(1s), frequency, 5);
    ASSERT_THAT(list_rtp(0), SizeIs(50));
    EXPECT_EQ(list_rtp(0)[0].header.timestamp, audio::count_samples(elapsed));
  }
}

TEST_F(PromptTest, PlaysAToneToASecondLegInEachCodec) {
  for (const std::string& name : list_codec_names()) {
    proto::Call call = make_prompt_call("");
    *call.add_legs() = make_leg_with({make_format(name)}, 40);
    start_call(call, 1min);
    EXPECT_NEAR(measure_prompt(2s, make_format(name), 1), 440, 15) << name;
    EXPECT_THAT(list_steps(list_rtp(), &packet::RtpHeader::timestamp),
                testing::AllOf(SizeIs(49), testing::Each(make_format(name).clock_rate() / 25)));
    EXPECT_THAT(list_rtp(0), SizeIs(100));
  }
}

TEST_F(PromptTest, SendsSenderReports) {
  start_call(make_prompt_call(""));
  advance_time(2501ms);
  const packet::RtpHeader last_header = list_rtp(0).back().header;
  auto iterator = packet::parse_rtcp(output.packets.back().second).value().begin();
  const packet::RtcpPacket report = *iterator;
  ASSERT_EQ(report.type, packet::RtcpType::sender_report);
  EXPECT_EQ(packet::load_big_endian<Ssrc>(report.body.data()), last_header.ssrc);
  EXPECT_EQ(packet::load_big_endian<std::uint32_t>(&report.body[12]), last_header.timestamp);
  EXPECT_EQ(packet::load_big_endian<std::uint32_t>(&report.body[16]), list_rtp(0).size());
  EXPECT_EQ((*++iterator).type, packet::RtcpType::source_description);
}

}  // namespace
}  // namespace pomona::test
