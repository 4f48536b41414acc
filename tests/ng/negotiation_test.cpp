#include <gmock/gmock.h>

#include "tests/ng/proxy.hpp"

namespace pomona::test {
namespace {

namespace json = boost::json;
using testing::HasSubstr;
using enum LegDirection;

class Negotiation : public testing::Test, protected Proxy {
 protected:
  // Returns "PAYLOAD_TYPE=NAME/KILOHERTZ[/FMTP]" for each format, with "event" for telephone-event.
  std::string describe_formats(int leg_index, LegDirection direction) {
    const proto::Leg leg = get_leg(leg_index);
    std::vector<std::string> entries;
    for (const PayloadFormat& format : PayloadFormats(leg, direction)) {
      entries.push_back(fmt::format("{}={}/{}{}{}", format.payload_type,
                                    is_telephone_event(format) ? "event" : format.name, format.clock_rate / 1000,
                                    format.format_parameters.empty() ? "" : "/", format.format_parameters));
    }
    return fmt::to_string(fmt::join(entries, " "));
  }
};

const std::string kOffer = make_sdp(4000, "111 0 8 101\na=rtpmap:111 opus/48000/2\na=rtpmap:101 telephone-event/8000");

TEST_F(Negotiation, AnswerKeepsEveryCommonCodec) {
  EXPECT_THAT(send_offer({"a"}, kOffer), HasSubstr("RTP/AVP 111 0 8 101\r"));
  const std::string answer =
      make_sdp(5000, "8 111 0 96\na=rtpmap:111 opus/48000/2\na=rtpmap:96 telephone-event/8000\na=ptime:30");
  EXPECT_THAT(send_answer({"a", "b"}, answer), HasSubstr("RTP/AVP 8 111 0 101\r"));
  EXPECT_EQ(get_leg(0).codec().name(), "PCMA");
  EXPECT_EQ(describe_formats(0, to_sbc), "8=PCMA/8 111=opus/48 0=PCMU/8 101=event/8");
  EXPECT_EQ(get_leg(0).dtmf_payload_type(), 101);
  EXPECT_EQ(get_leg(1).dtmf_payload_type(), 96);
  EXPECT_EQ(get_leg(1).ptime_ms(), 30);
  EXPECT_FALSE(needs_repacketization(get_leg(0), get_leg(1)) || needs_repacketization(get_leg(1), get_leg(0)));
}

TEST_F(Negotiation, CommonSignalingFormatDoesNotPreventTranscoding) {
  for (const std::string_view name : {"X-NSE", "cisco-rtp", "t38", "tone"}) {
    call_id = name;
    send_offer({"a"}, make_sdp(4000, fmt::format("0 100\na=rtpmap:100 {}/8000", name)), {"codec-transcode-PCMA"});
    EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, fmt::format("8 100\na=rtpmap:100 {}/8000", name))),
                HasSubstr("RTP/AVP 0\r"));
    EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, fmt::format("0 100\na=rtpmap:100 {}/8000", name))),
                HasSubstr("RTP/AVP 0 100\r"));
  }
}

TEST_F(Negotiation, TranscodesToACodecWithAnEncoderRatherThanToTheOfferersFirst) {
  send_offer({"a"}, make_sdp(4000, "97 98\na=rtpmap:97 EVS/16000\na=rtpmap:98 AMR/8000"), {"codec-transcode-PCMA"});
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "8")), HasSubstr("RTP/AVP 98\r"));
}

TEST_F(Negotiation, TranscodesToAmrOnlyIfNoOtherCodecHasAnEncoder) {
  for (const auto& [formats, flags, expected_type] : std::vector<std::tuple<std::string, json::array, int>>{
           {"97 98 3 0", {"codec-transcode-PCMA"}, 0},
           {"97 98 3", {"codec-transcode-PCMA"}, 3},
           {"2 98 97", {"codec-transcode-PCMA"}, 97},
           {"97 98 0", {"codec-transcode-PCMA", "codec-accept-AMR-WB"}, 97}}) {
    send_offer({"a"}, make_sdp(4000, formats + "\na=rtpmap:97 AMR-WB/16000\na=rtpmap:98 AMR/8000"), flags);
    EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "8")), HasSubstr(fmt::format("RTP/AVP {}\r", expected_type)));
  }
}

