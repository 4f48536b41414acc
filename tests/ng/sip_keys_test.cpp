// Dialogs of a proxy that sends sip-method, cseq and sip-code.
#include "tests/ng/dialog_fixture.hpp"
#include "tests/ng/sip_proxy.hpp"

namespace pomona::test {
namespace {

using testing::Not;

class SipKeys : public Dialog {
 protected:
  Dictionary forward(const SipMessage& message, const boost::json::array& flags = {}) {
    return forward_statelessly(*this, message, flags);
  }

  static SipMessage make_request(std::string method, std::uint32_t cseq, std::string sdp = "",
                                 std::string from_tag = "a", std::string to_tag = "b") {
    std::string via_branch = fmt::format("{}-{}", from_tag, cseq);
    return {
        std::move(method), cseq, {std::move(from_tag), std::move(to_tag), std::move(via_branch)}, 0, std::move(sdp)};
  }

  void accept_call() {
    forward(invite_);
    forward(invite_.make_response(200, make_sdp(5000), "b"));
  }

  std::uint32_t get_version() { return backend.find_record(call_id).value().version; }

  const SipMessage invite_ = make_request("INVITE", 1, make_sdp(4000), "a", "");
  const SipMessage invite_without_sdp_ = make_request("INVITE", 1, "", "a", "");
};

TEST_F(SipKeys, AreReadInEveryForm) {
  for (const Dictionary& keys :
       {Dictionary{{"sip-method", "INVITE"}, {"cseq", 1}, {"sip-code", 200}},
        Dictionary{{"SIP method", "INVITE"}, {"CSeq", "1"}, {"SIP_code", "200"}},
        Dictionary{{"flags", boost::json::array{"sip-method=INVITE", "cseq=1", "sip-code=200"}}},
        Dictionary{{"rtpp-flags", "sip-method=INVITE cseq=1 sip-code=200"}}}) {
    call_id += 'x';
    forward(invite_);
    EXPECT_FALSE(send_command("offer", {"b", "a", "a-1"}, make_sdp(5000), keys).contains("warning"));
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  }
}

TEST_F(SipKeys, InvalidValuesAreErrors) {
  for (const auto& [flags, reason] : std::vector<std::pair<std::string, std::string>>{
           {"sip-method=INVITE", "cseq: required"},
           {"sip-method=INVITE cseq=-1", "cseq: \"-1\" is not an integer from 0 to 4294967295"},
           {"sip-method=INVITE cseq=1 sip-code=99", "sip-code: \"99\" is not an integer from 100 to 699"},
           {"sip-method=INVITE cseq=1 sip-code=488", "488 response"},
           {"sip-method=INVITE cseq=1 sip-message-type=sip_reply", "sip-code: required"},
           {"sip-method=OPTIONS cseq=1", "sip-method: only INVITE"},
           {"expect-refusal", "sip-method: required"}}) {
    const Dictionary reply = send_command("offer", {"a"}, make_sdp(4000), {{"rtpp-flags", flags}});
    EXPECT_THAT(std::string(reply.at("error-reason").as_string()), HasSubstr(reason));
  }
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(SipKeys, OfferAndAnswerCommandsAreEquivalent) {
  accept_call();
  const SipMessage reinvite = make_request("INVITE", 2, make_sdp(4002));
  EXPECT_EQ(find_leg(get_sdp(send_with_sip_keys(*this, "answer", reinvite))), 1);
  EXPECT_EQ(find_leg(get_sdp(send_with_sip_keys(*this, "answer", reinvite.make_response(200, make_sdp(5002))))), 0);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
}

TEST_F(SipKeys, AnswerInAnAckWithAConstantBranchTakesEffect) {
  accept_call();
  for (const std::uint32_t port : {4002, 4004}) {
    forward(make_request("INVITE", port).make_response(200, make_sdp(5000)));
    forward({"ACK", port, {"a", "b", "ack"}, 0, make_sdp(port)});
  }
  forward({"ACK", 4002, {"a", "b", "ack"}, 0, make_sdp(4002)});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4004, 5000));
}

TEST_F(SipKeys, RejectionUndoesALateOfferThatAPrackHasAnswered) {
  accept_call();
  const SipMessage reinvite = make_request("INVITE", 2);
  forward(reinvite.make_response(183, make_sdp(5002)));
  forward(make_request("PRACK", 3, make_sdp(4002)));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
  forward(reinvite.make_response(488));
  forward(make_request("PRACK", 3, make_sdp(4002)));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(SipKeys, ProvisionalResponseWithANewSdpMakesAnotherLateOffer) {
  accept_call();
  const SipMessage reinvite = make_request("INVITE", 2);
  const SipMessage first_prack = make_request("PRACK", 3, make_sdp(4002));
  for (const SipMessage& message : {reinvite.make_response(183, make_sdp(5002)), first_prack,
                                    reinvite.make_response(180, make_sdp(5004)), first_prack})
    forward(message);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
  forward(make_request("PRACK", 4, make_sdp(4004)));
  forward(first_prack);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4004, 5004));
  forward(reinvite.make_response(488));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(SipKeys, FailedInviteEndsADialogThatOnlyAnUpdateHasConnected) {
  forward(invite_);
  const SipMessage update = make_request("UPDATE", 7, make_sdp(5000), "b", "a");
  forward(update);
  forward(update.make_response(200, make_sdp(4000)));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_with_sip_keys(*this, "delete", {"INVITE", 1, invite_.keys});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(SipKeys, FailedRequestWithoutSdpKeepsTheCall) {
  accept_call();
  for (const char* method : {"INVITE", "UPDATE", "INFO", "CANCEL"}) {
    send_with_sip_keys(*this, "delete", make_request(method, 2).make_response(491));
  }
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(SipKeys, ByeDuringAReinviteEndsTheCall) {
  accept_call();
  forward(make_request("INVITE", 2, make_sdp(4000)));
  forward({"BYE", 3, {"a"}});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(SipKeys, CopiesAreRewrittenAsTheirOriginals) {
  const boost::json::array flags = {"codec-mask-all", "codec-transcode-PCMA"};
  const SipMessage response = invite_.make_response(200, make_sdp(5000, "8"), "b");
  const std::string offer = get_sdp(forward(invite_, flags));
  const std::string answer = get_sdp(forward(response, flags));
  EXPECT_THAT(offer, HasSubstr("RTP/AVP 8\r"));
  EXPECT_THAT(answer, HasSubstr("RTP/AVP 0\r"));
  EXPECT_EQ(get_sdp(forward(invite_, flags)), offer);
  EXPECT_EQ(get_sdp(forward(response, flags)), answer);
}

TEST_F(SipKeys, AckThatRepeatsTheOfferChangesNothing) {
  accept_call();
  EXPECT_EQ(find_leg(get_sdp(forward(invite_.make_response(200, "", "b").make_ack(make_sdp(4002))))), 1);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(SipKeys, AnswerKeepsThePayloadTypesOfItsOffer) {
  forward(invite_without_sdp_.make_response(183, make_sdp(5000, "96\na=rtpmap:96 opus/48000/2"), "b"));
  forward(make_request("PRACK", 2, make_sdp(4000, "96")));
  EXPECT_EQ(get_leg(1).codec().name(), "opus");
}

TEST_F(SipKeys, NextTargetOfAnInviteGetsItsOwnOptions) {
  forward(invite_);
  forward(invite_.make_response(183, make_sdp(5000), "b"));
  forward(invite_, {"codec-mask-all", "codec-transcode-PCMA"});
  forward(invite_.make_response(486, "", "b"));
  forward(invite_.make_response(200, make_sdp(6000, "8 0"), "c"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
  EXPECT_EQ(get_leg(1).codec().name(), "PCMA");
}

TEST_F(SipKeys, RetryMayGetTheTagOfAFailedInvite) {
  for (const std::string& offer : {make_sdp(4000), std::string()}) {
    for (const bool is_ack_first : {true, false}) {
      call_id += 'x';
      const SipMessage first = make_request("INVITE", 1, offer, "a", "");
      const SipMessage retry = make_request("INVITE", 2, offer, "a", "");
      for (const SipMessage& message :
           {first, first.make_response(183, make_sdp(6000), "b"), first.make_response(422, "", "b")})
        forward(message);
      if (is_ack_first) forward(first.make_response(422, "", "b").make_ack());
      forward(retry);
      forward(retry.make_response(183, make_sdp(5000), "b"));
      forward(first.make_response(422, "", "b").make_ack());
      forward(first.make_response(183, make_sdp(6000), "b"));
      forward(retry.make_response(200, make_sdp(5000), "b"));
      forward(retry.make_response(200, "", "b").make_ack(offer.empty() ? make_sdp(4000) : ""));
      EXPECT_THAT(get_remote_ports(), testing::UnorderedElementsAre(4000, 5000)) << call_id;
    }
  }
}

TEST_F(SipKeys, CopiesFromTheEarlyDialogOfAFailedInviteAreNoTransfer) {
  const SipMessage update = make_request("UPDATE", 7, make_sdp(6000), "c", "a");
  const SipMessage answer = update.make_response(200, make_sdp(4000));
  const SipMessage retry = make_request("INVITE", 2, make_sdp(4000), "a", "");
  for (const SipMessage& message : {invite_, invite_.make_response(183, make_sdp(6000), "c"), update, answer,
                                    invite_.make_response(302, "", "c").make_ack(), retry,
                                    retry.make_response(200, make_sdp(5000), "b"), update, answer})
    forward(message);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(SipKeys, SuccessWinsOverTheTimeoutOfTheProxy) {
  for (const std::string& final_sdp : {make_sdp(5002), std::string()}) {
    call_id += 'x';
    accept_call();
    const SipMessage reinvite = make_request("INVITE", 2, make_sdp(4002));
    forward(reinvite);
    forward(reinvite.make_response(183, make_sdp(5002)));
    send_with_sip_keys(*this, "rollback", {"INVITE", 2, reinvite.keys});
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
    forward(reinvite.make_response(200, final_sdp));
    EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
  }
}

TEST_F(SipKeys, OpenInviteOutlivesManyRejectedUpdates) {
  accept_call();
  const SipMessage reinvite = make_request("INVITE", 2, make_sdp(4002));
  forward(reinvite);
  for (std::uint32_t cseq = 3; cseq < 200; ++cseq) {
    const std::string large_sdp = make_sdp(4004, "0\na=fmtp:0 " + std::string(3000, 'x'));
    ASSERT_EQ(find_leg(get_sdp(forward(make_request("UPDATE", cseq, large_sdp)))), 1);
    forward(make_request("UPDATE", cseq).make_response(500));
  }
  forward(reinvite.make_response(200, make_sdp(5000)));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5000));
  EXPECT_LT(backend.get_call(call_id).signaling_state().size(), 4000U);
}

TEST_F(SipKeys, FinalResponseAfterAnUpdateMovesItsSenderOnlyWithANewSdp) {
  for (const auto& [final_port, expected_port] : {std::pair{5000U, 5002U}, {5004U, 5004U}}) {
    call_id += 'x';
    forward(invite_);
    forward(invite_.make_response(183, make_sdp(5000), "b"));
    forward(make_request("UPDATE", 2, make_sdp(4002)));
    forward(make_request("UPDATE", 2).make_response(200, make_sdp(5002)));
    forward(invite_.make_response(200, make_sdp(final_port), "b"));
    EXPECT_THAT(get_remote_ports(), ElementsAre(4002, expected_port));
  }
}

TEST_F(SipKeys, FinalResponseWithANewTagContinuesTheEarlyDialog) {
  forward(invite_);
  forward(invite_.make_response(183, make_sdp(5000), "early"));
  forward(invite_.make_response(200, "", "b"));
  // Without fork-contact, only its media shows that it is no other fork.
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 0));
  forward(invite_.make_response(200, "", "b"));
  send_media(call_id, 1, 5000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  const SipMessage reinvite = make_request("INVITE", 2, make_sdp(4002));
  for (const SipMessage& message : {reinvite, reinvite.make_response(183, make_sdp(5002)), reinvite.make_response(488)})
    forward(message);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  forward(make_request("BYE", 3));
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(SipKeys, CaseOfATagIsIgnored) {
  forward(invite_);
  forward(make_request("INVITE", 1, "", "A", "").make_response(200, make_sdp(5000), "b"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  forward(make_request("BYE", 1, "", "B", "A"));
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(SipKeys, SidesWithEqualTagsAreToldApart) {
  forward(invite_);
  forward(invite_.make_response(200, make_sdp(5000), "a"));
  const SipMessage reinvite{"INVITE", 1, {"a", "a", "callee"}, 0, make_sdp(5000)};
  EXPECT_EQ(find_leg(get_sdp(forward(reinvite))), 0);
  forward(reinvite.make_response(200, make_sdp(4002)));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5000));
}

TEST_F(SipKeys, ResponseWithoutSdpIsWrittenOnlyIfItChangesTheCall) {
  EXPECT_EQ(forward(invite_.make_response(180, "", "b")).at("result"), "ok");
  forward(invite_, {"tentative"});
  EXPECT_EQ(backend.get_last_idle_timeout(), 240s);
  forward(invite_.make_response(180, "", "b"));
  EXPECT_EQ(backend.get_last_idle_timeout(), 3600s);
  const std::uint32_t version = get_version();
  forward(invite_.make_response(180, "", "b"));
  EXPECT_EQ(get_version(), version);
  // The second tag shows that the call has forked.
  for (const char* tag : {"c", "c", "d"}) forward(invite_.make_response(180, "", tag));
  EXPECT_EQ(get_version(), version + 1);
}

TEST_F(SipKeys, CopiesDoNotReviveAnEndedCall) {
  accept_call();
  forward(make_request("BYE", 2));
  for (const SipMessage& message :
       {invite_, invite_.make_response(200, make_sdp(5000), "b"), invite_.make_response(200, make_sdp(6000), "c")}) {
    EXPECT_THAT(get_sdp(forward(message)), HasSubstr("has ended"));
  }
}

TEST_F(SipKeys, CallThatBeganWithoutThemContinues) {
  send_offer(invite_.keys, invite_.sdp, {"provisional"});
  send_answer({"a", "c", "a-1"}, make_sdp(6000), {"provisional"});
  forward(invite_.make_response(200, make_sdp(5000), "b"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  forward(make_request("BYE", 2));
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(SipKeys, ExpectedRefusalDeclinesEveryStream) {
  for (const std::string& sdp :
       {std::string("m=audio 5000 RTP/SAVP 0\r\nc=IN IP4 198.18.0.10\rm=video 5002/2 RTP/SAVP 31"),
        make_sdp(5000, "0\nm=video 5002 RTP/AVP 31", "203.0.113.1")}) {
    call_id += 'x';
    forward(invite_);
    const SipMessage response = invite_.make_response(200, sdp, "b");
    EXPECT_EQ(forward(response).at("result"), "error");
    const Dictionary reply = forward(response, {"expect-refusal"});
    EXPECT_THAT(get_sdp(reply),
                testing::AllOf(HasSubstr("\nm=audio 0 RTP"), HasSubstr("\nm=video 0 RTP"), Not(HasSubstr("500"))));
    EXPECT_TRUE(reply.contains("warning"));
    EXPECT_THAT(get_remote_ports(), ElementsAre(0, 0));
    forward(make_request("BYE", 2));
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(SipKeys, RefusedResponseKeepsTheMediaOfTheCall) {
  accept_call();
  const std::string fax = "v=0\nc=IN IP4 198.18.0.10\nm=image 6000 udptl t38\n";
  for (const SipMessage& response :
       {invite_.make_response(200, fax, "c"), make_request("INVITE", 2).make_response(200, fax)}) {
    EXPECT_THAT(get_sdp(forward(response, {"expect-refusal"})), HasSubstr("m=image 0 udptl t38"));
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  }
  forward(make_request("BYE", 2, "", "a", "c"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(SipKeys, ExpectedRefusalFailsIfTheSdpIsAcceptableOrTheRelayUnavailable) {
  forward(invite_);
  const SipMessage response = invite_.make_response(200, make_sdp(5000), "b");
  EXPECT_THAT(get_sdp(forward(response, {"expect-refusal"})), HasSubstr("is not refused"));
  EXPECT_EQ(find_leg(get_sdp(forward(response))), 0);
  backend.force_response(control::Response{control::Outcome::overloaded, "too many requests are pending"});
  EXPECT_THAT(get_sdp(forward(response, {"expect-refusal"})), HasSubstr("too many requests"));
}

TEST_F(SipKeys, ExpectedRefusalTellsAFullGroupFromAnOutageThatHasJustEnded) {
  const auto send_late_offer = [&](int refusal_count) {
    call_id += 'x';
    backend.refused_creation_count = refusal_count;
    return get_sdp(forward(invite_.make_response(200, make_sdp(5000), "b"), {"expect-refusal"}));
  };
  EXPECT_THAT(send_late_offer(2), HasSubstr("m=audio 0 RTP"));
  EXPECT_THAT(send_late_offer(1), HasSubstr("is not refused"));
}

TEST_F(Dialog, RollbackWithoutSipKeysUndoesAReofferAndNeverEndsTheCall) {
  establish_call();
  send_offer({"a", "b"}, make_sdp(4002));
  send_answer({"a", "b"}, make_sdp(5002), {"provisional"});
  send_offer({"b", "a", "update"}, make_sdp(5004));
  send_answer({"b", "a", "update"}, make_sdp(4004), {"provisional"});
  for (int count = 0; count < 2; ++count) EXPECT_EQ(send_command("rollback", {"b", "a", "update"}).at("result"), "ok");
  send_command("rollback", {"a", "b"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
}

TEST_F(Dialog, DeleteInAResponseIsNoBye) {
  for (const Dictionary& keys : {Dictionary{{"sip-code", 491}}, Dictionary{{"sip-message-type", "sip_reply"}}}) {
    for (const std::string via_branch : {"", "invite"}) {
      call_id += 'x';
      establish_call(via_branch);
      send_command("delete", {"a", "b", via_branch.empty() ? "" : "no-sdp"}, "", keys);
      EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
    }
  }
}

TEST_F(SipKeys, UnofferedCodecKeepsAPayloadTypeThatTheOfferGaveToEvents) {
  const std::string offer = make_sdp(4000, "0 96\na=rtpmap:96 telephone-event/8000");
  const SipMessage invite = make_request("INVITE", 1, offer, "a", "");
  const SipMessage response = invite.make_response(
      200, make_sdp(5000, "96 101\na=rtpmap:96 opus/48000/2\na=rtpmap:101 telephone-event/8000"), "b");
  forward(invite);
  forward(response);
  const proto::Leg leg = get_leg(1);
  EXPECT_EQ(PayloadFormats(leg, LegDirection::from_sbc).find_payload_type(96)->name, "opus");
  EXPECT_THAT(get_sdp(forward(response.make_ack(offer))), HasSubstr("a=rtpmap:96 opus/48000/2"));
}

// Release 0.3.0 has stored such a leg for the exchange above.
TEST_F(SipKeys, AckIsRefusedIfTheStoredCalleeSendsNoVoiceCodec) {
  accept_call();
  proto::Call call = backend.get_call(call_id);
  proto::SignalingState state;
  ASSERT_TRUE(state.ParseFromString(call.signaling_state()));
  *state.mutable_dialogs(0)->mutable_legs(1)->add_sent_codecs() =
      sdp::to_proto(sdp::CodecInfo{"telephone-event", 96, 8000});
  call.set_signaling_state(state.SerializeAsString());
  backend.submit_request(control::UpdateCall{call, get_version()}, [](const control::Response&) {});
  const Dictionary reply = forward(invite_.make_response(200, "", "b").make_ack(invite_.sdp));
  EXPECT_THAT(boost::json::serialize(reply), HasSubstr("no voice codec"));
}

TEST_F(SipKeys, FirstOfManyForksWithManyFormatsAcceptsWithoutSdp) {
  std::string payload_types = "0";
  std::string attributes;
  for (int type = 96; type < 108; ++type) {
    payload_types += fmt::format(" {}", type);
    attributes += fmt::format("\na=rtpmap:{0} codec-{0}/16000\na=fmtp:{0} mode-change-capability=2;max-red=0", type);
  }
  const SipMessage invite = make_request("INVITE", 1, make_sdp(4000, payload_types + attributes), "a", "");
  forward(invite);
  for (int index = 0; index < 30; ++index)
    forward(invite.make_response(183, make_sdp(5000 + 2 * index, payload_types + attributes), std::to_string(index)));
  forward(invite.make_response(200, "", "0"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_LE(backend.get_call(call_id).signaling_state().size(), 16384);
}

TEST_F(SipKeys, EvictedForkIsNotTakenForTheConnectedOne) {
  forward(invite_);
  for (int index = 0; index < 33; ++index)
    forward(invite_.make_response(183, make_sdp(5000 + 2 * index), std::to_string(index)));
  for (int index = 1; index < 32; ++index) forward(invite_.make_response(486, "", std::to_string(index)));
  EXPECT_THAT(get_sdp(forward(invite_.make_response(200, "", "0"))), HasSubstr("has no answer"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(0, 0));
}

TEST_F(SipKeys, ForkThatHasTimedOutIsNotTakenForTheConnectedOne) {
  forward(invite_);
  forward(invite_.make_response(183, make_sdp(5000), "b"));
  forward(invite_.make_response(183, make_sdp(6000), "c"));
  forward(invite_.make_response(408, "", "b"));
  forward(invite_.make_response(200, "", "b"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(0, 0));
}

TEST_F(SipKeys, NoCopyUndoesARecordingCommand) {
  const SipMessage reinvite = make_request("INVITE", 2, make_sdp(4000));
  const SipMessage late_response = invite_without_sdp_.make_response(200, make_sdp(5000), "b");
  const std::vector<std::vector<SipMessage>> flows = {
      {invite_, invite_.make_response(183, make_sdp(5000), "b"), invite_.make_response(200, make_sdp(5000), "b"),
       reinvite, reinvite.make_response(200, make_sdp(5000))},
      {invite_without_sdp_.make_response(183, make_sdp(5000), "b"), late_response,
       late_response.make_ack(invite_.sdp)}};
  for (const bool is_on : {true, false}) {
    const boost::json::array flags{is_on ? "record-call=on" : "record-call=off"};
    for (const std::vector<SipMessage>& flow : flows) {
      call_id += 'x';
      for (std::size_t count = 1; count <= flow.size(); ++count) {
        forward(flow[count - 1], flags);
        send_command(is_on ? "stop recording" : "start recording");
        for (const SipMessage& copy : std::span(flow).first(count)) {
          forward(copy, flags);
          EXPECT_NE(backend.get_call(call_id).service().record(), is_on) << count << copy.method << copy.status_code;
        }
      }
    }
  }
}

TEST_F(SipKeys, NewOfferStartsAStoppedRecording) {
  forward(invite_, {"record-call"});
  forward(invite_.make_response(200, make_sdp(5000), "b"));
  send_command("stop recording");
  forward(make_request("INVITE", 2, invite_.sdp), {"record-call"});
  EXPECT_TRUE(backend.get_call(call_id).service().record());
}

TEST_F(SipKeys, CopyThatTheLaterStateRulesOutIsNotRefusedForGood) {
  backend.allow_direct_calls();
  const std::string no_streams = "v=0\r\no=- 1 1 IN IP4 198.18.0.10\r\ns=-\r\nt=0 0\r\n";
  const SipMessage invite = make_request("INVITE", 1, no_streams, "a", "");
  const SipMessage response = invite.make_response(200, no_streams, "b");
  const SipMessage reinvite = make_request("INVITE", 2, make_sdp(4000));
  for (const SipMessage& message : {invite, response, reinvite, reinvite.make_response(200, make_sdp(5000))})
    forward(message);
  for (const SipMessage& copy : {response, response.make_ack("malformed")}) {
    EXPECT_THAT(get_sdp(forward(copy)), HasSubstr("m=audio 0 "));
    EXPECT_EQ(forward(copy, {"expect-refusal"}).at("result"), "error");
  }
  const SipMessage provisional = invite.make_response(183, "malformed", "b");
  EXPECT_EQ(forward(provisional).at("result"), "error");
  EXPECT_EQ(forward(provisional, {"expect-refusal"}).at("result"), "error");
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(SipKeys, InviteAfterAChallengeTakesItsEndpoint) {
  const SipMessage late_offer = make_request("INVITE", 2, "", "a", "").make_response(200, make_sdp(5000), "b");
  for (const SipMessage& offer : {late_offer, make_request("INVITE", 2, make_sdp(5000), "a", "")}) {
    start_newer_call(5000);
    call_id += 'x';
    const SipMessage challenge = invite_.make_response(407, "", "proxy");
    if (offer.status_code == 0) forward(invite_);
    for (const SipMessage& message : {challenge, challenge.make_ack(), offer}) forward(message);
    EXPECT_FALSE(is_detached(call_id, 0));
    EXPECT_TRUE(is_detached("newer", 0));
    send_command("delete");
    backend.submit_request(control::DeleteCall{"newer"}, [](const control::Response&) {});
    backend.advance_time(1min);
  }
}

TEST_F(SipKeys, CopyOfAFailedInviteTakesNoEndpoint) {
  forward(invite_);
  send_with_sip_keys(*this, "delete", invite_);
  ASSERT_THAT(get_remote_ports(), IsEmpty());
  start_newer_call(4000);
  forward(invite_);
  EXPECT_FALSE(is_detached("newer", 0));
}

TEST_F(SipKeys, SecondCommandForAResponseAddsAnOption) {
  accept_call();
  for (const bool is_copy : {false, true}) {
    forward(invite_.make_response(200, make_sdp(5000), "b"), {"record-call"});
    EXPECT_NE(backend.get_call(call_id).service().record(), is_copy);
    send_command("stop recording");
  }
}

TEST_F(SipKeys, FurtherTargetMayKeepTheTagOfTheFailedOne) {
  forward(invite_);
  forward(invite_.make_response(503, "", "b"));
  const SipMessage early_answer = invite_.make_response(183, make_sdp(5000), "b");
  EXPECT_EQ(forward(early_answer).at("result"), "error");
  EXPECT_EQ(send_with_sip_keys(*this, "query", invite_without_sdp_).at("result"), "ok");
  forward(early_answer);
  forward(invite_.make_response(200, "", "b"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(SipKeys, NewTagContinuesADialogOnlyWithoutASignOfAnotherFork) {
  for (const auto& [ringing_tag, fork_flag, contact_flag, expected_port] :
       {std::tuple("b", "fork-branch=1", "fork-contact=1", 5000),
        {"b", "fork-branch=2", "fork-contact=1", 0},
        {"b", "fork-branch=1", "fork-contact=2", 0},
        {"c", "fork-branch=1", "fork-contact=1", 0}}) {
    call_id += 'x';
    forward(invite_);
    forward(invite_.make_response(180, "", ringing_tag), {"fork-branch=1"});
    forward(invite_.make_response(183, make_sdp(5000), "b"), {"fork-branch=1", "fork-contact=1"});
    forward(invite_.make_response(200, "", "c"), {fork_flag, contact_flag});
    EXPECT_EQ(get_leg(1).remote().port(), expected_port) << ringing_tag << fork_flag << contact_flag;
    EXPECT_THAT(backend.get_call(call_id).candidate_legs(), IsEmpty());
  }
}

TEST_F(SipKeys, CopiesFromAFailedTargetDoNotAffectItsRetryWithTheSameTag) {
  const std::vector<std::pair<SipMessage, const char*>> flow = {
      {invite_.make_response(183, make_sdp(6000), "b"), "fork-branch=1"},
      {invite_.make_response(503, "", "b"), "fork-branch=1"},
      {invite_.make_response(183, make_sdp(5000), "b"), "fork-branch=2"},
      {invite_.make_response(200, "", "b"), "fork-branch=2"}};
  for (const std::size_t first_index : {0, 1}) {
    for (const std::size_t copy_index : {2, 3}) {
      call_id += 'x';
      forward(invite_);
      for (std::size_t index = first_index; index < flow.size(); ++index) {
        if (index == 2) send_with_sip_keys(*this, "query", invite_without_sdp_);
        for (std::size_t copied = first_index; index == copy_index && copied < 2; ++copied)
          forward(flow[copied].first, {flow[copied].second});
        forward(flow[index].first, {flow[index].second});
      }
      EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000)) << first_index << copy_index;
    }
  }
}

TEST_F(SipKeys, FinalResponseWhoseAnswerIsLostIsRefusedForGood) {
  const auto send_query = [&](const char* tag, bool expects_refusal) {
    boost::json::array flags{"refuse-lost-answer"};
    if (expects_refusal) flags.emplace_back("expect-refusal");
    return forward(invite_.make_response(200, "", tag), flags).at("result") == "ok";
  };
  // An evicted fork, one that has timed out, and one that is unknown.
  for (const auto& [fork_count, tag] : {std::pair(33, "0"), {1, "0"}, {2, "other"}}) {
    call_id += 'x';
    forward(invite_);
    for (int index = 0; index < fork_count; ++index)
      forward(invite_.make_response(183, make_sdp(5000 + 2 * index), std::to_string(index)));
    if (fork_count == 1) forward(invite_.make_response(408, "", tag));
    EXPECT_FALSE(send_query(tag, false)) << fork_count;
    for (int count = 0; count < 2; ++count) EXPECT_TRUE(send_query(tag, true)) << fork_count;
    EXPECT_THAT(get_remote_ports(), ElementsAre(0, 0));
  }
  // The call is unknown, has had no answer, and has one.
  for (const int message_count : {0, 1, 2}) {
    call_id += 'x';
    if (message_count > 0) forward(invite_);
    if (message_count > 1) forward(invite_.make_response(183, make_sdp(5000), "b"));
    EXPECT_FALSE(send_query("b", true)) << message_count;
    for (int count = 0; count < 2; ++count) EXPECT_TRUE(send_query("b", false)) << message_count;
  }
}

TEST_F(SipKeys, SdpWithThousandsOfLinesIsRefusedWithinOneDatagram) {
  for (const auto& [line, count] : {std::pair("c=\n", 5000), {"m=\n", 5000}, {"m=\n", 64}}) {
    SipMessage invite = invite_;
    for (int index = 0; index < count; ++index) invite.sdp += line;
    EXPECT_THAT(get_sdp(forward(invite)), HasSubstr("the limits are 1024 and 64")) << line << count;
    forward(invite, {"expect-refusal"});
    EXPECT_LT(replies.at(0).payload.size(), 65507) << line << count;
  }
}

}  // namespace
}  // namespace pomona::test
