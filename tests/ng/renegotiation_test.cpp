// What a call keeps from its earlier offers and answers, and the formats that a transcoded call gets.
#include "common/media_controls.hpp"
#include "tests/ng/dialog_fixture.hpp"
#include "tests/ng/sip_proxy.hpp"

namespace pomona::test {
namespace {

class RenegotiationTest : public Dialog {
 protected:
  // Returns the rewritten SDP.
  std::string forward_message(const SipMessage& message) { return get_sdp(forward_statelessly(*this, message)); }

  static std::string set_version(std::string text, int version) {
    return text.replace(text.find("1 IN"), 1, std::to_string(version));
  }

  static std::string get_origin_line(const std::string& text) {
    const std::size_t start = text.find("o=");
    return text.substr(start, text.find('\r', start) - start);
  }

  const SipMessage invite{"INVITE", 1, {"a", "", "a-1"}, 0, make_sdp(4000, "0 8")};
};

TEST_F(RenegotiationTest, SessionRefreshKeepsTheConversionOfDigitsToTones) {
  const std::string callee_sdp = make_sdp(5000, "0 101\na=rtpmap:101 telephone-event/8000");
  send_offer({"a", "", "invite"}, make_sdp(4000), {"codec-transcode-telephone-event"});
  send_answer({"a", "b", "invite"}, callee_sdp);
  ASSERT_EQ(get_leg(1).dtmf_payload_type(), 101U);
  send_offer({"b", "a", "refresh"}, callee_sdp);
  const std::string answer = send_answer({"b", "a", "refresh"}, make_sdp(4000));
  ASSERT_THAT(answer, HasSubstr("RTP/AVP 0"));
  EXPECT_THAT(answer, HasSubstr("RTP/AVP 0 101\r"));
}

TEST_F(RenegotiationTest, SessionRefreshKeepsThePtimeOption) {
  const std::string caller_sdp = make_sdp(4000, "0\na=ptime:30");
  ASSERT_THAT(send_offer({"a", "", "invite"}, caller_sdp, {"ptime=20"}), HasSubstr("a=ptime:20"));
  send_answer({"a", "b", "invite"}, make_sdp(5000, "0\na=ptime:20"));
  const std::string offer = send_offer({"a", "b", "refresh"}, caller_sdp);
  ASSERT_THAT(offer, HasSubstr("a=ptime:"));
  EXPECT_THAT(offer, HasSubstr("a=ptime:20"));
}

TEST_F(RenegotiationTest, GpmdFollowsARenumberedPayloadType) {
  send_offer({"a"}, make_sdp(4000, "18 97\na=rtpmap:97 PCMA/8000\na=gpmd:97 vbd=yes"));
  const std::string answer = send_answer({"a", "b"}, make_sdp(5000, "18 96\na=rtpmap:96 PCMA/8000\na=gpmd:96 vbd=yes"));
  ASSERT_THAT(answer, HasSubstr("RTP/AVP 18 97\r"));
  EXPECT_THAT(answer, HasSubstr("a=gpmd:97 vbd=yes"));
}

TEST_F(RenegotiationTest, ParametersOfRedFollowARenumberedPayloadType) {
  const auto format_media = [](int opus_type, int red_type) {
    return fmt::format("{0} {1}\na=rtpmap:{0} opus/48000/2\na=rtpmap:{1} red/48000/2\na=fmtp:{1} {0}/{0}", opus_type,
                       red_type);
  };
  send_offer({"a"}, make_sdp(4000, format_media(111, 112)));
  const std::string answer = send_answer({"a", "b"}, make_sdp(5000, format_media(96, 97)));
  ASSERT_THAT(answer, HasSubstr("RTP/AVP 111 112\r"));
  EXPECT_THAT(answer, HasSubstr("a=fmtp:112 111/111"));
}

TEST_F(RenegotiationTest, TranscodedLegObeysMaxptime) {
  send_offer({"a"}, make_sdp(4000, "18"), {"codec-transcode-PCMA"});
  ASSERT_THAT(send_answer({"a", "b"}, make_sdp(5000, "8\na=maxptime:10")), HasSubstr("RTP/AVP 18\r"));
  EXPECT_EQ(get_leg(1).ptime_ms(), 10U);
}

TEST_F(RenegotiationTest, AnswerThatIsASubsetOfItsOfferNeedsNoEngine) {
  const std::string maps = "\na=rtpmap:111 opus/48000/2\na=rtpmap:101 telephone-event/8000";
  backend.allow_direct_calls();
  send_offer({"a"}, make_sdp(4000, "111 0 110 101\na=rtpmap:110 telephone-event/48000" + maps));
  ASSERT_THAT(send_answer({"a", "b"}, make_sdp(5000, "111 101" + maps)), HasSubstr("RTP/AVP 111"));
  EXPECT_FALSE(backend.is_pinned(call_id));
}

TEST_F(RenegotiationTest, TwoDifferentSdpsGetDifferentVersions) {
  forward_message(invite);
  forward_message(invite.make_response(183, make_sdp(5000), "b"));
  const SipMessage update{"UPDATE", 1, {"b", "a", "b-1"}, 0, set_version(make_sdp(5000, "0 8"), 2)};
  forward_message(update);
  forward_message(update.make_response(200, set_version(make_sdp(4000), 2)));
  const std::string answer = forward_message(invite.make_response(200, update.sdp, "b"));
  const std::string hold =
      forward_message({"INVITE", 2, {"b", "a", "b-2"}, 0, set_version(make_sdp(5000, "0 8\na=sendonly"), 3)});
  ASSERT_THAT(answer, HasSubstr("m=audio"));
  ASSERT_THAT(hold, HasSubstr("a=sendonly"));
  EXPECT_NE(get_origin_line(hold), get_origin_line(answer));
}

TEST_F(RenegotiationTest, FinalResponseChangesTheCodecAfterAnUpdate) {
  forward_message(invite);
  forward_message(invite.make_response(183, make_sdp(5000, "8"), "b"));
  const SipMessage update{"UPDATE", 2, {"a", "b", "a-2"}, 0, set_version(invite.sdp, 2)};
  forward_message(update);
  forward_message(update.make_response(200, set_version(make_sdp(5000, "8"), 2)));
  ASSERT_THAT(forward_message(invite.make_response(200, set_version(make_sdp(5000), 3), "b")), HasSubstr("m=audio"));
  EXPECT_EQ(get_leg(1).codec().name(), "PCMU");
}

TEST_F(RenegotiationTest, FinalResponseChangesThePortOfARepeatedLateOffer) {
  const SipMessage empty_invite{"INVITE", 1, invite.keys};
  forward_message(empty_invite.make_response(183, make_versioned_sdp(5000, 1), "b"));
  const SipMessage prack{"PRACK", 2, {"a", "b", "a-2"}, 0, make_sdp(4000)};
  forward_message(prack);
  forward_message(prack.make_response(200));
  forward_message(empty_invite.make_response(180, make_versioned_sdp(5000, 2), "b"));
  ASSERT_THAT(get_remote_ports(), testing::UnorderedElementsAre(4000, 5000));
  const SipMessage response = empty_invite.make_response(200, make_versioned_sdp(5002, 3), "b");
  ASSERT_THAT(forward_message(response), HasSubstr("m=audio"));
  forward_message(response.make_ack());
  EXPECT_THAT(get_remote_ports(), testing::UnorderedElementsAre(4000, 5002));
}

// The callee may send PCMA, and no engine can convert that to iLBC.
TEST_F(RenegotiationTest, CommonCodecWithoutAnEncoderDoesNotDisplaceTheTranscodedOne) {
  send_offer({"a"}, make_sdp(4000, "18 97\na=rtpmap:97 iLBC/8000"), {"codec-transcode-PCMA"});
  const std::string answer = send_answer({"a", "b"}, make_sdp(5000, "8 97\na=rtpmap:97 iLBC/8000"));
  ASSERT_EQ(get_leg(1).codec().name(), "PCMA");
  EXPECT_THAT(answer, HasSubstr("a=rtpmap:18 G729"));
}

TEST_F(RenegotiationTest, TranscodingSkipsAFormatThatNoEngineSupports) {
  send_offer({"a"}, make_sdp(4000, "96 0\na=rtpmap:96 G722/8000/2"), {"codec-transcode-PCMA"});
  const std::string answer = send_answer({"a", "b"}, make_sdp(5000, "8"));
  EXPECT_THAT(answer, HasSubstr("RTP/AVP 0\r"));
}

TEST_F(RenegotiationTest, RetransmittedStopMediaGetsTheSameReply) {
  establish_call();
  ASSERT_EQ(send_command("play media", {"a"}, "", {{"file", "music.wav"}}).at("result"), "ok");
  proto::PlaybackReport report;
  report.add_ready_items()->set_id(get_leg_controls(backend.get_call(call_id), 0).playback().id());
  report.mutable_ready_items(0)->set_sample_count(80'000);
  backend.report_playback(call_id, report);
  backend.advance_time(2s);
  const std::string command = encode_command("stop media", {"a"});
  const std::string first_reply = send_datagram(command);
  ASSERT_GT(decode_reply(first_reply).at("last-frame-pos").as_int64(), 0);
  EXPECT_EQ(send_datagram(command), first_reply);
}

TEST_F(RenegotiationTest, VoiceAndVoicebandDataOfOneCodecStayApart) {
  send_offer({"a"}, make_sdp(4000, "8 97\na=rtpmap:97 PCMA/8000\na=gpmd:97 vbd=yes"));
  const std::string answer = send_answer({"a", "b"}, make_sdp(5000, "8 96\na=rtpmap:96 PCMA/8000\na=gpmd:96 vbd=yes"));
  EXPECT_THAT(answer, testing::AllOf(HasSubstr("RTP/AVP 8 97\r"), HasSubstr("a=gpmd:97 vbd=yes")));
  const proto::Leg callee = get_leg(1);
  const proto::Leg caller = get_leg(0);
  const PayloadFormats received(callee, LegDirection::to_sbc);
  EXPECT_EQ(received.find_same_encoding(caller.other_codecs(0))->payload_type, 96);
}

TEST_F(RenegotiationTest, EveryAttributeFollowsTheFormatsOfAReoffer) {
  const auto format_media = [](int opus_type, int rtx_type) {
    return fmt::format(
        "0 {0} {1} 8\na=rtpmap:{0} opus/48000/2\na=rtpmap:{1} rtx/48000\na=fmtp:{1} apt={0};rtx-time=200\n"
        "a=rtcp-fb:{0} nack\na=rtcp-fb:0 nack\na=rtcp-fb:* trr-int 100\na=maxmptime:30 40 - 10",
        opus_type, rtx_type);
  };
  send_offer({"a", "", "invite"}, make_sdp(4000, format_media(111, 112)));
  send_answer({"a", "b", "invite"}, make_sdp(5000, format_media(96, 97)));
  const std::string offer =
      send_offer({"b", "a", "refresh"}, make_sdp(5000, format_media(96, 97)), {"codec-strip-PCMU"});
  for (const char* text : {"RTP/AVP 111 112 8\r", "a=fmtp:112 apt=111;rtx-time=200\r", "a=rtcp-fb:111 nack\r",
                           "a=rtcp-fb:* trr-int 100\r", "a=maxmptime:40 - 10\r"})
    EXPECT_THAT(offer, HasSubstr(text));
  EXPECT_THAT(offer, testing::Not(HasSubstr("a=rtcp-fb:0")));
}

TEST_F(RenegotiationTest, PtimeOptionObeysMaxptime) {
  const std::string offer = send_offer({"a"}, make_sdp(4000, "0\na=maxptime:20"), {"ptime=40", "ptime-reverse=30"});
  EXPECT_THAT(offer, testing::AllOf(HasSubstr("a=ptime:40"), testing::Not(HasSubstr("maxptime"))));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "0\na=ptime:20\na=maxptime:20")), HasSubstr("a=ptime:20"));
  EXPECT_EQ(get_leg(0).ptime_ms(), 20U);
  EXPECT_EQ(get_leg(1).ptime_ms(), 20U);
  EXPECT_EQ(get_leg(1).sent_ptime_ms(), 40U);
}

