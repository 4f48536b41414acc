// SIP call flows, as the ng commands that a proxy sends for them.
#include <gtest/gtest-spi.h>

#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

TEST_F(Dialog, BridgesCallerAndCallee) {
  EXPECT_EQ(find_leg(send_offer({"a"}, make_sdp(4000))), 1);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 0));
  EXPECT_EQ(find_leg(send_answer({"a", "b"}, make_sdp(5000))), 0);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_EQ(backend.get_call(call_id).service().type(), proto::Service::TYPE_BRIDGE);
}

TEST_F(Dialog, ByeFromEitherSideDeletesCall) {
  for (const DialogKeys& keys :
       std::vector<DialogKeys>{{}, {"a"}, {"b"}, {"a", "b"}, {"b", "a", "bye"}, {"a", "", "invite"}}) {
    establish_call("invite");
    EXPECT_TRUE(send_command("delete", {"stranger"}).contains("warning"));
    EXPECT_TRUE(send_command("delete", keys).contains("totals"));
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(Dialog, FinalAnswerReplacesEarlyMedia) {
  establish_call();
  EXPECT_EQ(find_leg(send_answer({"a", "b"}, make_sdp(5002))), 0);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5002));
}

TEST_F(Dialog, UpdateDoesNotWaitForTheDrainOfItsOldPort) {
  establish_call();
  const std::string answer = encode_command("answer", {"a", "b"}, make_sdp(5002));
  for (int count = 0; count < 2; ++count) {
    send_datagram(answer);
    EXPECT_FALSE(backend.did_last_request_wait_for_drain());
  }
}

TEST_F(Dialog, ReinviteFromEitherSideKeepsVirtualEndpoints) {
  establish_call();
  EXPECT_EQ(find_leg(send_offer({"b", "a"}, make_sdp(5002, "8"))), 0);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_EQ(find_leg(send_answer({"b", "a"}, make_sdp(4002, "8"))), 1);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
  EXPECT_EQ(get_leg(0).codec().name(), "PCMA");
  EXPECT_EQ(find_leg(send_offer({"a"}, make_sdp(4004))), 1);
  EXPECT_EQ(find_leg(send_answer({"a", "b"}, make_sdp(5004))), 0);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4004, 5004));
}

TEST_F(Dialog, RepeatedOldAnswerDoesNotDisturbTheCalleesReinvite) {
  establish_call();
  send_offer({"b", "a"}, make_sdp(5002));
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_answer({"b", "a"}, make_sdp(4002));
  EXPECT_EQ(find_leg(send_answer({"a", "b"}, make_sdp(5000))), 0);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
}