TEST_F(Negotiation, PassesUnknownCodecThrough) {
  send_offer({"a"}, make_sdp(4000, "97\na=rtpmap:97 EVS/16000\na=fmtp:97 br=5.9-24.4"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "97\na=rtpmap:97 EVS/16000\na=fmtp:97 br=13.2")),
              HasSubstr("a=fmtp:97 br=13.2"));
  EXPECT_EQ(describe_formats(0, to_sbc), "97=EVS/16/br=5.9-24.4");
  EXPECT_EQ(describe_formats(1, to_sbc), "97=EVS/16/br=13.2");
  for (const int index : {0, 1}) EXPECT_EQ(describe_formats(index, from_sbc), describe_formats(1 - index, to_sbc));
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
           {{"codec-mask-all", "codec-transcode-EVS"}, "leave no voice codec, and no engine can encode"}}) {
    EXPECT_THAT(send_offer({"a"}, kOffer, flags), HasSubstr(expected_text));
  }
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000, "0 96\na=rtpmap:96 iLBC/8000"), {"codec-transcode-AMR-WB"}),
              HasSubstr("a=rtpmap:97 AMR-WB/16000"));
}

// The expected formats are those of rtpengine 10.5, except that it lists telephone-event and CN last.
TEST_F(Negotiation, CodecOptionsSelectTheFormatsThatRtpengineSelects) {
  struct Case {
    std::string offer, options, forwarded_offer, answer, forwarded_answer;
  };
  for (const Case& entry : std::vector<Case>{
           {"8 101 13", "mask-PCMA transcode-PCMU", "0 101 13", "0 101 13", "8 101 13"},
           {"8 101 13", "mask-PCMA transcode-PCMU", "0 101 13", "0 101", "8 101"},
           {"111 13", "mask-opus transcode-PCMU", "0 13", "0 13", "111"},
           {"8", "transcode-CN", "8 13", "8 13", "8"},
           {"8", "transcode-opus transcode-CN", "8 111 13 96", "8 13", "8"},
           {"8", "transcode-GSM transcode-AMR transcode-EVS transcode-G723 transcode-speex", "8 3 96 4 97", "3", "8"},
           {"111 8", "mask-all transcode-G722 transcode-opus transcode-PCMA", "9 111 8", "9", "111"},
           {"111 8", "strip-all transcode-G722 transcode-PCMA transcode-opus", "9 8 111", "8", "8"},
           {"111 8 0", "mask-all except-PCMU transcode-G722 transcode-PCMA", "0 9 8", "8", "8"},
           {"111 8 0", "mask-PCMA transcode-G722 transcode-PCMA", "111 0 9 8", "8", "8"},
           {"111 8 0", "transcode-G722 transcode-PCMA", "111 8 0 9", "8", "8"},
           {"111 8 0", "mask-opus", "8 0", "8", "8"},
           {"8 111 0", "consume-opus", "8 0", "8 0", "111"},
           {"111 8 0 101", "consume-all transcode-PCMU", "0", "0", "111"},
           {"8 101", "consume-telephone-event", "8", "8", "8 101"},
           {"8 101", "accept-telephone-event", "8 101", "8", "8 101"},
           {"8 13", "consume-CN", "8", "8", "8 13"}}) {
    SCOPED_TRACE(entry.options);
    json::array flags;
    for (std::string_view text = entry.options; !text.empty();)
      flags.emplace_back(fmt::format("codec-{}", take_word(text)));
    const std::string attributes = "\na=rtpmap:111 opus/48000/2\na=rtpmap:101 telephone-event/8000";
    EXPECT_THAT(send_offer({"a"}, make_sdp(4000, entry.offer + attributes), flags),
                HasSubstr("RTP/AVP " + entry.forwarded_offer + "\r"));
    EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, entry.answer + attributes)),
                HasSubstr("RTP/AVP " + entry.forwarded_answer + "\r"));
    call_id += "+";
  }
}

