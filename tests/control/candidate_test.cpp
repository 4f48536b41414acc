// The active lets media decide between signaled endpoints.
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

constexpr Ipv4Address kSbcAddress{300};

class CandidateTest : public ScriptedGroupTest {
 protected:
  static proto::Call describe_choice(const std::string& id, std::uint16_t port, Endpoint candidate) {
    proto::Call call = describe_call(id, port);
    *call.add_candidate_legs() = call.legs(0);
    set_endpoint(*call.mutable_candidate_legs(0)->mutable_remote(), candidate);
    return call;
  }

  // `source` has sent to the call for dataplane::kCandidateDuration.
  void send_media(const std::string& id, Endpoint source) {
    const dataplane::SetLeg& leg = get_leg(id);
    get_active().events.emplace_back(dataplane::CandidateHeard{leg.slot, leg.ssrc, source});
    advance_time(20ms);
  }
  void send_media(const std::string& id, std::uint16_t port) { send_media(id, {kSbcAddress, port}); }

  // The call "copy" has just taken port 1000 from the call "live".
  void expect_live_call_to_regain_its_port() {
    advance_time(20ms);
    ASSERT_THAT(get_leg("live").candidates, testing::Contains(Endpoint{kSbcAddress, 1000}));
    const std::uint32_t version = get_rule("live").version;
    send_media("live", 1000);
    EXPECT_EQ(get_leg("live").remote.port, 1000);
    EXPECT_EQ(get_leg("live").remote_rtcp.port, 1001);
    EXPECT_EQ(get_rule("live").version, version);
    EXPECT_FALSE(get_leg("copy").remote.is_specified());
  }
};

TEST_F(CandidateTest, NewerCallRegainsItsPortFromACopyOfASetupThatOutlastsTheTombstone) {
  create_call(describe_call("copy", 1000), 0);
  ASSERT_EQ(execute_request(DeleteCall{"copy"}).outcome, Outcome::ok);
  create_call(describe_call("live", 1000), 0);
  advance_time(34s);
  execute_request(CreateCall{describe_call("copy", 1000)});
  expect_live_call_to_regain_its_port();
}

TEST_F(CandidateTest, DuplicateSetupIsRefusedAfterAllNodesRestart) {
  create_call(describe_call("copy", 1000), 0);
  execute_request(DeleteCall{"copy"});
  for (std::size_t index = 0; index < kNodeCount; ++index) start_engine(index);
  restart_relays();
  set_standbys({1, 2});
  advance_time(500ms);
  create_call(describe_call("live", 1000), 0);
  EXPECT_EQ(execute_request(CreateCall{describe_call("copy", 1000)}).outcome, Outcome::deleted);
  EXPECT_EQ(get_leg("live").remote.port, 1000);
}

TEST_F(CandidateTest, HolderThatReceivesFromTheEndpointKeepsIt) {
  create_call(describe_call("stale", 1000), 0);
  create_call(describe_call("live", 1000), 0);
  get_active().heard_slots.insert(get_rule("live").get_first_slot());
  send_media("stale", 1000);
  EXPECT_TRUE(get_rule("stale").legs[0].is_detached);
  EXPECT_FALSE(get_rule("live").legs[0].is_detached);
}

TEST_F(CandidateTest, ReportAboutAnEarlierHolderDisplacesNoLaterOne) {
  create_call(describe_call("stale", 1000), 0);
  create_call(describe_call("silent", 1000), 0);
  create_call(describe_call("live", 1000), 0);
  get_active().heard_slots.insert(get_rule("live").get_first_slot());
  const dataplane::SetLeg& leg = get_leg("stale");
  get_active().events.emplace_back(
      dataplane::CandidateHeard{leg.slot, leg.ssrc, {kSbcAddress, 1000}, get_rule("silent").get_first_slot()});
  advance_time(20ms);
  EXPECT_FALSE(get_rule("live").legs[0].is_detached);
}

TEST_F(CandidateTest, RequestOrderOverridesMedia) {
  for (std::uint64_t order = 1; const char* id : {"older", "newer"}) {
    proto::Call call = describe_call(id, 1000);
    call.set_request_order(order++);
    create_call(call, 0);
  }
  send_media("older", 1000);
  EXPECT_TRUE(get_rule("older").legs[0].is_detached);
}

