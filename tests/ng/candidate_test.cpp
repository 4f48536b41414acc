// Command sequences that have two readings. Each test plays both, which differ only in the media that the SBC sends.
#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

class Candidate : public Dialog {
 protected:
  void delete_call(const std::string& id) {
    backend.submit_request(control::DeleteCall{id}, [](const control::Response&) {});
  }

  // The first offer of the current call names `port`, which "newer" holds. It is either a late copy or a retry.
  void expect_offer_to_wait(const DialogKeys& keys, std::uint16_t port) {
    start_newer_call(port);
    EXPECT_THAT(send_offer(keys, make_sdp(port)), HasSubstr("m=audio"));
    expect_holder_to_keep_port(port);
    send_media(call_id, 0, port);
    EXPECT_FALSE(is_detached(call_id, 0));
    EXPECT_TRUE(is_detached("newer", 0));
    delete_call("newer");
    call_id += 'x';
  }

  void expect_holder_to_keep_port(std::uint16_t port) {
    backend.send_media(call_id, 0, port, /*is_holder_heard=*/true);
    EXPECT_TRUE(is_detached(call_id, 0));
    EXPECT_FALSE(is_detached("newer", 0));
    EXPECT_TRUE(backend.is_leg_unconfirmed("newer", 0)) << "if it has ended, its audio must not reach the retry";
  }

  // Fork b has rung on port 5000, then fork c on port 6000, and then the response of b has arrived again.
  void repeat_earlier_forks_response() {
    send_offer({"a"}, make_sdp(4000));
    send_answer({"a", "b"}, make_sdp(5000), {"provisional"});
    send_answer({"a", "c"}, make_sdp(6000), {"provisional"});
    send_answer({"a", "b"}, make_sdp(5000), {"provisional"});
  }

  // The last answer is either a copy of the 183, or a 200 that returns to its SDP.
  void repeat_first_answer() {
    establish_call();
    send_answer({"a", "b"}, make_versioned_sdp(5002, 2));
    send_answer({"a", "b"}, make_sdp(5000));
  }
};

TEST_F(Candidate, CopyOfAProvisionalAnswerDoesNotUndoTheFinalOneWithoutFlags) {
  repeat_first_answer();
  send_media(call_id, 1, 5002);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5002));
}

TEST_F(Candidate, AnswerWithoutFlagsMayReturnToTheFirstSdpOfItsInvite) {
  repeat_first_answer();
  restart_front_end();
  send_media(call_id, 1, 5000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_media(call_id, 1, 5002);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5002)) << "the leg keeps the description that it has lost";
}

TEST_F(Candidate, RejectedReinviteRestoresTheEndpointThatMediaHasSelected) {
  repeat_first_answer();
  send_media(call_id, 1, 5000);
  send_offer({"a", "b", "reinvite"}, make_versioned_sdp(4000, 2));
  send_answer({"a", "b", "reinvite"}, make_versioned_sdp(5004, 3), {"provisional"});
  ASSERT_THAT(get_remote_ports(), ElementsAre(4000, 5004));
  send_command("delete", {"a", "", "reinvite"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Candidate, NewAnswerEndsTheChoice) {
  repeat_first_answer();
  send_offer({"a", "b", "reinvite"}, make_versioned_sdp(4000, 2));
  send_answer({"a", "b", "reinvite"}, make_versioned_sdp(5004, 3));
  for (const std::uint16_t port : {5000, 5002}) send_media(call_id, 1, port);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5004));
}

TEST_F(Candidate, SourceThatNoSdpHasNamedIsNeverSelected) {
  repeat_first_answer();
  send_media(call_id, 1, 7000);
  send_media(call_id, 0, 5000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5002));
}

TEST_F(Candidate, CopyOfAnEarlierForksResponseDoesNotTakeTheEarlyMedia) {
  repeat_earlier_forks_response();
  send_media(call_id, 1, 6000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
  send_final_command("query", {"a", "c"});
  send_media(call_id, 1, 5000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000)) << "a fork that has lost is no candidate";
}

