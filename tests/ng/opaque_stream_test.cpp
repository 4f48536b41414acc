#include "api/call_json.hpp"
#include "tests/ng/stream_fixture.hpp"

namespace pomona::test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

const std::string kKey = "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:key";

class OpaqueStream : public StreamTest {
 protected:
  void establish_audio(const boost::json::array& flags = {}) {
    exchange_streams("a", "m=audio 4000 RTP/AVP 0", "m=audio 5000 RTP/AVP 0", flags);
  }
};

INSTANTIATE_TEST_SUITE_P(HasSipKeys, OpaqueStream, testing::Bool(), testing::PrintToStringParamName());

TEST_P(OpaqueStream, FaxTakesTheAudiosPortsAndSuspendsTheRecording) {
  establish_audio({"record-call"});
  send_command("play media", {"a"}, "", {{"file", "a.wav"}});
  exchange_streams("b", "m=image 5002 udptl t38;a=T38FaxVersion:0", "m=image 4002 udptl t38");
  EXPECT_THAT(forwarded_offer, AllOf(HasSubstr(" udptl t38\r\n"), HasSubstr("a=T38FaxVersion:0\r\n")));
  EXPECT_EQ(find_leg(forwarded_offer, 0), 0);
  EXPECT_THAT(list_pairs(), ElementsAre("image 4002 5002"));
  EXPECT_FALSE(backend.is_pinned(call_id));
  EXPECT_THAT(get_sdp(send_command("play media", {"a"}, "", {{"file", "a.wav"}})), HasSubstr("first stream is opaque"));

  exchange_streams("b", "m=audio 5000 RTP/AVP 0", "m=audio 4000 RTP/AVP 0");
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5000"));
  EXPECT_TRUE(backend.is_pinned(call_id));
}

TEST_P(OpaqueStream, FaxOnASecondLineReplacesOrJoinsTheAudio) {
  establish_audio();
  exchange_streams("a", "m=audio 0 RTP/AVP 0;m=image 4000 udptl t38", "m=audio 0 RTP/AVP 0;m=image 5000 udptl t38");
  EXPECT_THAT(list_pairs(), ElementsAre("image 4000 5000"));
  exchange_streams("a", "m=audio 4000 RTP/AVP 0;m=image 0 udptl t38", "m=audio 5000 RTP/AVP 0;m=image 0 udptl t38");
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5000"));
  // Both alternatives have one port.
  const std::string both = "m=audio 4000 RTP/AVP 0;m=image 4000 udptl t38";
  exchange_streams("a", both, "m=audio 0 RTP/AVP 0;m=image 5000 udptl t38");
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 0 0", "image 4000 5000"));
  exchange_streams("a", both, "m=audio 5002 RTP/AVP 0;m=image 5000 udptl t38");
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5002", "unused 0 0"));
  EXPECT_EQ(find_leg(forwarded_answer, 1), std::nullopt);
}

TEST_P(OpaqueStream, TranscodedCallGetsItsCodecsBackAfterAFax) {
  exchange_streams("a", "m=audio 4000 RTP/AVP 0", "m=audio 5000 RTP/AVP 8", {"transcode-PCMA"});
  exchange_streams("b", "m=image 5000 udptl t38", "m=image 4000 udptl t38", {"transcode-PCMA"});
  EXPECT_THAT(get_sdp(send_invite("b", make_stream_sdp("m=audio 5000 RTP/AVP 8"))), HasSubstr("RTP/AVP 8 0\r\n"));
}

