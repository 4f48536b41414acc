#include "tests/control/cluster_fixture.hpp"
#include "tests/control/direct_rule_fixture.hpp"

namespace pomona::control {
namespace {

TEST_F(DirectRuleTest, UpdateWaitsForTheWorkersWhetherOrNotItMovesTheCallToAnEngine) {
  execute_request(CreateCall{describe_bridge()});
  for (const bool records : {false, true}) {
    get_active().has_stalled_worker = true;
    const RequestId update = submit_update(describe_bridge("a", 1000, records));
    advance_time(20ms);
    EXPECT_FALSE(is_answered(update));
    get_active().has_stalled_worker = false;
    EXPECT_EQ(wait_for_response(update).calls.at(0).is_direct, !records);
  }
}

TEST_F(DirectRuleTest, BridgeTakesNoEngineAndNoCapacity) {
  const std::uint64_t admissible_cost = get_active().controller.get_status().admissible_cost;
  proto::Call call = describe_bridge();
  call.set_cost(1000);
  const CallRecord record = execute_request(CreateCall{call}).calls.at(0);
  EXPECT_TRUE(record.is_direct);
  EXPECT_EQ(record.engine_name, "");
  advance_time(200ms);
  const Status status = get_active().controller.get_status();
  EXPECT_TRUE(status.admits_direct_calls);
  EXPECT_EQ(status.direct_call_count, 1U);
  EXPECT_EQ(status.unpinned_call_count, 0U);
  EXPECT_EQ(status.admissible_cost, admissible_cost);
  EXPECT_EQ(count_sessions(), 0U);
  const rules::Rule& rule = get_rule("a");
  for (const auto& relay : relays) {
    for (const int index : {0, 1}) {
      const dataplane::SetLeg& leg = relay->legs.at(rule.legs[index].slot);
      EXPECT_EQ(leg.peer.value().slot, rule.legs[index ^ 1].slot);
      EXPECT_EQ(leg.pin_token, rule.direct_token);
    }
  }
}

TEST_F(DirectRuleTest, LegsOfABridgeShareASteeringBucketFromFeatureLevel2) {
  const auto create_bridge = [&](const std::string& id, std::uint16_t port) {
    execute_request(CreateCall{describe_bridge(id, port)});
    return std::pair(to_underlying(get_rule(id).legs[0].slot), to_underlying(get_rule(id).legs[1].slot));
  };
  EXPECT_EQ(create_bridge("a", 1000), std::pair(0U, kSteeringBucketCount));
  EXPECT_EQ(create_bridge("b", 3000), std::pair(1U, kSteeringBucketCount + 1));
  feature_level = FeatureLevel::release_0_3;
  set_standbys({1, 2});
  EXPECT_EQ(create_bridge("c", 5000), std::pair(2U, 3U));
}

TEST_F(DirectRuleTest, BridgeGetsAnEngineBelowFeatureLevel1) {
  feature_level = FeatureLevel::release_0_2;
  set_standbys({1, 2});
  EXPECT_FALSE(get_active().controller.get_status().admits_direct_calls);
  EXPECT_NE(execute_request(CreateCall{describe_bridge()}).calls.at(0).engine_name, "");
  EXPECT_FALSE(get_leg("a").peer);
}

TEST_F(DirectRuleTest, PacketRateCountsOnePassPerPacket) {
  execute_request(CreateCall{describe_bridge()});
  EXPECT_EQ(get_table().get_packet_rate(), 100U);
  update_call(describe_bridge("a", 1000, true));
  EXPECT_EQ(get_table().get_packet_rate(), 200U);
  execute_request(DeleteCall{"a"});
  EXPECT_EQ(get_table().get_packet_rate(), 0U);
}

TEST_F(DirectRuleTest, MediaMovesOnlyOnceAnEngineHasAcceptedAndReturnsUnderANewToken) {
  execute_request(CreateCall{describe_bridge()});
  const PinToken first_token = get_leg("a").pin_token;
  update_call(describe_bridge("a", 2000));
  set_deciding(true);
  const RequestId update = submit_update(describe_bridge("a", 2000, true));
  advance_time(200ms);
  EXPECT_EQ(count_sessions(), 1U);
  EXPECT_EQ(get_leg("a").pin_token, first_token);
  set_deciding(false);
  const CallRecord record = wait_for_response(update).calls.at(0);
  EXPECT_FALSE(record.is_direct);
  EXPECT_NE(record.engine_name, "");
  EXPECT_FALSE(get_leg("a").peer);
  EXPECT_EQ(get_leg("a").pin_token, get_rule("a").pin.token);

  EXPECT_TRUE(update_call(describe_bridge("a", 2000)).calls.at(0).is_direct);
  EXPECT_TRUE(get_leg("a").peer);
  EXPECT_NE(get_leg("a").pin_token, first_token);
  advance_time(100ms);
  EXPECT_EQ(count_sessions(), 0U);
}

TEST_F(DirectRuleTest, RouteAloneMovesTheCall) {
  proto::Call call = describe_bridge();
  execute_request(CreateCall{call});
  call.set_requires_engine(true);
  EXPECT_EQ(update_call(call).outcome, Outcome::ok);
  EXPECT_FALSE(get_leg("a").peer);
}

TEST_F(DirectRuleTest, RefusedMoveLeavesTheDirectRouteAsItWas) {
  execute_request(CreateCall{describe_bridge()});
  const PinToken token = get_leg("a").pin_token;
  for (const auto& engine : engines) engine->recording_error = "service.record: the recording disk is full";
  const RequestId update = submit_update(describe_bridge("a", 1000, true));
  wait_until([&] { return is_answered(update) || get_leg("a").pin_token != token; });
  EXPECT_EQ(wait_for_response(update).outcome, Outcome::engine_refused);
  advance_time(100ms);
  EXPECT_EQ(get_leg("a").pin_token, token);
  EXPECT_FALSE(get_rule("a").pin.is_set());
  EXPECT_EQ(count_sessions(), 0U);
}

TEST_F(DirectRuleTest, MoveWhoseEngineFailsContinuesOnAnother) {
  execute_request(CreateCall{describe_bridge()});
  set_deciding(true);
  const RequestId update = submit_update(describe_bridge("a", 1000, true));
  advance_time(20ms);
  const std::string name = get_table().get_engine(get_rule("a").pin.engine).record.name();
  engines[std::stoul(name)]->is_running = false;
  advance_time(500ms);
  EXPECT_FALSE(is_answered(update));
  EXPECT_TRUE(get_leg("a").peer);
  set_deciding(false);
  EXPECT_THAT(wait_for_response(update).calls.at(0).engine_name, testing::AllOf(testing::Ne(name), testing::Ne("")));
  EXPECT_FALSE(get_leg("a").peer);
}

TEST_F(DirectRuleTest, MoveThatFindsNoLiveEngineIsUndone) {
  execute_request(CreateCall{describe_bridge()});
  set_deciding(true);
  const RequestId update = submit_update(describe_bridge("a", 1000, true));
  advance_time(20ms);
  const std::string name = get_table().get_engine(get_rule("a").pin.engine).record.name();
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    if (std::to_string(index) != name) execute_request(SetEngineDraining{std::to_string(index)});
  }
  engines[std::stoul(name)]->is_running = false;
  EXPECT_EQ(wait_for_response(update).outcome, Outcome::no_capacity);
  EXPECT_TRUE(get_leg("a").peer);
  EXPECT_FALSE(rules::parse_call(get_rule("a").call).service().record());
}

TEST_F(DirectRuleTest, NewActiveDecidesAnInheritedMove) {
  execute_request(CreateCall{describe_bridge()});
  set_deciding(true);
  submit_update(describe_bridge("a", 1000, true));
  advance_time(20ms);
  replace_active();
  advance_time(100ms);
  EXPECT_TRUE(get_leg("a").peer);
  set_deciding(false);
  advance_time(100ms);
  EXPECT_FALSE(get_leg("a").peer);
}

TEST_F(DirectRuleTest, MoveLeavesTheReserveFree) {
  // Three engines of capacity 10 admit 20.
  for (std::uint16_t index = 0; index < 20; ++index) {
    ASSERT_EQ(execute_request(CreateCall{describe_call(std::to_string(index), 5000 + 2 * index)}).outcome, Outcome::ok);
  }
  EXPECT_EQ(execute_request(CreateCall{describe_bridge()}).outcome, Outcome::ok);
  proto::Call call = describe_bridge("a", 1000, true);
  EXPECT_EQ(update_call(call).outcome, Outcome::no_capacity);
  call.set_is_emergency(true);
  EXPECT_EQ(update_call(call).outcome, Outcome::ok);
}

TEST_F(DirectRuleTest, OnlyAMoveIsRefusedWhileEveryEngineIsDown) {
  stop_engines();
  advance_time(2s);
  EXPECT_EQ(execute_request(CreateCall{describe_bridge()}).outcome, Outcome::ok);
  EXPECT_EQ(update_call(describe_bridge("a", 2000)).outcome, Outcome::ok);
  EXPECT_EQ(update_call(describe_bridge("a", 2000, true)).outcome, Outcome::no_capacity);
  EXPECT_EQ(execute_request(DeleteCall{"a"}).outcome, Outcome::ok);
}

TEST_F(DirectRuleTest, NewActiveWithoutEnginesAnswersOnceAnSbcHasConfirmedTheFence) {
  execute_request(CreateCall{describe_bridge()});
  stop_engines();
  replace_active();
  const RequestId setup = submit_request(CreateCall{describe_bridge("b")});
  get_active().events.emplace_back(dataplane::FenceConfirmed{Epoch{to_underlying(get_active().role.epoch) - 1}});
  advance_time(500ms);
  EXPECT_FALSE(is_answered(setup));
  get_active().events.emplace_back(dataplane::FenceConfirmed{get_active().role.epoch});
  EXPECT_EQ(wait_for_response(setup).outcome, Outcome::ok);
}

TEST_F(DirectRuleTest, SetupThatIsRefusedWithoutTheFenceLeavesNoCall) {
  execute_request(CreateCall{describe_bridge()});
  stop_engines();
  replace_active();
  EXPECT_TRUE(is_refusal(execute_request(CreateCall{describe_bridge("b")}).outcome));
  EXPECT_EQ(get_active().controller.get_status().call_count, 1U);
  EXPECT_TRUE(get_leg("a").remote.is_specified());
}

TEST_F(DirectRuleTest, CandidateWithAnotherCodecGetsAnEngine) {
  proto::Call call = describe_bridge();
  *call.add_candidate_legs() = describe_call("a", 3000).legs(0);
  call.mutable_candidate_legs(0)->mutable_codec()->set_name("PCMA");
  call.add_candidate_legs();
  execute_request(CreateCall{call});
  const dataplane::SetLeg leg = get_leg("a");
  ASSERT_TRUE(leg.peer);
  get_active().events.emplace_back(dataplane::CandidateHeard{leg.slot, leg.ssrc, leg.candidates[1]});
  advance_time(100ms);
  EXPECT_FALSE(get_leg("a").peer);
  EXPECT_EQ(count_sessions(), 1U);
}

}  // namespace
}  // namespace pomona::control

