#include <gmock/gmock.h>

#include "tests/ng/proxy.hpp"

namespace pomona::test {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

class Negotiation : public testing::Test, protected Proxy {};

const std::string kOffer = make_sdp(4000, "111 0 8 101\na=rtpmap:111 opus/48000/2\na=rtpmap:101 telephone-event/8000");

TEST_F(Negotiation, AnswerSelectsCodecsWithOneClockRate) {
  EXPECT_THAT(send_offer({"a"}, kOffer), HasSubstr("RTP/AVP 111 0 8 101\r"));
  const std::string answer =
      make_sdp(5000, "8 111 0 96\na=rtpmap:111 opus/48000/2\na=rtpmap:96 telephone-event/8000\na=ptime:30");
  EXPECT_THAT(send_answer({"a", "b"}, answer), HasSubstr("RTP/AVP 8 0 101\r"));
  EXPECT_EQ(get_leg(0).codec().name(), "PCMA");
  EXPECT_EQ(get_leg(0).other_codecs(0).name(), "PCMU");
  EXPECT_EQ(get_leg(0).dtmf_payload_type(), 101);
  EXPECT_EQ(get_leg(1).dtmf_payload_type(), 96);
  EXPECT_EQ(get_leg(1).ptime_ms(), 30);
}

TEST_F(Negotiation, PassesUnknownCodecThrough) {
  send_offer({"a"}, make_sdp(4000, "97\na=rtpmap:97 EVS/16000\na=fmtp:97 br=5.9-24.4"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "97\na=rtpmap:97 EVS/16000\na=fmtp:97 br=13.2")),
              HasSubstr("a=fmtp:97 br=13.2"));
  EXPECT_EQ(get_leg(0).codec().DebugString(), get_leg(1).codec().DebugString());
  EXPECT_EQ(get_leg(0).codec().clock_rate(), 16000);
}

TEST_F(Negotiation, CodecFlagsShapeTheOffer) {
  for (const auto& [flags, expected_text] : std::vector<std::pair<json::array, std::string>>{
           {{"codec-strip-opus/48000/2"}, "AVP 0 8 101\r"},
           {{"codec-strip-opus/16000"}, "AVP 111 0 8 101\r"},
           {{"codec-strip-all", "codec-except-PCMA", "codec-except-PCMU"}, "AVP 0 8\r"},
           {{"codec-offer-PCMA"}, "AVP 8 111 0 101\r"},
           {{"codec-transcode-G722", "codec-transcode-PCMU"}, "AVP 111 0 8 101 9\r"},
           {{"codec-transcode-AMR-WB"}, "AMR-WB/16000\r\na=rtpmap:97 telephone-event/16000\r"},
           {{"codec-mask-all"}, "leave no voice codec"},
           {{"codec-transcode-speex"}, "is not a known codec"}}) {
    EXPECT_THAT(send_offer({"a"}, kOffer, flags), HasSubstr(expected_text));
  }
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000, "0 96\na=rtpmap:96 iLBC/8000"), {"codec-transcode-AMR-WB"}),
              HasSubstr("a=rtpmap:97 AMR-WB/16000"));
}

TEST_F(Negotiation, TranscodesBetweenMaskedAndAddedCodec) {
  const json::value options = json::parse(R"({"codec": {"mask": ["all"], "strip": ["opus"], "transcode": ["G722"]}})");
  EXPECT_THAT(get_sdp(send_command("offer", {"a"}, kOffer, options.as_object())), HasSubstr("RTP/AVP 9\r"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "9")), HasSubstr("RTP/AVP 0\r"));
  EXPECT_EQ(get_leg(0).codec().name(), "PCMU");
  EXPECT_EQ(get_leg(1).codec().name(), "G722");
}

TEST_F(Negotiation, ReofferInTranscodedCallIncludesTheOtherSidesCodec) {
  send_offer({"a"}, make_sdp(4000, "0"), {"codec-mask-all", "codec-transcode-G722"});
  send_answer({"a", "b"}, make_sdp(5000, "9"));
  EXPECT_THAT(send_offer({"b", "a"}, make_sdp(5000, "9\na=sendonly")), HasSubstr("RTP/AVP 9 0\r"));
  EXPECT_THAT(send_answer({"b", "a"}, make_sdp(4000, "0\na=recvonly")), HasSubstr("RTP/AVP 9\r"));
  EXPECT_EQ(get_leg(0).codec().name(), "PCMU");
}

TEST_F(Negotiation, UsesUnofferedCodecOnlyIfNoOtherIsLeft) {
  send_offer({"a"}, make_sdp(4000, "8"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "0 8")), HasSubstr("RTP/AVP 8\r"));
  EXPECT_EQ(get_leg(1).codec().name(), "PCMA");
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "0")), HasSubstr("RTP/AVP 8\r"));
  EXPECT_EQ(get_leg(1).codec().name(), "PCMU");
}