TEST_P(OpaqueStream, RejectedReofferLeavesAndRestoresTheStreams) {
  exchange_streams("a", "m=audio 4000 RTP/AVP 0;m=text 4002 RTP/AVP 98",
                   "m=audio 5000 RTP/AVP 0;m=text 5002 RTP/AVP 98");
  const std::vector<std::string> pairs = list_pairs();
  for (const bool has_early_answer : {false, true}) {
    send_invite("b", make_stream_sdp("m=image 5004 udptl t38;m=text 0 RTP/AVP 98"));
    EXPECT_EQ(list_pairs(), pairs);
    if (has_early_answer) {
      send_response(183, make_stream_sdp("m=image 4004 udptl t38;m=text 0 RTP/AVP 98"));
      EXPECT_THAT(list_pairs(), ElementsAre("image 4004 5004", "unused 0 0"));
    }
    send_response(488);
    EXPECT_EQ(list_pairs(), pairs);
  }
}

TEST_P(OpaqueStream, CarriesFourStreamsWhichKeepTheirPortsAndLabels) {
  const auto make_sections = [](int port, int video_port) {
    return fmt::format(
        "m=video {} RTP/AVP 31;m=audio {} RTP/AVP 0;a=label:voice;m=text {} RTP/AVP 98;a=label:chat;"
        "m=audio {} RTP/AVP 8;m=video {} RTP/AVP 31",
        video_port, port, port + 2, port + 4, port + 6);
  };
  exchange_streams("a", make_sections(4000, 4008), make_sections(5000, 5008));
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5000", "audio 4004 5004", "video 4008 5008", "text 4002 5002"));
  EXPECT_EQ(find_leg(forwarded_offer, 4), std::nullopt);
  EXPECT_THAT(forwarded_offer, AllOf(HasSubstr("a=label:voice"), HasSubstr("a=label:chat")));
  const boost::json::value medias = send_command("query").at("tags").at_pointer("/b/medias");
  EXPECT_EQ(medias.at_pointer("/0/index"), 2);
  EXPECT_EQ(medias.at_pointer("/3/type"), "text");
  EXPECT_EQ(medias.at_pointer("/3/label"), "chat");

  restart_front_end();
  exchange_streams("b", make_sections(5000, 0), make_sections(4000, 0));
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5000", "audio 4004 5004", "video 4006 5006", "text 4002 5002"));
}

TEST_P(OpaqueStream, SrtpKeepsKeysAndFormatsButNotTheTransport) {
  const std::string attributes = "a=rtpmap:96 opus/48000/2;a=ssrc:1 cname:x;a=rtcp-mux;" + kKey;
  const Dictionary reply = send_invite(
      "a",
      make_stream_sdp("a=sendonly;m=audio 4000 RTP/SAVP 96 72;i=x;c=IN IP4 198.18.0.11;a=rtcp:4100;a=ice-ufrag:x;" +
                      attributes));
  EXPECT_EQ(reply.at("warning"), "declined in the SDP: ICE (a=ice-ufrag)");
  EXPECT_THAT(get_sdp(reply),
              testing::EndsWith(" RTP/SAVP 96 72\r\ni=x\r\nc=IN IP4 198.18.1.1\r\na=rtpmap:96 opus/48000/2\r\n"
                                "a=ssrc:1 cname:x\r\na=rtcp-mux\r\n" +
                                kKey + "\r\na=sendonly\r\n"));
  EXPECT_THAT(get_sdp(send_response(200, make_stream_sdp("m=audio 5000 RTP/SAVP 96;" + kKey))), HasSubstr(kKey));
  EXPECT_THAT(list_pairs(), ElementsAre("audio 4000 5000"));
  EXPECT_EQ(get_leg(0).remote_rtcp().port(), 4100U);
  EXPECT_EQ(backend.get_last_idle_timeout(), 3600s);
  for (const char* command : {"start recording", "block DTMF"})
    EXPECT_THAT(get_sdp(send_command(command, {"a"})), HasSubstr("is impossible for opaque audio"));
}

