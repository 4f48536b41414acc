#include "common/media_controls.hpp"
#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

namespace json = boost::json;
using testing::SizeIs;

constexpr std::string_view kFormats = "0 101\r\na=rtpmap:101 telephone-event/8000";
constexpr int kTypeCount = 128;

class MediaCommand : public Dialog {
 protected:
  MediaCommand() {
    send_command("offer", {"a"}, make_sdp(4000, kFormats), {{"label", "caller"}});
    send_command("answer", {"a", "b"}, make_sdp(5000, kFormats, "198.18.0.11"), {{"label", "callee"}});
  }

  // Returns "ok", or the reason for the error.
  std::string run_command(std::string_view name, const Dictionary& keys = {}) {
    last_reply = send_command(name, {}, "", keys);
    return std::string(last_reply.at(last_reply.contains("error-reason") ? "error-reason" : "result").as_string());
  }

  proto::LegControls get_controls(int index) { return get_leg_controls(backend.get_call(call_id), index); }

  std::vector<int> list_listeners() {
    std::vector<int> indexes;
    for (const int index : {0, 1}) {
      if (get_controls(index).has_playback()) indexes.push_back(index);
    }
    return indexes;
  }

  void report_ready(int index, std::uint32_t sample_count) {
    proto::PlaybackReport report;
    report.add_ready_items()->set_id(get_controls(index).playback().id());
    report.mutable_ready_items(0)->set_sample_count(sample_count);
    backend.report_playback(call_id, report);
  }

  std::vector<int> list_types(int index) { return backend.list_unblocked_types(call_id, index); }

  Dictionary last_reply;
};

TEST_F(MediaCommand, SelectsPartiesAsRtpengineDoes) {
  const std::vector<std::pair<Dictionary, std::vector<int>>> cases = {
      {{{"from-tag", "b"}, {"to-tag", "a"}}, {1}},
      {{{"from-tag", "b"}, {"address", "198.18.0.10"}}, {0}},
      {{{"address", "198.18.0.10"}, {"label", "callee"}}, {1}},
      {{{"label", "callee"}, {"flags", json::array{"all"}}}, {0, 1}},
      {{{"all", "all"}}, {0, 1}},
      {{{"from-tag", "a"}, {"rtpp-flags", "from-tag=b block-egress"}}, {1}}};
  for (auto [keys, expected_listeners] : cases) {
    const Dictionary selection = keys;
    keys["file"] = "a.wav";
    ASSERT_EQ(run_command("play media", keys), "ok");
    EXPECT_FALSE(last_reply.contains("warning")) << last_reply;
    EXPECT_EQ(list_listeners(), expected_listeners) << keys;
    ASSERT_EQ(run_command("stop media", selection), "ok");
    EXPECT_FALSE(backend.get_call(call_id).has_controls());
  }
}

TEST_F(MediaCommand, ErrorsNameTheirCauseAndChangeNothing) {
  const std::vector<std::tuple<const char*, Dictionary, const char*>> cases = {
      {"stop media", {}, "No participant party specified"},
      {"block DTMF", {{"from-tag", "x"}}, "From-tag given, but no such tag exists"},
      {"block DTMF", {{"label", "x"}}, "No monologue matching the given label"},
      {"block media", {{"address", "198.18.0.12"}}, "Failed to match address to any tag"},
      {"block media", {{"address", "::1"}}, "address: \"::1\""},
      {"block DTMF", {{"trigger", "##"}}, "trigger: "},
      {"play media", {{"from-tag", "a"}}, "file: required"},
      {"play media", {{"from-tag", "a"}, {"blob", "RIFF"}}, "blob: "},
      {"play media", {{"from-tag", "a"}, {"file", "/prompts/../etc/a.wav"}}, "may not contain \"..\""},
      {"play media", {{"from-tag", "a"}, {"file", "\xff.wav"}}, "UTF-8"},
      {"play media", {{"from-tag", "a"}, {"file", "a\n"}}, "control characters"},
      {"play media", {{"from-tag", "a"}, {"file", "a"}, {"repeat-times", -1}}, "repeat-times: \"-1\""},
      {"play DTMF", {{"from-tag", "a"}}, "code: required"},
      {"play DTMF", {{"from-tag", "a"}, {"code", 16}}, "code: \"16\""},
      {"play DTMF", {{"from-tag", "a"}, {"code", 1}, {"volume", 64}}, "volume: \"64\""}};
  for (const auto& [name, keys, reason] : cases) EXPECT_THAT(run_command(name, keys), HasSubstr(reason));
  EXPECT_FALSE(backend.get_call(call_id).has_controls());
  call_id = "unknown";
  EXPECT_EQ(run_command("block DTMF"), ng::kUnknownCallReason);
}