TEST_F(CandidateTest, CandidateAndItsSelectionSurviveTakeoversAndARestart) {
  const CallRecord call = create_call(describe_choice("a", 1000, {kSbcAddress, 1002}), 0);
  start_epoch(1, {0, 2});
  wait_until_serving();
  send_media("a", 1002);
  EXPECT_EQ(get_leg("a").remote.port, 1002);
  EXPECT_EQ(execute_request(UpdateCall{describe_call("a", 1000), call.version}).outcome, Outcome::version_mismatch);
  restart_relays();
  advance_time(20ms);
  EXPECT_EQ(get_leg("a").remote.port, 1002);
  EXPECT_EQ(get_leg("a").ssrc, call.legs[0].ssrc);
  EXPECT_THAT(get_leg("a").candidates, testing::Contains(Endpoint{kSbcAddress, 1000}));
}

TEST_F(CandidateTest, SwapTakesNoRtcpEndpointFromAThirdCall) {
  proto::Call call = describe_choice("a", 1000, {kSbcAddress, 1002});
  set_endpoint(*call.mutable_candidate_legs(0)->mutable_remote_rtcp(), {kSbcAddress, 2000});
  create_call(call, 0);
  create_call(describe_call("third", 2000), 0);
  send_media("a", 1002);
  EXPECT_EQ(get_leg("a").remote.port, 1002);
  EXPECT_FALSE(get_leg("a").remote_rtcp.is_specified());
  EXPECT_EQ(get_leg("third").remote.port, 2000);
}

TEST_F(CandidateTest, CandidateOfAnotherGroupIsNotSelected) {
  const Endpoint candidate{kSbcAddress + 1, 1000};
  create_call(describe_choice("a", 1000, candidate), 0);
  get_active().controller.set_groups({{}, {{candidate.address, 32}, GroupId{1}}});
  send_media("a", candidate);
  EXPECT_EQ(get_leg("a").remote.address, kSbcAddress);
}

TEST_F(CandidateTest, WrongSourceIsReportedAndCounted) {
  create_call(describe_call("a", 1000), 0);
  get_active().events.emplace_back(dataplane::WrongSource{get_leg("a").slot, get_leg("a").ssrc, {kSbcAddress, 7}});
  advance_time(20ms);
  const Event& event = get_active().reported_events.back();
  EXPECT_EQ(event.type, Event::Type::call_wrong_source);
  EXPECT_EQ(event.subject, "a");
  EXPECT_EQ(event.cause, "leg 0 receives RTP from 0.0.1.44:7 instead of 0.0.1.44:1000");
  EXPECT_EQ(get_active().controller.get_status().counters.wrong_source_leg_count, 1U);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
}

class ChallengeTest : public CandidateTest {
 protected:
  static constexpr std::uint64_t kCallKey = 77;

  ChallengeTest() {
    create_call(describe_call("holder", 1000), 0);
    execute_request(DeleteCall{.id = "other", .tombstone_keys = {kCallKey}});
  }

  // Sends a setup on the holder's port that may be a late copy, and returns how long its response takes.
  Duration retry_setup(const std::string& id) {
    const TimePoint start_time = now;
    EXPECT_EQ(execute_request(CreateCall{.call = describe_call(id, 1000), .call_key = kCallKey}).outcome, Outcome::ok);
    return now - start_time;
  }

  void confirm_holder(std::uint8_t challenge_number) {
    const dataplane::SetLeg& leg = get_leg("holder");
    get_active().events.emplace_back(dataplane::SourceConfirmed{leg.slot, leg.ssrc, challenge_number});
    advance_time(20ms);
  }
};

TEST_F(ChallengeTest, ResponseWaitsForTheLastPacketOfTheHolder) {
  EXPECT_GE(retry_setup("retry"), Config{}.drain_interval);
  EXPECT_TRUE(get_leg("holder").awaits_source);
}

TEST_F(ChallengeTest, ConfirmationOfAnEarlierChallengeDoesNotCountAfterARestart) {
  retry_setup("first");
  retry_setup("second");
  restart_relays();
  advance_time(20ms);
  confirm_holder(1);
  EXPECT_TRUE(get_leg("holder").awaits_source);
  confirm_holder(2);
  EXPECT_FALSE(get_leg("holder").awaits_source);
}

TEST_F(ChallengeTest, LogHasNoChallengeBelowFeatureLevel2) {
  feature_level = FeatureLevel::release_0_3;
  set_standbys({1, 2});
  retry_setup("retry");
  EXPECT_TRUE(get_leg("holder").awaits_source);
  EXPECT_EQ(get_leg("holder").challenge_number, 0);
}

}  // namespace
}  // namespace pomona::control