TEST_F(RenegotiationTest, TranscodingPrefersACodecThatTheEnginesHave) {
  const std::string caller_sdp = make_sdp(4000, "3 97\na=rtpmap:97 AMR/8000");
  const auto select_codec = [&](std::uint32_t missing_encoder_mask) {
    ng::Options options{.missing_encoder_mask = missing_encoder_mask};
    EXPECT_TRUE(options.add_flag("codec-transcode-PCMA"));
    const proto::Offer offer = ng::negotiate_offer(sdp::parse_description(caller_sdp)->audio, options, {})->offer;
    const std::string callee_sdp = make_sdp(5000, "8");
    return ng::negotiate_answer(offer, sdp::parse_description(callee_sdp)->audio, {}).offerer_leg.codec().name();
  };
  EXPECT_EQ(select_codec(get_encoder_bit("GSM")), "AMR");
  EXPECT_EQ(select_codec(get_encoder_bit("AMR")), "GSM");
}

TEST_F(RenegotiationTest, PartyThatGivesUpItsCodecInheritsNoMask) {
  send_offer({"a", "", "invite"}, make_sdp(4000, "9"), {"codec-mask-all", "codec-transcode-G729"});
  send_answer({"a", "b", "invite"}, make_sdp(5000, "18"));
  EXPECT_THAT(send_offer({"a", "b", "fax"}, make_sdp(4000, "8")), HasSubstr("RTP/AVP 8 18\r"));
}

