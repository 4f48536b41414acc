#include <gmock/gmock.h>

#include "tests/ng/proxy.hpp"

namespace pomona::test {
namespace {

using testing::HasSubstr;

class Options : public testing::Test, protected Proxy {
 protected:
  // `members` are JSON.
  Dictionary send_options(std::string_view members, std::string_view formats = "0") {
    return send_command("offer", {"a"}, make_sdp(4000, formats),
                        boost::json::parse(fmt::format("{{{}}}", members)).as_object());
  }
};

TEST_F(Options, ReadsUnparsedScriptFlags) {
  const auto send_flags = [this](std::string_view flags) {
    return get_sdp(send_command("offer", {"a"}, make_sdp(4000), {{"rtpp-flags", flags}}));
  };
  EXPECT_THAT(send_flags("replace-origin RTP/SAVP"), HasSubstr("SRTP is not supported"));
  EXPECT_THAT(send_flags(" RTP/AVP  codec-mask-all codec-transcode=PCMA cost=3 via-branch=auto "),
              HasSubstr("RTP/AVP 8\r\n"));
  EXPECT_EQ(backend.get_call(call_id).cost(), 3U);
  EXPECT_THAT(send_flags("rtpp-flags=rtpp-flags=cost=2"), HasSubstr("cannot be nested"));
}

TEST_F(Options, ReadsEverySpellingOfACodecOption) {
  for (const char* members : {R"("flags": ["transcode-PCMA"])", R"("flags": ["codec-transcode=PCMA"])",
                              R"("transcode": "PCMA")", R"("codec": {"transcode": "PCMU,PCMA"})",
                              R"("rtpp-flags": "codec=[transcode=[ PCMU PCMA ]] flags=[trust-address] to-tag")"}) {
    const Dictionary reply = send_options(members);
    EXPECT_THAT(get_sdp(reply), HasSubstr("RTP/AVP 0 8\r")) << members;
    EXPECT_FALSE(reply.contains("warning")) << members;
  }
  for (const char* flag : {"transcode=AMR-WB/16000/1///octet-align--1;mode-set--0,1",
                           "transcode-AMR-WB/16000/1///octet-align=1;mode-set=0,1"}) {
    EXPECT_THAT(get_sdp(send_options(fmt::format(R"("rtpp-flags": "{}")", flag))),
                HasSubstr("a=fmtp:96 octet-align=1;mode-set=0,1\r"));
  }
}

TEST_F(Options, PtimeAppliesWhateverTheAnswerPrefers) {
  for (const char* members :
       {R"("ptime": 20)", R"("ptime": "20")", R"("flags": ["ptime=20"])", R"("rtpp-flags": "ptime=20")"}) {
    EXPECT_THAT(get_sdp(send_options(members, "0\na=ptime:30")),
                AllOf(HasSubstr("a=ptime:20"), Not(HasSubstr("a=ptime:30"))));
    EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "0\na=ptime:40")), HasSubstr("a=ptime:30"));
    EXPECT_EQ(get_leg(0).ptime_ms(), 30U);
    EXPECT_EQ(get_leg(1).ptime_ms(), 20U);
    EXPECT_TRUE(needs_repacketization(get_leg(0), get_leg(1)) && needs_repacketization(get_leg(1), get_leg(0)));
  }
  send_options(R"("ptime-reverse": 60)");
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000)), HasSubstr("a=ptime:60"));
  EXPECT_EQ(get_leg(0).ptime_ms(), 60U);
}

TEST_F(Options, EachSideGetsItsOwnProfile) {
  EXPECT_THAT(get_sdp(send_options(R"("transport protocol": "RTP/AVPF")")), HasSubstr("RTP/AVPF 0\r"));
  std::string answer = make_sdp(5000);
  EXPECT_THAT(send_answer({"a", "b"}, answer.replace(answer.find("AVP"), 3, "AVPF")), HasSubstr("RTP/AVP 0\r"));
}

TEST_F(Options, ShapeTheAnswer) {
  send_offer({"a"}, make_sdp(4000, "9 8 0 13"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "8 0 13"), {"single codec"}), HasSubstr("RTP/AVP 8 13\r"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "8 0"), {"codec-strip-PCMA"}), HasSubstr("RTP/AVP 0\r"));
  for (const char* flag : {"codec-accept-G722", "always transcode"}) {
    send_offer({"a"}, make_sdp(4000, "9 8"), {flag});
    EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "8")), HasSubstr("RTP/AVP 9\r"));
  }
}

TEST_F(Options, WarningNamesEachOptionThatIsNotHonored) {
  for (const char* flag : {"asymmetric", "SIP-source-address", "media-handover", "codec-set-opus/48000/2/32000",
                           "transcode-opus/48000/2/32000", "detect DTMF", "sdp-attr-remove-audio-ptime", "OSRTP-offer",
                           "replace-username", "a-flag-of-a-future-release"}) {
    const Dictionary reply = send_options(fmt::format(R"("flags": ["{}"])", flag));
    EXPECT_TRUE(reply.contains("sdp"));
    EXPECT_EQ(reply.at("warning").as_string(),
              fmt::format("options that are not honored: {:?}", std::string_view(flag)));
  }
  EXPECT_THAT(
      send_options(R"("TOS": 184, "direction": ["pub"], "media echo": "both")").at("warning").as_string().c_str(),
      HasSubstr(R"("tos-184", "direction-pub", "media-echo-both")"));
  EXPECT_TRUE(send_command("delete", {"a"}, "", {{"delete delay", 5}}).contains("warning"));
  EXPECT_EQ(front_end->get_counters().ignored_option_count, 12U);
}

TEST_F(Options, NoWarningForWhatTheRelayAlwaysDoes) {
  EXPECT_FALSE(send_options(R"("flags": ["trust address", "strict source", "SDES-off"], "ICE": "remove", "DTLS": "off",
      "replace": ["origin", "session-connection"], "received-from": ["IP4", "198.18.0.10"], "supports": ["load limit"],
      "transport-protocol": "RTP/AVP", "address family": "IP4", "metadata": "a:b", "delete-delay": 0, "sip-code": 200)")
                   .contains("warning"));
}

TEST_F(Options, RefusesInvalidValuesAndExcessiveInput) {
  for (const auto& [members, expected_text] : std::vector<std::pair<std::string, std::string>>{
           {R"("ptime": 1000)", "is not an integer from 5 to 120"},
           {R"("flags": ["cost=-1"])", "is not an integer from 1 to"},
           {R"("transcode": "opus/48000/2///a\r\nm=video")", "is not printable ASCII"},
           {R"("flags": ["WebRTC"])", "SRTP is not supported"},
           {fmt::format(R"("flags": "{:,<300}")", ""), "more than 256 options"},
           {fmt::format(R"("rtpp-flags": "{:[<300}")", ""), "over 16 levels"}}) {
    EXPECT_THAT(get_sdp(send_options(members)), HasSubstr(expected_text));
  }
}

}  // namespace
}  // namespace pomona::test