TEST_P(OpaqueStream, OptionalSrtpIsOpaqueOnlyIfTheAnswerHasAKey) {
  const std::string offer = "m=audio 4000 RTP/AVP 0;" + kKey;
  exchange_streams("a", offer, "m=audio 5000 RTP/AVP 0;" + kKey);
  EXPECT_THAT((std::array{forwarded_offer, forwarded_answer}), testing::Each(HasSubstr(kKey)));
  EXPECT_THAT(list_pairs(), ElementsAre("audio 4000 5000"));
  EXPECT_EQ(backend.get_last_idle_timeout(), 60s);
  exchange_streams("a", offer, "m=audio 5000 RTP/AVP 0");
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5000"));
  for (const char* flag : {"SDES-off", "RTP/AVP", "transcode-PCMA", "rtcp-mux-offer", "record-call"}) {
    const Dictionary reply = send_invite("a", make_stream_sdp(offer), {flag});
    EXPECT_THAT(get_sdp(reply), Not(HasSubstr(kKey))) << flag;
    EXPECT_EQ(reply.at("warning"), "declined in the SDP: SRTP (a=crypto)");
    send_response(488);
  }
}

TEST_P(OpaqueStream, SrtpThatAServiceMustReadIsRefusedAlthoughVideoCouldPass) {
  for (const auto& [flag, reason] :
       std::vector<std::pair<const char*, std::string>>{{"record-call", "recording"},
                                                        {"transcode-PCMA", "transcoding"},
                                                        {"route=engine", "a route through an engine"},
                                                        {"RTP/AVP", "an option that asks for plain RTP"}}) {
    cseq = 0;
    EXPECT_THAT(
        get_sdp(send_invite("a", make_stream_sdp("m=video 4002 RTP/AVP 31;m=audio 4000 RTP/SAVP 0;" + kKey), {flag})),
        HasSubstr("SRTP is not supported with " + reason));
    EXPECT_FALSE(backend.find_record(call_id));
  }
}

TEST_P(OpaqueStream, RecordedCallDeclinesFurtherAudioAndCarriesVideo) {
  exchange_streams("a", "m=audio 4000 RTP/AVP 0;m=audio 4002 RTP/AVP 0;m=video 4004 RTP/AVP 31",
                   "m=audio 5000 RTP/AVP 0;m=audio 0 RTP/AVP 0;m=video 5004 RTP/AVP 31", {"record-call"});
  EXPECT_EQ(find_leg(forwarded_offer, 1), std::nullopt);
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5000", "video 4004 5004"));
}

TEST_P(OpaqueStream, GroupBelowFeatureLevel1DeclinesOrRefusesThem) {
  backend.set_feature_level(FeatureLevel::release_0_2);
  exchange_streams("a", "m=audio 4000 RTP/AVP 0;" + kKey + ";m=video 4002 RTP/AVP 31", "m=audio 5000 RTP/AVP 0");
  EXPECT_THAT(forwarded_offer, AllOf(HasSubstr("m=video 0 "), Not(HasSubstr(kKey))));
  EXPECT_THAT(get_sdp(send_invite("b", make_stream_sdp("m=image 5000 udptl t38"))),
              HasSubstr("T.38 is not supported with calls.direct = false or feature level 0"));
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5000"));
}

TEST_P(OpaqueStream, StreamWithAnUnusableEndpointIsDeclinedAndOneOfAnotherGroupIsRefused) {
  establish_audio();
  const std::string sections = "m=audio 4000 RTP/AVP 0;m=video 4002 RTP/AVP 31;c=IN IP4 ";
  EXPECT_THAT(get_sdp(send_invite("a", make_stream_sdp(sections + "224.0.0.1"))), HasSubstr("m=video 0 "));
  send_response(488);
  EXPECT_THAT(get_sdp(send_invite("a", make_stream_sdp(sections + "198.19.0.1"))), HasSubstr("belongs to group 1"));
}