TEST_F(RenegotiationTest, RefreshDuringAFaxInheritsNoMask) {
  send_offer({"a", "", "invite"}, make_sdp(4000), {"codec-mask-all", "codec-transcode-G729"});
  send_answer({"a", "b", "invite"}, make_sdp(5000, "18"));
  send_offer({"b", "a", "fax"}, make_versioned_sdp(5000, 2));
  send_answer({"b", "a", "fax"}, make_versioned_sdp(4000, 2));
  ASSERT_EQ(get_leg(1).codec().name(), "PCMU");
  EXPECT_THAT(send_offer({"a", "b", "refresh"}, make_versioned_sdp(4000, 2)), HasSubstr("RTP/AVP 0\r"));
}

TEST_F(RenegotiationTest, OptionsOfARejectedReofferAreNotInherited) {
  establish_call("invite");
  ASSERT_THAT(send_offer({"a", "b", "rejected"}, make_versioned_sdp(4000, 2), {"ptime=40"}), HasSubstr("a=ptime:40"));
  send_command("delete", {"a", "b", "rejected"});
  EXPECT_THAT(send_offer({"a", "b", "refresh"}, make_versioned_sdp(4000, 3)),
              testing::AllOf(HasSubstr("m=audio"), testing::Not(HasSubstr("a=ptime"))));
}