TEST_F(Negotiation, AcceptedCodecHidesThoseThatCannotBeTranscodedToIt) {
  const std::string offer = make_sdp(4000, "0 97 8\na=rtpmap:97 EVS/16000");
  EXPECT_THAT(send_offer({"a"}, offer, {"codec-accept-PCMU"}), HasSubstr("RTP/AVP 0 8\r"));
  EXPECT_THAT(send_offer({"a"}, offer, {"codec-accept-EVS"}), HasSubstr("RTP/AVP 0 97 8\r"));
}

TEST_F(Negotiation, WarningNamesEachDeclinedPart) {
  const auto get_warning = [](const Dictionary& reply) {
    return reply.contains("warning") ? std::string(reply.at("warning").as_string()) : "";
  };
  for (const auto& [formats, expected_text] : std::vector<std::pair<std::string, std::string>>{
           {"0\nm=video 6000 RTP/AVP 96\na=crypto:1 x", R"(the stream "video 6000 RTP/AVP 96")"},
           {"0\na=crypto:1 x\na=crypto:2 y", "SRTP (a=crypto)"},
           {"0\na=fingerprint:sha-256 00\na=ice-ufrag:x", "DTLS-SRTP (a=fingerprint), ICE (a=ice-ufrag)"},
           {"0 72 120", "the payload types 72 120 (from 64 to 95, or without a=rtpmap)"},
           {"0\n" + make_sdp(4002), "a further description in the same body"}}) {
    const std::string expected_warning = "declined in the SDP: " + expected_text;
    EXPECT_EQ(get_warning(send_command("offer", {"a"}, make_sdp(4000, formats))), expected_warning);
    EXPECT_EQ(get_warning(send_command("answer", {"a", "b"}, make_sdp(5000, formats))), expected_warning);
    call_id += "+";
  }
  EXPECT_EQ(get_warning(send_command("offer", {"a"}, make_sdp(4000, "0\nm=video 0 RTP/AVP 96"))), "");
  EXPECT_EQ(get_warning(send_command("offer", {"a"}, make_sdp(4000, "0\na=crypto:1 x"),
                                     {{"direction", json::array{"a", "b"}}, {"transcode", "EVS"}})),
            R"(options that are not honored: "direction-a", "direction-b"; declined in the SDP: SRTP (a=crypto); )"
            R"(codecs that no engine can encode: "evs")");
}

TEST_F(Negotiation, MetadataReachesTheEngineWhileTheCallIsRecorded) {
  const auto get_parameters = [&] { return backend.get_call(call_id).service().engine_parameters(); };
  send_command("offer", {"a"}, make_sdp(4000), {{"metadata", "from:A,B|name:\xFF\n"}});
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_EQ(get_parameters(), "");
  restart_front_end();
  send_command("start recording");
  EXPECT_EQ(get_parameters(), "from:A,B|name:%FF%0A");
  send_command("start recording", {}, "", {{"rtpp-flags", "metadata=part=2"}});
  EXPECT_EQ(get_parameters(), "part=2");
  EXPECT_THAT(json::serialize(send_command("start recording", {}, "", {{"metadata", std::string(1025, 'x')}})),
              HasSubstr("metadata above 1024 bytes"));
  send_command("stop recording");
  EXPECT_EQ(get_parameters(), "");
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
  EXPECT_EQ(describe_formats(1, from_sbc), "8=PCMA/8");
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

TEST_F(Negotiation, KeepsEventsAtEveryClockRate) {
  const std::string formats =
      "111 110 101\na=rtpmap:111 opus/48000/2\na=rtpmap:110 telephone-event/48000\na=rtpmap:101 telephone-event/8000";
  send_offer({"a"}, make_sdp(4000, formats));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, formats)), HasSubstr("RTP/AVP 111 110 101\r"));
  for (const int index : {0, 1}) {
    EXPECT_EQ(describe_formats(index, to_sbc), "111=opus/48 101=event/8 110=event/48");
    EXPECT_TRUE(get_leg(index).sent_codecs().empty());
  }
}

const std::string kOpusOffer = make_sdp(4000, "96 101\na=rtpmap:96 opus/48000/2\na=rtpmap:101 telephone-event/48000");
const std::string kRenumberedAnswer =
    make_sdp(5000, "111 96\na=rtpmap:111 opus/48000/2\na=rtpmap:96 telephone-event/48000");