TEST_F(MediaCommand, RepliesHaveTheDurationAndTheLastPosition) {
  backend.hold_responses();
  send_datagram(
      encode_command("play media", {"a"}, "", {{"file", "é.wav"}, {"repeat-times", "5"}, {"start-pos", 800}}));
  auto read = backend.take_responses();
  backend.hold_responses();
  read.at(0).first(read[0].second);
  report_ready(0, 16000);
  backend.release_responses();
  EXPECT_EQ(decode_reply(replies.at(0).payload), (Dictionary{{"duration", 2000}, {"result", "ok"}}));
  EXPECT_EQ(get_controls(0).playback().repeat_count(), 5U);

  backend.advance_time(2520ms);
  run_command("stop media", {{"from-tag", "a"}});
  EXPECT_EQ(last_reply.at("last-frame-pos"), 4800);
  EXPECT_EQ(run_command("stop media", {{"from-tag", "a"}}), "ok");
  EXPECT_EQ(last_reply.at("warning"), "Not currently playing media");
}

TEST_F(MediaCommand, DigitsQueueTowardThePeerWithRtpenginesDefaultsAndLimits) {
  run_command("play DTMF", {{"from-tag", "a"}, {"code", "#"}});
  run_command("play DTMF", {{"from-tag", "a"}, {"digit", 12}, {"duration", 40}, {"pause", 9000}, {"volume", -20}});
  std::vector<std::array<std::uint32_t, 4>> digits;
  for (const proto::LegControls controls = get_controls(1); const proto::Digit& digit : controls.digits())
    digits.push_back({digit.code(), digit.duration_ms(), digit.pause_ms(), digit.volume()});
  EXPECT_THAT(digits, ElementsAre(ElementsAre(11, 250, 100, 8), ElementsAre(12, 100, 5000, 20)));
  for (int count = 2; count < 32; ++count) ASSERT_EQ(run_command("play DTMF", {{"from-tag", "a"}, {"code", 1}}), "ok");
  EXPECT_THAT(run_command("play DTMF", {{"from-tag", "a"}, {"code", 1}}), HasSubstr("the limit is 32"));
}

TEST_F(MediaCommand, RetransmissionsChangeNothingOnAnyRelay) {
  const std::vector<std::string> datagrams = {encode_command("play DTMF", {"a"}, "", {{"code", 1}}),
                                              encode_command("stop media", {"a"}),
                                              encode_command("play media", {"a"}, "", {{"file", "a.wav"}}),
                                              encode_command("unblock DTMF", {}), encode_command("block DTMF", {})};
  for (const std::string& datagram : datagrams) send_datagram(datagram);
  report_ready(0, 8000);
  const std::string controls = backend.get_call(call_id).controls().DebugString();
  restart_front_end();
  for (const std::string& datagram : datagrams) {
    EXPECT_EQ(decode_reply(send_datagram(datagram)).at("result"), "ok");
    EXPECT_EQ(backend.get_call(call_id).controls().DebugString(), controls);
  }
}