TEST_F(Candidate, ForkThatRepeatsItsResponseGetsTheEarlyMediaOnceItSends) {
  repeat_earlier_forks_response();
  send_media(call_id, 1, 5000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_final_command("query", {"a", "c"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
}

TEST_F(Candidate, ForksRepeatedAnswerWithoutFlagsConnectsAtOnceAndMediaUndoesACopy) {
  establish_call();
  send_answer({"a", "c"}, make_sdp(6000));
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_media(call_id, 1, 6000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
}

TEST_F(Candidate, ForksRepeatedAnswerWaitsAsACandidateIfAnotherCallHoldsItsPort) {
  establish_call();
  send_answer({"a", "c"}, make_sdp(6000));
  start_newer_call(5000);
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
  EXPECT_FALSE(backend.is_leg_unconfirmed("newer", 0));
  send_media(call_id, 1, 5000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_TRUE(is_detached("newer", 0));
}

TEST_F(Candidate, ForkThatMediaHasSelectedGetsNoAudioAfterItsEnd) {
  repeat_earlier_forks_response();
  send_media(call_id, 1, 5000);
  send_command("delete", {"a", "b"});
  EXPECT_NE(get_remote_ports().at(1), 5000U);
  send_media(call_id, 1, 5000);
  EXPECT_NE(get_remote_ports().at(1), 5000U);
}

TEST_F(Candidate, BothLegsGetTheFormatsOfTheSelectedFork) {
  send_offer({"a"}, make_sdp(4000, "0 8"));
  send_answer({"a", "b"}, make_sdp(5000, "8"), {"provisional"});
  send_answer({"a", "c"}, make_sdp(6000, "0"), {"provisional"});
  send_answer({"a", "b"}, make_sdp(5000, "8"), {"provisional"});
  ASSERT_EQ(get_leg(0).codec().name(), "PCMU");
  send_media(call_id, 1, 5000);
  for (const int index : {0, 1}) EXPECT_EQ(get_leg(index).codec().name(), "PCMA");
}

TEST_F(Candidate, CandidateDoesNotTakeItsPortFromACallThatReceivesFromIt) {
  repeat_earlier_forks_response();
  start_newer_call(5000);
  backend.send_media(call_id, 1, 5000, /*is_holder_heard=*/true);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
  EXPECT_FALSE(is_detached("newer", 0));
}

TEST_F(Candidate, ForkThatWasNeverDeletedGetsNoMediaUntilItSends) {
  establish_call();
  send_answer({"a", "c"}, make_sdp(6000));
  send_command("delete", {"a", "c"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 0));
  send_media(call_id, 1, 5000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Candidate, AcceptedForkTakesAnEndpointThatIsARestoredForksCandidate) {
  const auto ring_forks = [this](const std::string& id, std::uint32_t first_port) {
    call_id = id;
    for (const char* via_branch : {"via-1", "via-2"}) send_offer({"a", "", via_branch}, make_sdp(first_port));
    send_answer({"a", "b", "via-1"}, make_sdp(5000), {"provisional"});
    send_answer({"a", "c", "via-2"}, make_sdp(first_port + 2), {"provisional"});
  };
  ring_forks("older", 4000);
  ring_forks("newer", 6000);
  call_id = "older";
  send_command("delete", {"a", "", "via-2"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 0));
  call_id = "newer";
  send_final_command("query", {"a", "b"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(6000, 5000));
  EXPECT_FALSE(is_detached("newer", 1));
}

TEST_F(Candidate, MediaFromItsNewPortIsAcceptedBeforeTheAnswer) {
  for (const bool is_accepted : {true, false}) {
    call_id += 'x';
    establish_call("invite");
    send_offer({"a", "b", "reinvite"}, make_versioned_sdp(4002, 2));
    EXPECT_EQ(backend.get_offered_remote(call_id, 0).port, 4002);
    EXPECT_FALSE(backend.get_offered_remote(call_id, 1).is_specified());
    send_media(call_id, 0, 4002);
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000)) << "only the answer changes the destination";
    if (is_accepted) {
      send_answer({"a", "b", "reinvite"}, make_sdp(5000));
    } else {
      send_command("delete", {"a", "", "reinvite"});
    }
    EXPECT_THAT(get_remote_ports(), ElementsAre(is_accepted ? 4002 : 4000, 5000));
    EXPECT_THAT(backend.get_call(call_id).candidate_legs(), IsEmpty());
  }
}

TEST_F(Candidate, AnsweredCallIsReattachedAfterTheHolderOfItsPortEnds) {
  send_offer({"a", "", "invite"}, make_sdp(4000), {"provisional"});
  start_newer_call(4000);
  send_final_command("answer", {"a", "b", "invite"}, make_sdp(5000));
  delete_call("newer");
  ASSERT_TRUE(is_detached(call_id, 0));
  send_media(call_id, 0, 4000);
  EXPECT_FALSE(is_detached(call_id, 0));
}

TEST_F(Candidate, OfferThatAByeHasOvertakenTakesNoEndpointWithoutFlags) {
  send_command("delete", {"a", "b", "bye"});
  expect_offer_to_wait({"a", "", "invite"}, 4000);
}

TEST_F(Candidate, RetryWithoutAViaBranchGetsThePortOfAStaleCall) {
  send_command("delete", {"a"});
  expect_offer_to_wait({"a"}, 4000);
}

TEST_F(Candidate, OfferWaitsAfterAnyDeleteOfItsCallId) {
  for (const auto& [delete_branch, offer_branch] :
       {std::pair{"", "invite"}, {"invite", ""}, {"invite", "invite"}, {"invite", "retry"}}) {
    for (const bool was_known : {false, true}) {
      if (was_known) send_offer({"a", "", delete_branch}, make_sdp(4000));
      send_command("delete", {"a", "", delete_branch});
      expect_offer_to_wait({"a", "", offer_branch}, 4000);
    }
  }
  send_final_command("delete", {"a", "b", "bye"});
  expect_offer_to_wait({"a", "", "invite"}, 4000);
  send_command("delete", {"a", "", "invite"});
  expect_offer_to_wait({"b", "a", "invite"}, 5000);
}

TEST_F(Candidate, RetryGetsAFreePortAtOnce) {
  send_command("delete", {"a"});
  EXPECT_EQ(find_leg(send_offer({"a"}, make_sdp(4000))), 1);
  EXPECT_FALSE(is_detached(call_id, 0));
  EXPECT_FALSE(backend.is_leg_unconfirmed(call_id, 0));
}

TEST_F(Candidate, PossibleCopyIsRefusedOnThePortOfALegThatOnlyReceives) {
  call_id = "listener";
  send_offer({"x"}, make_sdp(4000, "0\na=recvonly"));
  call_id = "ended";
  send_command("delete", {"a"});
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000)), HasSubstr("has ended"));
  EXPECT_FALSE(is_detached("listener", 0));
  EXPECT_FALSE(backend.is_leg_unconfirmed("listener", 0));
}

// An offer has no timestamp, so without its tombstone it is identical to that of a new call.
TEST_F(Candidate, OfferThatIsRepeatedAfterTheTombstoneLifetimeLosesItsPortAndIsReaped) {
  const std::string offer = encode_command("offer", {"a"}, make_sdp(4000));
  ASSERT_THAT(send_datagram(offer), HasSubstr("m=audio"));
  send_command("delete", {"a"});
  start_newer_call(4000);
  send_datagram(offer);
  ASSERT_FALSE(backend.find_record(call_id));
  // A step of 1 s or more counts as a stall, during which no tombstone expires.
  for (auto elapsed = 0ms; elapsed <= control::Config().tombstone_lifetime; elapsed += 500ms) {
    backend.advance_time(500ms);
  }
  send_datagram(offer);
  ASSERT_TRUE(is_detached("newer", 0));
  send_media("newer", 0, 4000);
  EXPECT_FALSE(is_detached("newer", 0));
  EXPECT_TRUE(is_detached(call_id, 0)) << "media does not end a call";
  const TimePoint expiry_time{1h};
  for (const rules::Leg& leg : backend.get_rule_legs(call_id)) {
    backend.report_idle_leg({leg.slot, leg.ssrc, expiry_time, expiry_time});
  }
  EXPECT_FALSE(backend.find_record(call_id));
}

}  // namespace
}  // namespace pomona::test