TEST_F(Dialog, RepeatedOldAnswerDoesNotAnswerTheSameSidesReinvite) {
  send_offer({"a", "", "invite"}, make_sdp(4000));
  send_answer({"a", "b", "invite"}, make_sdp(5000));
  send_offer({"a", "b", "first"}, make_sdp(4002));
  send_answer({"a", "b", "invite"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_answer({"a", "b", "first"}, make_sdp(5002));
  send_answer({"a", "b", "invite"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));

  for (int count = 0; count < 2; ++count) send_offer({"a", "b", "second"}, make_sdp(4004));
  send_answer({"a", "b", "first"}, make_sdp(5002));
  send_command("delete", {"a", "b", "second"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
}

TEST_F(Dialog, LateOfferOfADeletedForkNeedsANewViaBranch) {
  for (const char* to_tag : {"", "b"}) {
    SCOPED_TRACE(to_tag);
    call_id += 'x';
    send_offer({"b", "a", "via-1"}, make_sdp(5000));
    send_offer({"c", "a", "via-2"}, make_sdp(6000));
    send_command("delete", {"a", to_tag, "via-1"});
    EXPECT_EQ(send_command("offer", {"b", "a", "via-1"}, make_sdp(5000)).at("result"), "error");
    send_offer({"b", "a", "via-3"}, make_sdp(5002));
    send_answer({"b", "a", "ack"}, make_sdp(4000));
    EXPECT_THAT(get_remote_ports(), ElementsAre(5002, 4000));
    send_command("delete", {"a"});
  }
}

TEST_F(Dialog, AnswerInAnAckHasItsOwnViaBranch) {
  send_offer({"a", "", "invite"}, make_sdp(4000));
  send_answer({"a", "b", "invite"}, make_sdp(5000));
  send_offer({"b", "a", "reinvite"}, make_sdp(5002));
  send_answer({"b", "a", "ack"}, make_sdp(4002));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
}

TEST_F(Dialog, ReinviteThatFailsAfterItsAnswerKeepsCall) {
  establish_call();
  send_offer({"a", "b", "reinvite"}, make_sdp(4002));
  send_answer({"a", "b", "reinvite"}, make_sdp(5002));
  send_command("delete", {"a", "b", "reinvite"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
  send_command("delete", {"a", "b", "bye"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, FinalResponseRepeatsItsAnswerAfterAnEarlyUpdate) {
  const std::string formats = "8 101\r\na=rtpmap:101 telephone-event/8000\r\na=rtcp-mux";
  send_offer({"a"}, make_sdp(4000, "0 " + formats));
  const std::string early_answer = send_answer({"a", "b"}, make_sdp(5000, formats));
  send_offer({"b", "a"}, make_sdp(5002, formats));
  send_answer({"b", "a"}, make_sdp(4000, formats));
  send_answer({"a", "c"}, make_sdp(6000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
  EXPECT_EQ(send_answer({"a", "b"}, make_sdp(5000, formats)), early_answer);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5002));
}

TEST_F(Dialog, LaterForkAnswersTheInviteAndNotAnotherForksUpdate) {
  send_offer({"a"}, make_sdp(4000, "0 8"));
  send_answer({"a", "b"}, make_sdp(5000));
  send_offer({"a", "b"}, make_sdp(4002));
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_THAT(send_answer({"a", "c"}, make_sdp(6000, "8")), HasSubstr("RTP/AVP 8\r\n"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
}

TEST_F(Dialog, FailureOfTheLastSerialForkDeletesCall) {
  establish_call();
  send_offer({"a"}, make_sdp(4000));
  send_command("delete", {"a"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, RejectedReinviteChangesNothing) {
  establish_call();
  send_offer({"a", "b"}, make_sdp(4002, "9"));
  send_command("delete", {"a"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_EQ(get_leg(0).codec().name(), "PCMU");
  send_command("delete", {"a"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, ReinviteCollisionKeepsCall) {
  establish_call();
  send_offer({"a", "b"}, make_sdp(4002));
  send_offer({"b", "a"}, make_sdp(5002));
  send_command("delete", {"a"});
  send_command("delete", {"b"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Dialog, FirstOfCollidingReinvitesMaySucceed) {
  establish_call();
  send_offer({"a", "b"}, make_sdp(4002));
  send_offer({"b", "a"}, make_sdp(5002));
  send_answer({"a", "b"}, make_sdp(5004));
  send_command("delete", {"b"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5004));
}

TEST_F(Dialog, ViaBranchTellsCancelledReinviteFromBye) {
  establish_call("invite");
  send_offer({"b", "a", "reinvite"}, make_sdp(5002));
  send_command("delete", {"b", "", "reinvite"});
  send_command("delete", {"b", "", "reinvite"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_offer({"b", "a", "second-reinvite"}, make_sdp(5002));
  send_command("delete", {"b", "", "bye"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, ByeLongAfterUnansweredReinviteDeletesCall) {
  establish_call();
  send_offer({"a", "b"}, make_sdp(4002));
  backend.advance_time(33s);
  send_command("delete", {"a"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Dialog, RefusedFaxReinviteKeepsAudio) {
  establish_call();
  EXPECT_THAT(send_offer({"b", "a"}, make_sdp(0, "0\nm=image 5002 udptl t38")), HasSubstr("T.38 is not supported"));
  send_command("delete", {"b"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Dialog, ReinviteThatTheGroupRefusesKeepsCall) {
  establish_call();
  const std::string request = encode_command("offer", {"a", "b"}, make_sdp(4002), {{"cost", 1'000'000}});
  for (int count = 0; count < 2; ++count) EXPECT_THAT(send_datagram(request), HasSubstr("no free capacity"));
  send_command("delete", {"a"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Dialog, HoldsAndResumes) {
  establish_call();
  for (const std::string& hold : {make_sdp(4000, "0\na=sendonly"), make_sdp(4000, "0", "0.0.0.0")}) {
    const std::string forwarded = send_offer({"a", "b"}, hold);
    EXPECT_THAT(forwarded, HasSubstr("a=sendonly"));
    EXPECT_EQ(find_leg(forwarded), 1);
    EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "0\na=recvonly")), HasSubstr("a=recvonly"));
    EXPECT_EQ(get_leg(0).direction(), proto::SENDONLY);
    EXPECT_EQ(to_string(to_endpoint(get_leg(0).remote())), "198.18.0.10:4000");
    establish_call();
    EXPECT_EQ(get_leg(0).direction(), proto::SENDRECV);
  }
}

TEST_F(Dialog, ZeroAddressAnswerToAHoldIsInactive) {
  establish_call();
  send_offer({"a", "b"}, make_sdp(4000, "0\na=sendonly"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, "0", "0.0.0.0")), HasSubstr("a=inactive"));
}

TEST_F(Dialog, PayloadTypeThatConflictsWithRtcpIsRemoved) {
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000, "0 94\na=rtpmap:94 telephone-event/8000")), HasSubstr("RTP/AVP 0\r\n"));
  const std::string offer = make_sdp(4000, "0 95\na=rtpmap:95 telephone-event/8000");
  EXPECT_THAT(send_offer({"a"}, offer + "a=rtcp-mux\r\n"), HasSubstr("RTP/AVP 0\r\n"));
  EXPECT_THAT(send_offer({"a"}, offer, {"rtcp-mux-offer"}), HasSubstr("RTP/AVP 0\r\n"));
}

TEST_F(Dialog, TelephoneEventWithPayloadType95IsKeptWithoutRtcpMux) {
  constexpr std::string_view kFormats = "0 95\na=rtpmap:95 telephone-event/8000";
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000, kFormats)), HasSubstr("RTP/AVP 0 95\r\n"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, kFormats)), HasSubstr("RTP/AVP 0 95\r\n"));
}

TEST_F(Dialog, NameInTheInvalidDomainIsTheUnspecifiedAddress) {
  send_offer({"b", "a"}, make_sdp(5000));
  EXPECT_THAT(send_answer({"b", "a"}, make_sdp(9, "0\na=inactive", "rtp.invalid")), HasSubstr("a=inactive"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 0));
  send_offer({"a", "b"}, make_sdp(4000));
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 4000));
}

TEST_F(Dialog, StaticPayloadTypeIgnoresAWrongRtpmap) {
  send_offer({"a"}, make_sdp(4000, "4 0"));
  const std::string formats = "4 0\na=rtpmap:4 G723.1/8000\na=rtpmap:0 G711 u-law/0";
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000, formats)), HasSubstr("RTP/AVP 4 0\r\n"));
  EXPECT_EQ(get_leg(1).codec().name(), "G723");
}

TEST_F(Dialog, AnswerWithPortZeroDisconnectsBothSides) {
  establish_call();
  send_offer({"a", "b"}, make_sdp(4000));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(0)), HasSubstr("m=audio 0 "));
  EXPECT_THAT(get_remote_ports(), ElementsAre(0, 0));
  establish_call();
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Dialog, AnswerThatCrossesTheCancelOfItsReinviteTakesEffect) {
  establish_call("invite");
  send_offer({"b", "a", "reinvite"}, make_sdp(5002));
  send_command("delete", {"b", "", "reinvite"});
  send_answer({"b", "a", "earlier-ack"}, make_sdp(4000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_answer({"b", "a", "reinvite"}, make_sdp(4002));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
}

TEST_F(Dialog, ForkedLateOffersShareTheCallersLeg) {
  EXPECT_EQ(find_leg(send_offer({"b", "a"}, make_sdp(5000))), 1);
  EXPECT_EQ(find_leg(send_offer({"c", "a"}, make_sdp(6000))), 1);
  EXPECT_EQ(find_leg(send_answer({"b", "a"}, make_sdp(4000))), 0);
  EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 4000));
}

TEST_F(Dialog, UnrelatedTagsCannotJoinCall) {
  establish_call();
  EXPECT_THAT(send_offer({"x"}, make_sdp(6000)), HasSubstr("is not a party"));
  EXPECT_THAT(send_answer({"x", "y"}, make_sdp(6000)), HasSubstr("has no offer"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Dialog, BoundsBranchCount) {
  for (int index = 0; index < 32; ++index)
    ASSERT_EQ(find_leg(send_offer({"a", "", std::to_string(index)}, make_sdp(4000))), 1);
  EXPECT_THAT(send_offer({"a", "", "32"}, make_sdp(4000)), HasSubstr("33 branches"));
  EXPECT_EQ(find_leg(send_answer({"a", "b", "7"}, make_sdp(5000))), 0);
}

}  // namespace
}  // namespace pomona::test
