// Unusual but valid re-INVITEs and UPDATEs.
#include <gtest/gtest-spi.h>

#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

using Reoffer = Dialog;

TEST_F(Reoffer, UnusableEndpointIsRefusedBeforeItsAnswer) {
  establish_call();
  for (const auto& [sdp, expected_reason] : {std::pair{make_sdp(4000, "0", "203.0.113.7"), "belongs to no group"},
                                             {make_sdp(4000, "0", "198.18.1.1"), "is a virtual endpoint"},
                                             {make_sdp(65535), "no port for RTCP"}}) {
    EXPECT_THAT(send_offer({"a", "b"}, sdp), HasSubstr(expected_reason));
    send_command("delete", {"a"});
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  }
}

TEST_F(Reoffer, RejectionUndoesItsProvisionalAnswers) {
  establish_call("invite");
  send_offer({"a", "b", "reinvite"}, make_sdp(4002));
  for (const std::uint32_t port : {5002, 5004}) send_answer({"a", "b", "reinvite"}, make_sdp(port), {"provisional"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5004));
  send_command("delete", {"a", "", "reinvite"});
  send_answer({"a", "b", "reinvite"}, make_sdp(5004), {"provisional"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_FALSE(backend.get_call(call_id).is_ringing());
}

TEST_F(Reoffer, RejectedSecondOfferKeepsTheFirstPending) {
  establish_call("invite");
  send_offer({"a", "b", "reinvite"}, make_sdp(4002));
  send_offer({"a", "b", "update"}, make_sdp(4004));
  send_command("delete", {"a", "", "update"});
  send_answer({"a", "b", "reinvite"}, make_sdp(5002));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
}

TEST_F(Reoffer, FirstOfferIsAnsweredWhileTheSecondIsPending) {
  for (const bool is_second_accepted : {false, true}) {
    establish_call("invite");
    send_offer({"a", "b", "reinvite"}, make_sdp(4002));
    send_offer({"a", "b", "update"}, make_sdp(4004));
    send_answer({"a", "b", "reinvite"}, make_sdp(5002));
    EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
    if (is_second_accepted) send_answer({"a", "b", "update"}, make_sdp(5002));
    send_command("delete", {"a", "", "update"});
    EXPECT_THAT(get_remote_ports(), ElementsAre(is_second_accepted ? 4004 : 4002, 5002));
    send_final_command("delete", {"a", "b"});
    call_id = "second";
  }
}

TEST_F(Reoffer, FirstOfferIsAnsweredProvisionallyWhileTheSecondIsPending) {
  const std::vector<std::vector<std::string>> rejection_orders{
      {"update"}, {"update", "reinvite"}, {"reinvite", "update"}};
  for (const auto& rejected_branches : rejection_orders) {
    establish_call("invite");
    send_offer({"a", "b", "reinvite"}, make_sdp(4002));
    send_offer({"a", "b", "update"}, make_sdp(4004));
    send_answer({"a", "b", "reinvite"}, make_sdp(5002), {"provisional"});
    EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
    for (const std::string& via_branch : rejected_branches) send_command("delete", {"a", "", via_branch});
    EXPECT_THAT(get_remote_ports(), rejected_branches.size() == 1 ? ElementsAre(4002, 5002) : ElementsAre(4000, 5000));
    send_final_command("delete", {"a", "b"});
    call_id += "-next";
  }
}

TEST_F(Reoffer, RejectedFirstOfferDoesNotReturnWithTheRejectionOfTheSecond) {
  establish_call("invite");
  send_offer({"a", "b", "reinvite"}, make_sdp(4002));
  send_offer({"a", "b", "update"}, make_sdp(4004));
  for (const std::string via_branch : {"reinvite", "update"}) send_command("delete", {"a", "", via_branch});
  send_answer({"a", "b", "refresh"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(Reoffer, ResumeFromTheZeroAddressTakesItsPortBack) {
  establish_call();
  send_offer({"a", "b"}, make_sdp(4000, "0", "0.0.0.0"));
  send_answer({"a", "b"}, make_sdp(5000));
  start_newer_call(4000);
  send_offer({"a", "b"}, make_versioned_sdp(4000, 3));
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_FALSE(is_detached(call_id, 0));
}

TEST_F(Reoffer, RefreshReattachesALegOnlyIfItsPortIsFree) {
  establish_call();
  start_newer_call(4000);
  for (const bool is_port_held : {true, false}) {
    send_offer({"a", "b"}, make_sdp(4000));
    send_answer({"a", "b"}, make_sdp(5000));
    EXPECT_EQ(is_detached(call_id, 0), is_port_held);
    backend.submit_request(control::DeleteCall{"newer"}, [](const control::Response&) {});
  }
}

TEST_F(Reoffer, FinalResponseChangesItsPortAfterAnEarlyUpdate) {
  establish_call("invite");
  send_offer({"a", "b", "update"}, make_versioned_sdp(4002, 2));
  send_answer({"a", "b", "update"}, make_sdp(5000));
  send_answer({"a", "b", "invite"}, make_versioned_sdp(5002, 2));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
  send_answer({"a", "b", "update"}, make_sdp(5000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
}

TEST_F(Reoffer, NeedsNoToTag) {
  establish_call("invite");
  send_offer({"a", "", "accepted"}, make_sdp(4002));
  send_answer({"a", "b", "accepted"}, make_sdp(5000));
  send_offer({"a", "", "rejected"}, make_sdp(4004));
  send_command("delete", {"a", "b", "rejected"});
  send_offer({"b", "", "also-rejected"}, make_sdp(5004));
  send_command("delete", {"b", "", "also-rejected"});
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5000));
  send_command("delete", {"a", "b", "bye"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Reoffer, SidesWithEqualTagsKeepTheirLegs) {
  send_offer({"a"}, make_sdp(4000));
  send_answer({"a", "a"}, make_sdp(5000, "0", "198.18.0.11"));
  EXPECT_EQ(find_leg(send_offer({"a", "a"}, make_sdp(5002, "0", "198.18.0.11"))), 0);
  EXPECT_EQ(find_leg(send_answer({"a", "a"}, make_sdp(4002))), 1);
  EXPECT_EQ(find_leg(send_offer({"a", "a"}, make_sdp(4004))), 1);
  EXPECT_EQ(find_leg(send_answer({"a", "a"}, make_sdp(5002, "0", "198.18.0.11"))), 0);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4004, 5002));
}

}  // namespace
}  // namespace pomona::test