struct RefreshCase {
  std::string name;
  std::string caller_formats;
  std::vector<std::string> offer_flags;
  std::string callee_formats;
  std::vector<std::string> answer_flags;
};

class SessionRefreshTest : public RenegotiationTest, public testing::WithParamInterface<RefreshCase> {
 protected:
  // Returns the fields of each leg that decide which packets its SBC sends and receives.
  std::vector<std::string> describe_legs() {
    std::vector<std::string> descriptions;
    for (const int index : {0, 1}) {
      const proto::Leg leg = get_leg(index);
      const bool sends_events = PayloadFormats(leg, LegDirection::from_sbc).find_format(is_telephone_event) != nullptr;
      descriptions.push_back(fmt::format("codec={} sends_events={} ptime_ms={} rtcp_mux={}", leg.codec().name(),
                                         sends_events, leg.ptime_ms(), leg.rtcp_mux()));
    }
    return descriptions;
  }

  static boost::json::array to_array(const std::vector<std::string>& flags) {
    return boost::json::value_from(flags).as_array();
  }
};

// Each party repeats its SDP, and the proxy sends options only with the first INVITE.
TEST_P(SessionRefreshTest, ChangesNeitherTheLegsNorTheSdps) {
  const RefreshCase& parameters = GetParam();
  const std::string caller_sdp = make_sdp(4000, parameters.caller_formats);
  const std::string callee_sdp = make_sdp(5000, parameters.callee_formats);
  const std::string offer = send_offer({"a", "", "invite"}, caller_sdp, to_array(parameters.offer_flags));
  const std::string answer = send_answer({"a", "b", "invite"}, callee_sdp, to_array(parameters.answer_flags));
  const std::vector<std::string> legs = describe_legs();
  EXPECT_EQ(send_offer({"a", "b", "refresh-1"}, caller_sdp), offer);
  EXPECT_EQ(send_answer({"a", "b", "refresh-1"}, callee_sdp), answer);
  EXPECT_EQ(describe_legs(), legs);
  restart_front_end();
  ASSERT_THAT(send_offer({"b", "a", "refresh-2"}, callee_sdp), HasSubstr("m=audio"));
  ASSERT_THAT(send_answer({"b", "a", "refresh-2"}, caller_sdp), HasSubstr("m=audio"));
  EXPECT_EQ(describe_legs(), legs);
  send_offer({"a", "b", "refresh-3"}, caller_sdp);
  send_answer({"a", "b", "refresh-3"}, callee_sdp);
  EXPECT_EQ(describe_legs(), legs);
}

