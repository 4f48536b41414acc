// A delete ends only what it names. A call that it leaves in doubt is reaped if it is silent.
#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

using Delete = Dialog;

TEST_F(Delete, FailureOfAnotherInviteKeepsTheAcceptedDialog) {
  for (const char* via_branch : {"via-2", ""}) {
    fork_call();
    send_answer({"a", "b", "via-1"}, make_sdp(5000), {"final"});
    send_command("delete", {"a", "", via_branch});
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
    send_command("delete", {"a"});
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(Delete, FailedRequestKeepsTheAcceptedDialog) {
  send_offer({"a", "", "invite"}, make_sdp(4000));
  send_answer({"a", "b", "invite"}, make_sdp(5000), {"final"});
  for (const DialogKeys& keys :
       std::vector<DialogKeys>{{"a", "", "invite"}, {"a", "b", "no-sdp"}, {"b", "", "no-sdp"}}) {
    send_command("delete", keys);
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  }
}

// Without the flag "final", this delete has the same fields as that for a BYE.
TEST_F(Delete, FailedRequestWithoutSdpEndsACallWithoutFlags) {
  establish_call("invite");
  send_command("delete", {"a", "b", "no-sdp"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Delete, ToTagOfOneForkKeepsTheSharedOffer) {
  for (const bool has_early_media : {false, true}) {
    call_id += 'x';
    send_offer({"a"}, make_sdp(4000));
    if (has_early_media) send_answer({"a", "b"}, make_sdp(5000), {"provisional"});
    send_command("delete", {"a", "b"});
    EXPECT_EQ(backend.get_last_idle_timeout(), 60s);
    EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000), {"provisional"}), HasSubstr("has ended"));
    send_answer({"a", "c"}, make_sdp(6000), {"final"});
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
  }
}

TEST_F(Delete, HeldCallKeepsTheHoldTimeoutAfterARejectedReinvite) {
  send_offer({"a"}, make_sdp(4000, "0\na=inactive"));
  send_answer({"a", "b"}, make_sdp(5000, "0\na=inactive"));
  send_offer({"a", "b"}, make_sdp(4000));
  send_command("delete", {"a"});
  EXPECT_EQ(backend.get_last_idle_timeout(), 3600s);
}

// Without via-branch and "final", this BYE has the same fields as the delete for the re-INVITE's rejection.
TEST_F(Delete, ByeDuringAReinviteKeepsACallWithoutFlags) {
  establish_call();
  send_offer({"a", "b"}, make_sdp(4000));
  send_command("delete", {"a"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_EQ(backend.get_last_idle_timeout(), 60s);
}

TEST_F(Delete, HeldCallKeepsTheHoldTimeoutIfALosingForkEnds) {
  establish_call();
  send_answer({"a", "c"}, make_sdp(6000, "0\na=inactive"));
  send_command("delete", {"a", "b"});
  EXPECT_EQ(backend.get_last_idle_timeout(), 3600s);
}

TEST_F(Delete, UnansweredCallGetsTheHoldTimeout) {
  for (const char* flag : {"provisional", ""}) {
    call_id += 'x';
    send_offer({"a"}, make_sdp(4000), {flag});
    EXPECT_EQ(backend.get_last_idle_timeout(), 3600s);
  }
}

TEST_F(Delete, TentativeOfferGetsTheAnswerTimeoutUntilAResponseIsReported) {
  send_offer({"a", "", "via-1"}, make_sdp(4000), {"provisional", "tentative"});
  EXPECT_EQ(backend.get_last_idle_timeout(), 240s);
  EXPECT_TRUE(send_command("query", {"a", "", "via-1"}, "", {{"flags", "provisional"}}).contains("totals"));
  EXPECT_EQ(backend.get_last_idle_timeout(), 3600s);
  send_offer({"a", "", "via-2"}, make_sdp(4000), {"provisional", "tentative"});
  EXPECT_EQ(backend.get_last_idle_timeout(), 3600s);
}

TEST_F(Delete, CallWithoutFlagsGetsTheAnswerTimeoutUntilItsFirstPacket) {
  for (const auto& [silence, has_received, is_reaped] :
       {std::tuple{239s, false, false}, {240s, false, true}, {60s, true, true}}) {
    call_id += 'x';
    establish_call();
    const auto legs = backend.get_rule_legs(call_id);
    for (const rules::Leg& leg : legs) {
      backend.report_idle_leg({leg.slot, leg.ssrc, TimePoint(60s), TimePoint(silence), has_received});
    }
    EXPECT_EQ(get_remote_ports().empty(), is_reaped);
  }
}

}  // namespace
}  // namespace pomona::test