namespace pomona::simulation {
namespace {

class DirectMediaTest : public ClusterTest {
 protected:
  explicit DirectMediaTest(Topology topology = {.worker_count = 2}) : ClusterTest(std::move(topology)) {}

  proto::Call start_bridge() {
    proto::Call call = border.describe_bridge(Signaling::http);
    EXPECT_TRUE(start_call(call).calls.at(0).is_direct);
    return call;
  }

  void kill_engines() {
    for (std::size_t index = 0; index < environment.topology.engine_capacities.size(); ++index) {
      cluster.kill_process(environment.topology.get_engine_host(index));
    }
  }

  // Fails at a gap above `max_gap` from now until the end of `duration`.
  void expect_service(Duration max_gap, Duration duration, bool forbids_loss = false) {
    environment.checker.set_expectations({.max_gap = max_gap, .forbids_loss = forbids_loss});
    scheduler.advance_time(duration);
    environment.checker.check_running_gaps();
  }

  // An engine's failure is then no reason for a relay to be unfit.
  void check_relay_faults() {
    const proto::Call call = start_bridge();
    expect_service(kPtime, 300ms);
    const HostIndex first_active = cluster.get_active_host();
    cluster.get_relay(first_active).request_switchover();
    expect_service(kPtime, 1s, /*forbids_loss=*/true);
    const HostIndex second_active = cluster.get_active_host();
    EXPECT_NE(second_active, first_active);
    environment.checker.set_expectations({.max_gap = 2 * kPtime});
    faults.restart_host(second_active, 300ms);
    scheduler.advance_time(100ms);
    const TimePoint setup_time = scheduler.get_time();
    start_bridge();
    EXPECT_LT(scheduler.get_time() - setup_time, 200ms);
    expect_service(3ms, 3s, /*forbids_loss=*/true);
    EXPECT_EQ(cluster.list_standby_hosts().size(), 2U);
    border.end_call(get_number(call), /*loses_teardown=*/false);
    scheduler.advance_time(300ms);
    EXPECT_EQ(border.get_pending_request_count(), 0U);
    EXPECT_EQ(get_status().direct_call_count, 1U);
  }
};

TEST_F(DirectMediaTest, EachMoveCostsAtMostOnePacket) {
  const proto::Call call = start_bridge();
  expect_service(kPtime, 100ms);
  for (int index = 0; index < 200; ++index) {
    std::optional<Response> result;
    border.move_call(get_number(call), [&](const Response& response) { result = response; });
    ASSERT_TRUE(scheduler.wait_until([&] { return result.has_value(); }, 1s));
    ASSERT_EQ(result->calls.at(0).is_direct, index % 2 == 1);
    // The moves meet the packets at every phase.
    expect_service(3ms, 200100us, /*forbids_loss=*/true);
  }
}

TEST_F(DirectMediaTest, SurvivesTheFailureOfEveryEngineAndThenOfRelays) {
  start_call(border.describe_bridge(Signaling::http));
  expect_service(kPtime, 100ms);
  kill_engines();
  expect_service(3ms, 3s, /*forbids_loss=*/true);
  border.end_call(border.list_live_calls().front(), /*loses_teardown=*/false);
  check_relay_faults();
}

class EnginelessTest : public DirectMediaTest {
 protected:
  EnginelessTest() : DirectMediaTest({.worker_count = 2, .engine_capacities = {}}) {}
};

TEST_F(EnginelessTest, SurvivesTheFailureOfRelays) { check_relay_faults(); }

TEST_F(EnginelessTest, ResponsesWaitUntilAnSbcHasAnsweredTheNewActive) {
  const proto::Call call = start_bridge();
  border.announcements_dropped_until = scheduler.get_time() + 3s;
  faults.restart_host(cluster.get_active_host(), 300ms);
  scheduler.advance_time(100ms);
  EXPECT_EQ(execute_request(control::GetCall{call.id()}).outcome, Outcome::overloaded);
  scheduler.advance_time(3s);
  EXPECT_EQ(execute_request(control::GetCall{call.id()}).outcome, Outcome::ok);
}

}  // namespace
}  // namespace pomona::simulation