const std::string kEvents = " 101\na=rtpmap:101 telephone-event/8000";

INSTANTIATE_TEST_SUITE_P(
    Options, SessionRefreshTest,
    testing::Values(RefreshCase{"Strip", "0 18", {"codec-strip-G729"}, "0"},
                    RefreshCase{"Mask",
                                "18" + kEvents,
                                {"codec-mask-all", "codec-except-telephone-event", "codec-transcode-PCMA"},
                                "8" + kEvents},
                    RefreshCase{"Offer", "0 8", {"codec-strip-all", "codec-offer-PCMA"}, "8"},
                    RefreshCase{"Accept", "9 0", {"always-transcode"}, "0"},
                    RefreshCase{"AddedEvents", "0", {"codec-transcode-telephone-event"}, "0" + kEvents},
                    RefreshCase{"AcceptedEvents", "0" + kEvents, {"codec-accept-telephone-event"}, "0"},
                    RefreshCase{"ConsumedEvents", "0" + kEvents, {"codec-consume-telephone-event"}, "0"},
                    RefreshCase{"SingleCodec", "0 8", {}, "0 8", {"single-codec"}},
                    RefreshCase{"StripOfAnswer", "0 8", {}, "8 0", {"codec-strip-PCMA"}},
                    RefreshCase{"Ptime", "0\na=ptime:30", {"ptime=20"}, "0\na=ptime:40"},
                    RefreshCase{"ReversePtime", "0", {"ptime-reverse=40"}, "0"},
                    RefreshCase{"OfferedMux", "0", {"rtcp-mux-offer"}, "0\na=rtcp-mux"},
                    RefreshCase{"DemultiplexedMux", "0\na=rtcp-mux", {"rtcp-mux-demux"}, "0\na=rtcp-mux"},
                    RefreshCase{"RejectedMux", "0\na=rtcp-mux", {"rtcp-mux-reject"}, "0\na=rtcp-mux"},
                    RefreshCase{"Profile", "0", {"RTP/AVPF"}, "0"},
                    RefreshCase{"Keys", "0\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:a2V5", {"SDES-off"}, "0"},
                    RefreshCase{"Origin", "0", {"replace-origin"}, "0", {"replace-origin"}}),
    [](const auto& instance) { return instance.param.name; });

}  // namespace
}  // namespace pomona::test
