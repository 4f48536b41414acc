// The open bugs of the ng front end, which docs/known-issues.md lists.
#include <gtest/gtest-spi.h>

#include "common/media_controls.hpp"
#include "tests/ng/dialog_fixture.hpp"
#include "tests/ng/sip_proxy.hpp"

namespace pomona::test {
namespace {

class NgIssueTest : public Dialog {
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

TEST_F(NgIssueTest, KnownIssueSessionRefreshEndsTheConversionOfDigitsToTones) {
  const std::string callee_sdp = make_sdp(5000, "0 101\na=rtpmap:101 telephone-event/8000");
  send_offer({"a", "", "invite"}, make_sdp(4000), {"codec-transcode-telephone-event"});
  send_answer({"a", "b", "invite"}, callee_sdp);
  ASSERT_EQ(get_leg(1).dtmf_payload_type(), 101U);
  send_offer({"b", "a", "refresh"}, callee_sdp);
  const std::string answer = send_answer({"b", "a", "refresh"}, make_sdp(4000));
  ASSERT_THAT(answer, HasSubstr("RTP/AVP 0"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, HasSubstr("RTP/AVP 0 101\r")), "answer");
}

TEST_F(NgIssueTest, KnownIssueSessionRefreshEndsThePtimeOption) {
  const std::string caller_sdp = make_sdp(4000, "0\na=ptime:30");
  ASSERT_THAT(send_offer({"a", "", "invite"}, caller_sdp, {"ptime=20"}), HasSubstr("a=ptime:20"));
  send_answer({"a", "b", "invite"}, make_sdp(5000, "0\na=ptime:20"));
  const std::string offer = send_offer({"a", "b", "refresh"}, caller_sdp);
  ASSERT_THAT(offer, HasSubstr("a=ptime:"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(offer, HasSubstr("a=ptime:20")), "offer");
}

TEST_F(NgIssueTest, KnownIssueRenumberedPayloadTypeKeepsItsOldNumberInGpmd) {
  send_offer({"a"}, make_sdp(4000, "18 97\na=rtpmap:97 PCMA/8000\na=gpmd:97 vbd=yes"));
  const std::string answer = send_answer({"a", "b"}, make_sdp(5000, "18 96\na=rtpmap:96 PCMA/8000\na=gpmd:96 vbd=yes"));
  ASSERT_THAT(answer, HasSubstr("RTP/AVP 18 97\r"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, HasSubstr("a=gpmd:97 vbd=yes")), "a=gpmd:96");
}

TEST_F(NgIssueTest, KnownIssueRenumberedPayloadTypeKeepsItsOldNumberInTheParametersOfRed) {
  const auto format_media = [](int opus_type, int red_type) {
    return fmt::format("{0} {1}\na=rtpmap:{0} opus/48000/2\na=rtpmap:{1} red/48000/2\na=fmtp:{1} {0}/{0}", opus_type,
                       red_type);
  };
  send_offer({"a"}, make_sdp(4000, format_media(111, 112)));
  const std::string answer = send_answer({"a", "b"}, make_sdp(5000, format_media(96, 97)));
  ASSERT_THAT(answer, HasSubstr("RTP/AVP 111 112\r"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, HasSubstr("a=fmtp:112 111/111")), "96/96");
}

TEST_F(NgIssueTest, KnownIssueTranscodedLegIgnoresMaxptime) {
  send_offer({"a"}, make_sdp(4000, "18"), {"codec-transcode-PCMA"});
  ASSERT_THAT(send_answer({"a", "b"}, make_sdp(5000, "8\na=maxptime:10")), HasSubstr("RTP/AVP 18\r"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_leg(1).ptime_ms(), 10U), "ptime_ms");
}

TEST_F(NgIssueTest, KnownIssueAnswerThatIsASubsetOfItsOfferNeedsAnEngine) {
  const std::string maps = "\na=rtpmap:111 opus/48000/2\na=rtpmap:101 telephone-event/8000";
  backend.allow_direct_calls();
  send_offer({"a"}, make_sdp(4000, "111 0 110 101\na=rtpmap:110 telephone-event/48000" + maps));
  ASSERT_THAT(send_answer({"a", "b"}, make_sdp(5000, "111 101" + maps)), HasSubstr("RTP/AVP 111"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(backend.is_pinned(call_id)), "is_pinned");
}

TEST_F(NgIssueTest, KnownIssueTwoDifferentSdpsGetTheSameVersion) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(get_origin_line(hold), get_origin_line(answer)), "get_origin_line");
}

TEST_F(NgIssueTest, KnownIssueFinalResponseThatChangesTheCodecAfterAnUpdateIsIgnored) {
  forward_message(invite);
  forward_message(invite.make_response(183, make_sdp(5000, "8"), "b"));
  const SipMessage update{"UPDATE", 2, {"a", "b", "a-2"}, 0, set_version(invite.sdp, 2)};
  forward_message(update);
  forward_message(update.make_response(200, set_version(make_sdp(5000, "8"), 2)));
  ASSERT_THAT(forward_message(invite.make_response(200, set_version(make_sdp(5000), 3), "b")), HasSubstr("m=audio"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_leg(1).codec().name(), "PCMU"), "PCMA");
}

TEST_F(NgIssueTest, KnownIssueFinalResponseThatChangesThePortOfARepeatedLateOfferIsIgnored) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(get_remote_ports(), testing::UnorderedElementsAre(4000, 5002)), "5000");
}

// The callee may send PCMA, and no engine can convert that to iLBC.
TEST_F(NgIssueTest, KnownIssueCommonCodecWithoutAnEncoderDisplacesTheTranscodedOne) {
  send_offer({"a"}, make_sdp(4000, "18 97\na=rtpmap:97 iLBC/8000"), {"codec-transcode-PCMA"});
  const std::string answer = send_answer({"a", "b"}, make_sdp(5000, "8 97\na=rtpmap:97 iLBC/8000"));
  ASSERT_EQ(get_leg(1).codec().name(), "PCMA");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, HasSubstr("a=rtpmap:18 G729")), "RTP/AVP 97");
}

TEST_F(NgIssueTest, KnownIssueTranscodingSelectsAFormatThatNoEngineSupports) {
  send_offer({"a"}, make_sdp(4000, "96 0\na=rtpmap:96 G722/8000/2"), {"codec-transcode-PCMA"});
  const std::string answer = send_answer({"a", "b"}, make_sdp(5000, "8"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, HasSubstr("RTP/AVP 0\r")), "RTP/AVP 96");
}

TEST_F(NgIssueTest, KnownIssueRetransmittedStopMediaGetsAnotherReply) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(send_datagram(command), first_reply), "Not currently playing media");
}

}  // namespace
}  // namespace pomona::test