TEST_F(Negotiation, NegotiatesRtcpMuxPerLeg) {
  struct Case {
    const char* flag;
    bool is_offered;
    bool is_answered;
    // The forwarded offer, the caller's leg and the callee's leg.
    std::array<bool, 3> expected;
  };
  for (const Case& entry :
       {Case{"", true, true, {true, true, true}}, Case{"", true, false, {true, false, false}},
        Case{"", false, true, {false, false, false}}, Case{"rtcp-mux-demux", true, false, {false, true, false}},
        Case{"rtcp-mux-accept", true, false, {true, true, false}},
        Case{"rtcp-mux-offer", false, true, {true, false, true}},
        Case{"rtcp-mux-reject", true, true, {false, false, false}}}) {
    const std::string offer =
        send_offer({"a"}, make_sdp(4000, entry.is_offered ? "0\na=rtcp:9\na=rtcp-mux" : "0\na=rtcp:9"), {entry.flag});
    const std::string answer = send_answer({"a", "b"}, make_sdp(5000, entry.is_answered ? "0\na=rtcp-mux" : "0"));
    EXPECT_THAT(entry.expected,
                testing::ElementsAre(offer.ends_with("a=rtcp-mux\r\n"), get_leg(0).rtcp_mux(), get_leg(1).rtcp_mux()))
        << entry.flag;
    EXPECT_EQ(answer.ends_with("a=rtcp-mux\r\n"), get_leg(0).rtcp_mux());
    EXPECT_EQ(get_leg(0).remote_rtcp().port(), get_leg(0).rtcp_mux() ? 0 : 9);
  }
}

TEST_F(Negotiation, AnswerWithoutRtpmapKeepsTheOffersDefinitions) {
  send_offer({"a"}, make_sdp(4000, "97 0 101\r\na=rtpmap:97 AMR/8000\r\na=rtpmap:101 telephone-event/8000"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "97 101\r\na=fmtp:101 0-11")),
              HasSubstr("a=rtpmap:97 AMR/8000\r\na=rtpmap:101 telephone-event/8000\r\na=fmtp:101 0-11\r\n"));
  EXPECT_EQ(get_leg(1).dtmf_payload_type(), 101U);
}

TEST_F(Negotiation, ReadsUnparsedScriptFlags) {
  const auto send_flags = [this](std::string_view flags) {
    return get_sdp(send_command("offer", {"a"}, make_sdp(4000), {{"rtpp-flags", flags}}));
  };
  EXPECT_THAT(send_flags("replace-origin RTP/SAVP"), HasSubstr("SRTP is not supported"));
  EXPECT_THAT(send_flags(" RTP/AVP  codec-mask-all codec-transcode=PCMA cost=3 via-branch=auto "),
              HasSubstr("RTP/AVP 8\r\n"));
  EXPECT_EQ(backend.get_call(call_id).cost(), 3U);
  EXPECT_THAT(send_flags("rtpp-flags=rtpp-flags=cost=2"), HasSubstr("cannot be nested"));
}

TEST_F(Negotiation, AppliesCallOptions) {
  const json::value options = json::parse(
      R"({"record call": "yes", "cost": "4", "flags": ["emergency", "unknown"],
          "replace": ["origin"], "ICE": "remove"})");
  EXPECT_THAT(get_sdp(send_command("offer", {"a"}, kOffer, options.as_object())), Not(HasSubstr("198.18.0.10")));
  send_answer({"a", "b"}, make_sdp(5000));
  const proto::Call call = backend.get_call(call_id);
  EXPECT_TRUE(call.service().record() && call.is_emergency());
  EXPECT_EQ(call.cost(), 4);
  EXPECT_EQ(send_command("stop recording").at("result"), "ok");
  EXPECT_FALSE(backend.get_call(call_id).service().record());
}

TEST_F(Negotiation, RefusesWhatTheRelayCannotCarry) {
  EXPECT_THAT(get_sdp(send_command("offer", {"a"}, kOffer, {{"transport protocol", "RTP/SAVP"}})),
              HasSubstr("SRTP is not supported"));
  EXPECT_THAT(get_sdp(send_command("offer", {"a"}, kOffer, {{"address family", "IP6"}})),
              HasSubstr("IPv6 is not supported"));
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000, "0", "224.2.0.1/127")), HasSubstr("not a unicast"));
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000, "0", "198.19.0.1")), HasSubstr("belongs to group 1"));
  EXPECT_THAT(send_offer({"a"}, make_sdp(0)), HasSubstr("port 0"));
  EXPECT_FALSE(backend.find_record(call_id));
}

}  // namespace
}  // namespace pomona::test