TEST_P(OpaqueStream, AcceptingForkReplacesAllStreamsOfAnEarlyOne) {
  send_invite("a", make_stream_sdp("m=audio 4000 RTP/AVP 0;m=video 4002 RTP/AVP 31;m=text 4004 RTP/AVP 98"));
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 0", "video 4002 0", "text 4004 0"));
  send_response(183, make_stream_sdp("m=audio 6000 RTP/AVP 0;m=video 6002 RTP/AVP 31;m=text 0 RTP/AVP 98"), "c");
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 6000", "video 4002 6002", "unused 0 0"));
  // This answerer omits the line that it declines.
  send_response(200, make_stream_sdp("m=audio 5000 RTP/AVP 0;m=text 5004 RTP/AVP 98"));
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5000", "unused 0 0", "text 4004 5004"));
}

TEST_P(OpaqueStream, RetransmissionsGetTheSameSdpAndAnOldAnswerChangesNothing) {
  const std::string answer = make_stream_sdp("m=audio 5000 RTP/SAVP 0;" + kKey + ";m=video 5002 RTP/AVP 31");
  const std::string offer = make_stream_sdp("m=audio 4000 RTP/SAVP 0;" + kKey + ";m=video 4002 RTP/AVP 31");
  exchange_sdps("a", offer, answer);
  EXPECT_EQ(get_sdp(send_response(200, answer)), forwarded_answer);
  const SipMessage first_invite = invite;
  exchange_streams("a", "m=audio 4004 RTP/AVP 0;m=video 0 RTP/AVP 31", "m=audio 5004 RTP/AVP 0;m=video 0 RTP/AVP 31");
  invite = first_invite;
  EXPECT_THAT(get_sdp(send_response(200, answer)), HasSubstr(kKey));
  EXPECT_THAT(list_pairs(), ElementsAre("rtp 4004 5004", "unused 0 0"));
}

TEST_P(OpaqueStream, AddedStreamTakesItsEndpointFromAnOlderCall) {
  call_id = "older";
  exchange_streams("a", "m=audio 7000 RTP/AVP 0;m=video 4002 RTP/AVP 31",
                   "m=audio 8000 RTP/AVP 0;m=video 8002 RTP/AVP 31");
  call_id = "newer";
  cseq = 0;
  establish_audio();
  exchange_streams("a", "m=audio 4000 RTP/AVP 0;m=text 4002 RTP/AVP 98",
                   "m=audio 5000 RTP/AVP 0;m=text 8000 RTP/AVP 98");
  const auto list_detached = [&](const std::string& id) {
    std::vector<bool> flags;
    for (const rules::Leg& leg : backend.get_rule_legs(id)) flags.push_back(leg.is_detached);
    return flags;
  };
  EXPECT_THAT(list_detached("older"), ElementsAre(false, true, true, false));
  EXPECT_THAT(list_detached("newer"), testing::Each(false));
}

TEST_P(OpaqueStream, PatchReturnsAFaxCallToItsAudioFormats) {
  exchange_streams("a", "m=audio 4000 RTP/AVP 8;a=ptime:30", "m=audio 5000 RTP/AVP 8");
  exchange_streams("b", "m=image 5000 udptl t38", "m=image 4000 udptl t38");
  const proto::Call call =
      api::patch_call(backend.get_call(call_id), R"({"legs": [{"opaque": null}, {"opaque": null}]})").value();
  EXPECT_EQ(call.legs(0).codec().name(), "PCMA");
  EXPECT_EQ(call.legs(0).ptime_ms(), 30);
  EXPECT_EQ(call.legs(1).ptime_ms(), 20);
  EXPECT_FALSE(rules::CallDescription(call).needs_engine);
}

