// Calls with several dialogs.
#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

TEST_F(Dialog, DeletingLosingForkTwiceKeepsCall) {
  fork_call();
  send_answer({"a", "b", "via-1"}, make_sdp(5000));
  send_answer({"a", "c", "via-2"}, make_sdp(6000));
  send_command("delete", {"a", "", "via-1"});
  send_command("delete", {"a", "", "via-1"});
  EXPECT_THAT(send_answer({"a", "b", "via-1"}, make_sdp(5000)), HasSubstr("has no offer"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
  send_command("delete", {"c", "", "bye"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, FailedForkRestoresEarlyMediaOfTheOther) {
  fork_call();
  send_answer({"a", "b", "via-1"}, make_sdp(5000));
  send_answer({"a", "c", "via-2"}, make_sdp(6000));
  send_command("delete", {"a", "c", "via-2"});
  send_media(call_id, 1, 5000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_command("delete", {"a", "", "via-1"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, NewOfferReusesDeletedViaBranch) {
  fork_call();
  send_command("delete", {"a", "busy", "via-1"});
  send_offer({"a", "", "via-1"}, make_sdp(4000));
  send_command("delete", {"a", "", "via-2"});
  send_command("delete", {"a", "", "via-1"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, EarlyDialogsDoNotCrowdOutTheWinner) {
  for (const std::size_t parameter_size : {1, 2000}) {
    call_id += 'x';
    send_offer({"a", "", "invite"}, make_sdp(4000, "0 8\na=fmtp:8 " + std::string(parameter_size, 'x')));
    for (int index = 0; index < 50; ++index) {
      send_answer({"a", std::to_string(index), "invite"}, make_sdp(5000 + 2 * index), {"provisional"});
    }
    send_answer({"a", "winner", "invite"}, make_sdp(6000), {"final"});
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
  }
}

TEST_F(Dialog, ByeEndsOnlyItsDialogWhileAnotherIsConfirmed) {
  for (const auto& [keys, remaining_tag, remaining_port] : std::vector<std::tuple<DialogKeys, std::string, int>>{
           {{"a", "c", "bye"}, "b", 5000}, {{"c", "a", "bye"}, "b", 5000}, {{"a", "b", "bye"}, "c", 6000}}) {
    accept_two_forks();
    send_answer({"a", "early", "invite"}, make_sdp(7000));
    for (int count = 0; count < 2; ++count) send_final_command("delete", keys);
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, remaining_port));
    send_final_command("delete", {"a", remaining_tag, "second-bye"});
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(Dialog, ByeDeletesCallWhoseAnswerNeverArrived) {
  send_offer({"a", "", "invite"}, make_sdp(4000));
  send_final_command("delete", {"a", "b", "bye"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, RetransmittedResponseDoesNotReviveAnEndedDialog) {
  accept_two_forks();
  send_final_command("delete", {"a", "c", "bye"});
  for (const auto& [name, keys] : {std::pair{"answer", DialogKeys{"a", "c", "invite"}}, {"offer", {"c", "a"}}}) {
    EXPECT_THAT(get_sdp(send_final_command(name, keys, make_sdp(6000))), HasSubstr("has ended"));
  }
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Dialog, ByeForOneOfTwoLateOffersKeepsTheOther) {
  send_final_command("offer", {"b", "a"}, make_sdp(5000));
  send_final_command("offer", {"c", "a"}, make_sdp(6000));
  send_answer({"c", "a"}, make_sdp(4000));
  send_final_command("delete", {"a", "c", "bye"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(0, 0));
  send_answer({"b", "a"}, make_sdp(4000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 4000));
}

TEST_F(Dialog, RestoredForkDoesNotDetachANewerCall) {
  accept_two_forks();
  start_newer_call(5000);
  send_final_command("delete", {"a", "c", "bye"});
  EXPECT_FALSE(is_detached("newer", 0));
  EXPECT_TRUE(is_detached(call_id, 1));
}

TEST_F(Dialog, RestoredRtcpEndpointDoesNotDetachANewerCall) {
  fork_call();
  send_answer({"a", "b", "via-1"}, make_sdp(5000, "0\na=rtcp:7000"));
  send_answer({"a", "c", "via-2"}, make_sdp(6000));
  start_newer_call(7000);
  send_command("delete", {"a", "", "via-2"});
  EXPECT_FALSE(is_detached("newer", 0));
  EXPECT_FALSE(is_detached(call_id, 1));
}

TEST_F(Dialog, FinalQueryAcceptsALateOfferThatTheAckAnswers) {
  send_offer({"b", "a", "invite"}, make_sdp(5000), {"provisional"});
  send_offer({"c", "a", "invite"}, make_sdp(6000), {"provisional"});
  EXPECT_TRUE(send_final_command("query", {"a", "b", "invite"}).contains("totals"));
  send_answer({"b", "a", "ack"}, make_sdp(4000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 4000));
  EXPECT_FALSE(backend.get_call(call_id).is_ringing());
}

TEST_F(Dialog, FinalQueryConnectsItsForkAndEndsRinging) {
  send_offer({"a"}, make_sdp(4000));
  const Dictionary provisional = {{"flags", boost::json::array{"provisional"}}};
  send_command("answer", {"a", "b"}, make_sdp(5000), provisional);
  send_command("answer", {"a", "c"}, make_sdp(6000), provisional);
  EXPECT_TRUE(backend.get_call(call_id).is_ringing());
  EXPECT_TRUE(send_final_command("query", {"b", "a"}).contains("totals"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_command("answer", {"a", "b"}, make_sdp(5000), provisional);
  EXPECT_FALSE(backend.get_call(call_id).is_ringing());
}

TEST_F(Dialog, OnlyANewDialogsAnswerReattachesALeg) {
  establish_call();
  start_newer_call(5000);
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_TRUE(is_detached(call_id, 1));
  EXPECT_FALSE(is_detached("newer", 0));
  send_answer({"a", "c"}, make_sdp(5000));
  EXPECT_FALSE(is_detached(call_id, 1));
  EXPECT_TRUE(is_detached("newer", 0));
}

TEST_F(Dialog, RepeatedAnswerOfADeletedForkDoesNotDetachANewerCall) {
  establish_call();
  send_answer({"a", "c"}, make_sdp(5000));
  send_command("delete", {"a", "b"});
  start_newer_call(5000);
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_FALSE(is_detached("newer", 0));
}

TEST_F(Dialog, AnotherForkMayUseTheTagOfADeletedOne) {
  fork_call();
  send_answer({"a", "b", "via-1"}, make_sdp(5000));
  send_command("delete", {"a", "b", "via-1"});
  send_answer({"a", "b", "via-2"}, make_sdp(6000));
  send_offer({"a", "b"}, make_sdp(4002));
  send_answer({"a", "b"}, make_sdp(6000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 6000));
}

TEST_F(Dialog, ByeForAnEarlyDialogKeepsTheOtherFork) {
  for (const DialogKeys& keys : std::vector<DialogKeys>{{"a", "c", "bye"}, {"c", "a", "bye"}}) {
    for (const char* flag : {"provisional", ""}) {
      for (const char* final_command : {"answer", "query"}) {
        send_offer({"a", "", "invite"}, make_sdp(4000));
        send_answer({"a", "b", "invite"}, make_sdp(5000), {flag});
        send_answer({"a", "c", "invite"}, make_sdp(6000), {flag});
        for (int count = 0; count < 2; ++count) send_final_command("delete", keys);
        EXPECT_THAT(send_answer({"a", "c", "invite"}, make_sdp(6000), {flag}), HasSubstr("has ended"));
        EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 0));
        send_final_command(final_command, {"a", "b", "invite"}, make_sdp(5000));
        EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
        send_final_command("delete", {"b", "a", "second-bye"});
        EXPECT_THAT(get_remote_ports(), IsEmpty());
      }
    }
  }
}

TEST_F(Dialog, RingingCallOutlivesItsOnlyEarlyDialog) {
  for (const DialogKeys& keys : std::vector<DialogKeys>{{"a", "b", "bye"}, {"b", "a", "bye"}, {"a", "no-sdp", "bye"}}) {
    send_offer({"a", "", "invite"}, make_sdp(4000), {"provisional"});
    if (keys.to_tag != "no-sdp") send_answer({"a", "b", "invite"}, make_sdp(5000), {"provisional"});
    send_final_command("delete", keys);
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 0));
    send_final_command("answer", {"a", "c", "invite"}, make_sdp(6000));
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
    send_final_command("delete", {"a", "c", "second-bye"});
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(Dialog, RingingCallOutlivesTheEarlyDialogOfALateOffer) {
  send_offer({"b", "a", "invite"}, make_sdp(5000), {"provisional"});
  send_answer({"b", "a", "prack"}, make_sdp(4000));
  send_final_command("delete", {"a", "b", "bye"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(0, 0));
  EXPECT_EQ(find_leg(send_offer({"c", "a", "invite"}, make_sdp(6000), {"final"})), 1);
  send_answer({"c", "a", "ack"}, make_sdp(4000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(6000, 4000));
}

TEST_F(Dialog, RefusedOfferInAFinalResponseDoesNotConnectItsFork) {
  establish_call();
  send_answer({"a", "c"}, make_sdp(6000));
  EXPECT_THAT(send_offer({"b", "a"}, make_sdp(5000), {"final", "RTP/SAVP"}), HasSubstr("not supported"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
}

TEST_F(Dialog, ByeEndsACallWhoseCalleeChangedItsTag) {
  for (const DialogKeys& keys : {DialogKeys{"a", "changed-tag"}, DialogKeys{"changed-tag", "a"}}) {
    establish_call();
    send_final_command("query", keys);
    send_final_command("delete", keys);
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(Dialog, ReinviteConnectsADialogWhoseFinalResponseHasNoAnswer) {
  for (const bool is_from_caller : {true, false}) {
    call_id = is_from_caller ? "first" : "second";
    send_offer({"a", "", "invite"}, make_sdp(4000), {"provisional"});
    const Dictionary reply = send_final_command("query", {"a", "b", "invite"});
    EXPECT_EQ(reply.at("result"), "ok");
    EXPECT_THAT(std::string(reply.at("warning").as_string()), HasSubstr("has no answer"));
    EXPECT_THAT(get_remote_ports(), ElementsAre(0, 0));
    const DialogKeys keys = is_from_caller ? DialogKeys{"a", "b", "reinvite"} : DialogKeys{"b", "a", "reinvite"};
    send_offer(keys, make_sdp(is_from_caller ? 4000 : 5000));
    send_answer(keys, make_sdp(is_from_caller ? 5000 : 4000));
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
    send_final_command("delete", {"a", "b"});
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(Dialog, ReofferOvertakesTheAnswerOfItsSender) {
  fork_call();
  EXPECT_EQ(find_leg(send_offer({"b", "a", "update"}, make_sdp(5002))), 0);
  EXPECT_EQ(find_leg(get_sdp(send_final_command("answer", {"a", "b", "via-1"}, make_sdp(5000)))), 0);
  send_command("delete", {"a", "", "via-2"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_EQ(find_leg(send_answer({"b", "a", "update"}, make_sdp(4002))), 1);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
  send_final_command("delete", {"a", "b"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, RejectedReofferOvertakesTheAnswerOfItsSender) {
  for (const bool is_rejected_first : {false, true}) {
    call_id = is_rejected_first ? "first" : "second";
    send_offer({"a", "", "invite"}, make_sdp(4000), {"provisional"});
    send_answer({"a", "c", "invite"}, make_sdp(6000), {"provisional"});
    send_offer({"b", "a", "update"}, make_sdp(5002));
    if (is_rejected_first) send_command("delete", {"b", "", "update"});
    send_final_command("answer", {"a", "b", "invite"}, make_sdp(5000));
    send_command("delete", {"b", "", "update"});
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
    send_final_command("delete", {"a", "b"});
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(Dialog, ReofferOvertakesAFinalResponseWithoutAnAnswer) {
  send_offer({"a", "", "invite"}, make_sdp(4000), {"provisional"});
  send_offer({"b", "a", "update"}, make_sdp(5000));
  EXPECT_EQ(send_final_command("query", {"b", "a", "invite"}).at("result"), "ok");
  send_answer({"b", "a", "update"}, make_sdp(4000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Dialog, ByeEndsADialogWhoseFinalResponseHasNoAnswer) {
  send_offer({"a", "", "invite"}, make_sdp(4000), {"provisional"});
  send_final_command("query", {"b", "a", "invite"});
  send_final_command("delete", {"b", "a"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, FinalResponseWithoutAnyAnswerIsAnErrorIfFatal) {
  send_offer({"a"}, make_sdp(4000));
  EXPECT_THAT(get_sdp(send_command("query", {"a", "b"}, "", {{"flags", boost::json::array{"final", "fatal"}}})),
              HasSubstr("has no answer"));
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_EQ(send_final_command("query", {"a", "changed-tag"}).at("result"), "ok");
}

TEST_F(Dialog, NewTagContinuesAnEarlyDialogOnlyOnceItsEndpointSends) {
  send_offer({"a"}, make_sdp(4000), {"provisional"});
  send_answer({"a", "b"}, make_sdp(5000), {"provisional"});
  send_final_command("query", {"a", "changed-tag"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 0));
  send_media(call_id, 1, 5000);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Dialog, NewTagContinuesNeitherOfTwoEarlyDialogs) {
  send_offer({"a"}, make_sdp(4000), {"provisional"});
  send_answer({"a", "b"}, make_sdp(5000), {"provisional"});
  send_answer({"a", "c"}, make_sdp(6000), {"provisional"});
  EXPECT_THAT(get_sdp(send_final_command("query", {"a", "changed-tag"})), HasSubstr("has no answer"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(0, 0));
}

}  // namespace
}  // namespace pomona::test