TEST_F(Negotiation, AnswererSendsTheOffersPayloadTypesAndReceivesItsOwn) {
  send_offer({"a"}, kOpusOffer);
  EXPECT_THAT(send_answer({"a", "b"}, kRenumberedAnswer), HasSubstr("RTP/AVP 96 101\r"));
  EXPECT_EQ(describe_formats(0, to_sbc), "96=opus/48 101=event/48");
  EXPECT_EQ(describe_formats(1, to_sbc), "111=opus/48 96=event/48");
  EXPECT_EQ(describe_formats(1, from_sbc), "96=opus/48 101=event/48 111=opus/48");
}

TEST_F(Negotiation, ReofferKeepsThePayloadTypesThatItsReceiverSends) {
  send_offer({"a"}, kOpusOffer);
  const std::string answer = send_answer({"a", "b"}, kRenumberedAnswer);
  EXPECT_EQ(send_offer({"b", "a"}, kRenumberedAnswer), answer);
  EXPECT_THAT(send_offer({"b", "a"}, make_sdp(5000, "96\na=rtpmap:96 EVS/16000")), HasSubstr("a=rtpmap:97 EVS/16000"));
  EXPECT_THAT(send_answer({"b", "a"}, make_sdp(4000, "97")), HasSubstr("a=rtpmap:96 EVS/16000"));
  EXPECT_EQ(describe_formats(0, from_sbc), "97=EVS/16");
}

TEST_F(Negotiation, AnswererMayRenumberATranscodedCodecAndChooseItsLayout) {
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000), {"codec-transcode-AMR-WB"}), HasSubstr("RTP/AVP 0 96\r"));
  send_answer({"a", "b"}, make_sdp(5000, "104\na=rtpmap:104 AMR-WB/16000\na=fmtp:104 octet-align=1"));
  EXPECT_EQ(describe_formats(1, to_sbc), "104=AMR-WB/16/octet-align=1");
  EXPECT_EQ(describe_formats(1, from_sbc), "96=AMR-WB/16/octet-align=1 104=AMR-WB/16/octet-align=1");
  EXPECT_EQ(describe_formats(0, from_sbc), "0=PCMU/8");
}

TEST_F(Negotiation, AnswerSelectsTheOfferedFormatWithItsLayout) {
  send_offer({"a"}, make_sdp(4000, "96 97\na=rtpmap:96 AMR/8000\na=rtpmap:97 AMR/8000\na=fmtp:97 octet-align=1"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "96\na=rtpmap:96 AMR/8000\na=fmtp:96 octet-align=1")),
              HasSubstr("RTP/AVP 97\r"));
}

TEST_F(Negotiation, ForwardedSdpChangesOnlyWithItsVersion) {
  send_offer({"a"}, make_sdp(4000), {"codec-mask-all", "codec-transcode-PCMA"});
  std::string sdp = make_sdp(5000, "8");
  EXPECT_THAT(send_answer({"a", "b"}, sdp), HasSubstr("o=- 1 1 IN"));
  const std::string request = encode_command("offer", {"b", "a"}, sdp);
  const std::string reply = send_datagram(request);
  EXPECT_THAT(reply, AllOf(HasSubstr("o=- 1 2 IN IP4 198.18.0.10\r"), HasSubstr("RTP/AVP 8 0\r")));
  restart_front_end();
  EXPECT_EQ(send_datagram(request), reply);
  EXPECT_THAT(send_answer({"b", "a"}, make_sdp(4000)), HasSubstr("o=- 1 1 IN"));
  EXPECT_EQ(send_offer({"b", "a"}, sdp), get_sdp(decode_reply(reply)));
  sdp.replace(sdp.find("1 1 IN"), 3, "1 2");
  EXPECT_THAT(send_offer({"b", "a"}, sdp), HasSubstr("o=- 1 3 IN"));
  sdp.replace(sdp.find("1 2 IN"), 3, "1 9");
  EXPECT_THAT(send_offer({"b", "a"}, sdp, {"replace-SDP-version"}), HasSubstr("o=- 1 3 IN"));
  sdp.replace(sdp.find("1 9 IN"), 3, "7 1");
  EXPECT_THAT(send_offer({"b", "a"}, sdp), HasSubstr("o=- 7 1 IN"));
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