TEST_P(OpaqueStream, EachStreamTakesItsEndpointWhateverTheFirstOneHas) {
  const std::string secure = " RTP/SAVP 0;" + kKey + ";m=audio ";
  const std::string held_audio = " RTP/AVP 0;c=IN IP4 0.0.0.0;m=video ";
  for (int port = 6000;
       const auto& [offer, answer] : std::vector<std::pair<std::string, std::string>>{
           {"m=audio 4000" + secure + "4002 RTP/AVP 0", "m=audio 5000" + secure + "0 RTP/AVP 0"},
           {"m=audio 4000" + held_audio + "4002 RTP/AVP 31", "m=audio 5002" + held_audio + "5000 RTP/AVP 31"}}) {
    const std::string older_id = call_id = fmt::format("older-{}", port += 2);
    cseq = 0;
    exchange_streams("a", fmt::format("m=audio {} RTP/AVP 0", port), "m=audio 5000 RTP/AVP 0");
    call_id = fmt::format("newer-{}", port);
    cseq = 0;
    exchange_streams("a", offer, answer);
    EXPECT_TRUE(backend.find_record(older_id)->legs[1].is_detached) << answer;
    EXPECT_FALSE(backend.find_record(call_id)->legs.at(3).is_detached) << answer;
  }
}

TEST_P(OpaqueStream, DeclinedPlainAudioIsNotTheCallsAudio) {
  exchange_streams("a", "m=audio 4000 RTP/SAVP 0;" + kKey + ";m=audio 4002 RTP/AVP 0",
                   "m=audio 5000 RTP/SAVP 0;" + kKey + ";m=audio 0 RTP/AVP 0");
  ASSERT_THAT(list_pairs(), ElementsAre("rtp 0 0", "audio 4000 5000"));
  EXPECT_THAT(get_sdp(send_command("play DTMF", {"a"}, "", {{"code", "5"}})), HasSubstr("first stream is opaque"));
  EXPECT_EQ(send_command("block media", {}, "", {{"address", "198.18.0.10"}}).at("result"), "ok");
}

TEST_P(OpaqueStream, AudioOnTheLineOfAFaxOrOfSrtpIsPlain) {
  for (const auto& [stream, first_flag] : {std::pair<std::string, const char*>{" udptl t38", "record-call"},
                                           {" udptl t38", ""},
                                           {" RTP/SAVP 0;" + kKey, ""}}) {
    call_id += 'x';
    cseq = 0;
    const std::string type = stream.ends_with("t38") ? "m=image " : "m=audio ";
    const std::string unused_line = ";m=audio 0 RTP/AVP 0";
    exchange_streams("a", fmt::format("{}4000{};m=audio 4002 RTP/AVP 0", type, stream),
                     fmt::format("{}5000{}{}", type, stream, unused_line), {first_flag});
    ASSERT_THAT(list_pairs(), ElementsAre("rtp 0 0", HasSubstr(" 4000 5000")));
    exchange_streams("a", "m=audio 4000 RTP/AVP 0" + unused_line, "m=audio 5000 RTP/AVP 0" + unused_line);
    EXPECT_THAT(list_pairs(), ElementsAre("rtp 4000 5000", "unused 0 0")) << forwarded_offer;
  }
}

TEST_P(OpaqueStream, ServiceCannotStartWhileAnAnswerMayChooseSrtp) {
  const auto expect_refusals = [&] {
    for (const char* name : {"start recording", "block DTMF"})
      EXPECT_THAT(get_sdp(send_command(name)), HasSubstr("until the final answer")) << name;
    EXPECT_FALSE(api::patch_call(backend.get_call(call_id), R"({"route": "engine"})"));
  };
  const std::string offer = make_stream_sdp("m=audio 4000 RTP/AVP 0;" + kKey);
  const std::string plain_answer = make_stream_sdp("m=audio 5000 RTP/AVP 0");
  send_invite("a", offer, {"provisional"});
  expect_refusals();
  send_response(183, make_stream_sdp("m=audio 6000 RTP/AVP 0"), "c");
  expect_refusals();
  send_response(200, plain_answer);
  EXPECT_EQ(send_command("start recording").at("result"), "ok");
  send_command("stop recording");

  send_invite("a", offer);
  expect_refusals();
  send_response(488);
  EXPECT_EQ(send_command("start recording").at("result"), "ok");
}

}  // namespace
}  // namespace pomona::test