TEST_F(MediaCommand, BlockOfTheCallIsSeparateFromThatOfAParty) {
  run_command("block DTMF", {{"from-tag", "a"}});
  EXPECT_THAT(list_types(0), ElementsAre(0));
  EXPECT_THAT(list_types(1), SizeIs(kTypeCount));
  run_command("block media", {{"from-tag", "a"}, {"rtpp-flags", ""}});
  EXPECT_THAT(list_types(0), IsEmpty());
  EXPECT_THAT(list_types(1), ElementsAre(101));
  run_command("unblock media", {{"from-tag", "b"}, {"rtpp-flags", "directional"}});
  EXPECT_EQ(last_reply.at("warning"), "the whole call is still blocked");
  EXPECT_THAT(list_types(1), ElementsAre(101));
  run_command("unblock media");
  run_command("unblock DTMF");
  EXPECT_THAT(list_types(0), ElementsAre(0));
  run_command("unblock DTMF", {{"flags", json::array{"all"}}});
  EXPECT_FALSE(backend.get_call(call_id).has_controls());
  run_command("block DTMF", {{"DTMF-security", "tone"}});
  EXPECT_THAT(std::string(last_reply.at("warning").as_string()), HasSubstr("tone"));
  EXPECT_THAT(list_types(1), ElementsAre(0));
}

TEST_F(MediaCommand, ControlsOutlastAReinviteAndBlockItsNewEventType) {
  run_command("start recording");
  run_command("stop recording", {{"pause", "yes"}});
  run_command("block DTMF");
  run_command("play media", {{"from-tag", "b"}, {"file", "a.wav"}});
  const std::string controls = backend.get_call(call_id).controls().DebugString();
  constexpr std::string_view kNewFormats = "8 96\r\na=rtpmap:96 telephone-event/8000";
  send_offer({"b", "a"}, make_sdp(5002, kNewFormats), {"record-call"});
  send_answer({"b", "a"}, make_sdp(4002, kNewFormats), {"record-call"});
  EXPECT_EQ(backend.get_call(call_id).controls().DebugString(), controls);
  EXPECT_FALSE(backend.get_call(call_id).service().record());
  EXPECT_THAT(list_types(0), ElementsAre(8));
}

TEST_F(MediaCommand, PlaysBeforeAnyAnswerAndAcrossIt) {
  call_id = "early";
  send_offer({"a"}, make_sdp(6000));
  ASSERT_EQ(run_command("play media", {{"from-tag", "a"}, {"file", "ringback.wav"}}), "ok");
  send_answer({"a", "b"}, make_sdp(7000));
  EXPECT_THAT(list_listeners(), ElementsAre(0));
}

TEST_F(MediaCommand, OnlyStartOrStopEndsAPause) {
  const auto get_state = [&] {
    const proto::Call call = backend.get_call(call_id);
    return std::pair(call.service().record(), call.controls().pauses_recording());
  };
  for (const auto& [name, is_recording, is_paused] : {std::tuple("pause recording", false, false),
                                                      {"start recording", true, false},
                                                      {"pause recording", false, true},
                                                      {"start recording", true, false},
                                                      {"pause recording", false, true},
                                                      {"stop recording", false, false}}) {
    EXPECT_EQ(run_command(name), "ok");
    EXPECT_EQ(get_state(), std::pair(is_recording, is_paused)) << name;
  }
  run_command("pause recording");
  EXPECT_EQ(last_reply.at("warning"), "the call is not being recorded");
}

TEST_F(MediaCommand, AgentsCannotPlayButTheirCallsCanBlock) {
  backend.remove_engine_capabilities();
  EXPECT_THAT(run_command("play media", {{"from-tag", "a"}, {"file", "a.wav"}}), HasSubstr("requires pomona-engine"));
  EXPECT_THAT(run_command("play DTMF", {{"from-tag", "a"}, {"code", 1}}), HasSubstr("requires pomona-engine"));
  EXPECT_EQ(run_command("block DTMF"), "ok");
}

TEST_F(MediaCommand, FeatureLevelZeroRefusesEachCommand) {
  backend.set_feature_level(FeatureLevel::release_0_2);
  run_command("start recording");
  for (const char* name : {"play media", "play DTMF", "block DTMF", "block media", "pause recording"}) {
    EXPECT_THAT(run_command(name, {{"from-tag", "a"}, {"file", "a.wav"}, {"code", 1}}), HasSubstr("feature level 1"));
  }
}

}  // namespace
}  // namespace pomona::test
