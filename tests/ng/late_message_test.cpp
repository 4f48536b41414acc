// SIP messages that are repeated, late, or from a fork that has lost.
#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

using LateMessage = Dialog;

TEST_F(LateMessage, LosingForksAnswerToAnUpdateConnectsNothing) {
  for (const char* flag : {"final", ""}) {
    call_id += 'x';
    establish_call("invite");
    send_offer({"a", "b", "update"}, make_versioned_sdp(4000, 2));
    send_answer({"a", "c", "invite"}, make_sdp(6000), {flag});
    start_newer_call(5000);
    for (int count = 0; count < 2; ++count) {
      EXPECT_EQ(find_leg(send_answer({"a", "b", "update"}, make_versioned_sdp(5000, 2))), 0);
      EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
    }
  }
}

TEST_F(LateMessage, EarlyMediaDoesNotTakeTheCallFromAnAcceptedFork) {
  send_offer({"a"}, make_sdp(4000));
  send_answer({"a", "b"}, make_sdp(5000), {"final"});
  send_answer({"a", "c"}, make_sdp(6000), {"provisional"});
  send_answer({"a", "b"}, make_sdp(5002), {"provisional"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(LateMessage, AnswerIsRepeatedAfterSeveralReinvites) {
  for (const bool has_via_branch : {true, false}) {
    call_id += 'x';
    establish_call();
    const auto make_keys = [&](int version) {
      return DialogKeys{"a", "b", has_via_branch ? std::to_string(version) : ""};
    };
    for (const int version : {2, 4, 6}) {
      send_offer(make_keys(version), make_versioned_sdp(4000, version));
      send_answer(make_keys(version), make_versioned_sdp(5000 + version, version));
    }
    send_answer(make_keys(2), make_versioned_sdp(5002, 2));
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5006));
  }
}

TEST_F(LateMessage, RepeatedAnswerChangesNothingIfOnlyItsReusedPortShowsItsAge) {
  for (const char* winner_tag : {"b", "c"}) {
    call_id += 'x';
    establish_call();
    send_answer({"a", winner_tag}, make_sdp(5002));
    start_newer_call(5000);
    EXPECT_EQ(find_leg(send_answer({"a", "b"}, make_sdp(5000))), 0);
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5002));
    EXPECT_FALSE(is_detached("newer", 0));
    backend.submit_request(control::DeleteCall{"newer"}, [](const control::Response&) {});
  }
}

TEST_F(LateMessage, LateOfferAndItsAckAreRepeatedDuringAReinvite) {
  const std::string inactive_sdp = make_sdp(4000, "0\na=inactive");
  const std::string forwarded = send_offer({"b", "a", "invite"}, make_sdp(5000));
  send_answer({"b", "a", "ack"}, inactive_sdp);
  send_offer({"a", "b", "reinvite"}, make_sdp(4000));
  EXPECT_EQ(send_offer({"b", "a", "invite"}, make_sdp(5000)), forwarded);
  send_answer({"a", "b", "reinvite"}, make_sdp(5000));
  send_answer({"b", "a", "ack"}, inactive_sdp);
  EXPECT_EQ(get_leg(1).direction(), proto::SENDRECV);
  send_offer({"b", "a", "rejected"}, make_sdp(5002));
  send_answer({"b", "a", "ack"}, inactive_sdp);
  EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 4000));
}

TEST_F(LateMessage, OfferWhoseRejectionWasNotReportedIsNotAnsweredLater) {
  establish_call("invite");
  send_offer({"a", "b", "rejected"}, make_sdp(4002));
  send_offer({"b", "a", "accepted"}, make_sdp(5000));
  send_answer({"b", "a", "accepted"}, make_sdp(4000));
  send_answer({"a", "b", "ack"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_offer({"a", "b", "also-rejected"}, make_sdp(4004));
  backend.advance_time(33s);
  send_answer({"a", "b", "refresh"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(LateMessage, RejectionIsRepeatedAfterTheNextReinvite) {
  establish_call("invite");
  for (const char* via_branch : {"first", "second", "third"}) {
    send_offer({"a", "b", via_branch}, make_sdp(4002));
    send_command("delete", {"a", "", "first"});
  }
  send_answer({"a", "b", "third"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5000));
}

TEST_F(LateMessage, ReinviteThatCrossesTheByeCreatesNoCall) {
  establish_call();
  send_command("delete", {"a"});
  restart_front_end();
  EXPECT_THAT(send_offer({"b", "a"}, make_sdp(5000)), HasSubstr("has ended"));
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(LateMessage, ReinviteDoesNotReviveACallThatTheOperatorHasDeleted) {
  establish_call("invite");
  backend.submit_request(control::DeleteCall{call_id}, [](const control::Response&) {});
  EXPECT_THAT(send_offer({"b", "a", "reinvite"}, make_sdp(5000)), HasSubstr("has ended"));
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(LateMessage, RetryMayReuseTheTagsOfAnUnansweredLateOffer) {
  send_offer({"b", "a"}, make_sdp(5000));
  send_command("delete", {"a"});
  send_offer({"b", "a"}, make_sdp(5000));
  send_answer({"b", "a"}, make_sdp(4000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 4000));
}

TEST_F(LateMessage, RetryMayReuseTheTagsOfAnAnsweredEarlyDialog) {
  for (const char* flag : {"provisional", "final"}) {
    call_id += 'x';
    send_offer({"b", "a", "invite"}, make_sdp(5000), {"provisional"});
    send_answer({"b", "a", "prack"}, make_sdp(4000));
    send_command("delete", {"a", "", "invite"});
    EXPECT_THAT(send_offer({"b", "a", "invite"}, make_sdp(5000), {flag}), HasSubstr("has ended"));
    EXPECT_THAT(send_offer({"a", "b", "update"}, make_sdp(4000)), HasSubstr("has ended"));
    send_offer({"b", "a", "retry"}, make_sdp(5000), {flag});
    send_answer({"b", "a", "ack"}, make_sdp(4000));
    EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 4000));
    send_command("delete");
  }
}

TEST_F(LateMessage, FinalOfferMayReturnToTheSdpOfAnEarlierProvisionalOne) {
  send_offer({"b", "a", "invite"}, make_sdp(5000), {"provisional"});
  send_offer({"b", "a", "invite"}, make_versioned_sdp(5002, 2), {"provisional"});
  const std::string forwarded = send_offer({"b", "a", "invite"}, make_sdp(5000), {"final"});
  send_offer({"b", "a", "invite"}, make_versioned_sdp(5002, 2), {"provisional"});
  EXPECT_EQ(send_offer({"b", "a", "invite"}, make_sdp(5000), {"final"}), forwarded);
  send_answer({"b", "a", "ack"}, make_sdp(4000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 4000));
  EXPECT_FALSE(backend.is_leg_unconfirmed(call_id, 0));
}

TEST_F(Dialog, NoCopyUndoesAStopOfTheRecording) {
  const std::vector<std::tuple<std::string, DialogKeys, std::uint32_t>> commands = {
      {"offer", {"a", "", "invite"}, 4000},
      {"answer", {"a", "b", "invite"}, 5000},
      {"offer", {"a", "b", "reinvite"}, 4000},
      {"answer", {"a", "b", "reinvite"}, 5000}};
  for (const auto& [name, keys, port] : commands) {
    for (const bool is_copy : {false, true}) {
      send_command(name, keys, make_sdp(port), {{"record-call", "on"}});
      EXPECT_NE(backend.get_call(call_id).service().record(), is_copy) << name << keys.via_branch;
      send_command("stop recording");
    }
  }
}

}  // namespace
}  // namespace pomona::test
