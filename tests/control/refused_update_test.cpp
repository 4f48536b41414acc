// A refused update changes neither the route of a live call nor what its legs receive.
#include "common/call_legs.hpp"
#include "tests/control/direct_rule_fixture.hpp"

namespace pomona::control {
namespace {

class RefusedUpdateTest : public DirectRuleTest {
 protected:
  // The engines can refuse the result, and it moves the first leg to `port`.
  static proto::Call add_prompt(proto::Call call, std::uint16_t port = 1000) {
    call.mutable_service()->set_prompt("prompt.wav");
    call.mutable_legs(0)->mutable_remote()->set_port(port);
    call.set_requires_engine(true);
    return call;
  }

  void refuse_calls() {
    for (const auto& engine : engines) engine->recording_error = "service.prompt: the file is missing";
  }

  void refuse_recordings() {
    for (const auto& engine : engines) engine->recording_error = "service.record: the recording disk is full";
  }

  // Returns the response to `request`, and calls `check_state` every millisecond until then.
  Response watch_request(RequestId request, const std::function<void()>& check_state) {
    wait_until([&] {
      check_state();
      return is_answered(request);
    });
    return wait_for_response(request);
  }

  const proto::Call recorded_call = describe_bridge("a", 1000, /*records=*/true);
};

TEST_F(RefusedUpdateTest, CallStaysOnItsEngineAndNoOtherRecordsIt) {
  create_call(recorded_call, 0);
  const rules::Pin pin = get_rule("a").pin;
  refuse_calls();
  const Response response = watch_request(submit_update(add_prompt(recorded_call)), [&] {
    EXPECT_EQ(get_rule("a").pin, pin);
    // The engine refuses only the update, and not the description that the revert restores.
    if (get_client_version(get_rule("a").version) == 1) engines[0]->recording_error.reset();
    for (const std::size_t index : {1, 2}) {
      for (const auto& [token, call] : engines[index]->sessions) EXPECT_FALSE(call.service().record());
    }
  });
  EXPECT_EQ(response.outcome, Outcome::engine_refused);
  for (const std::size_t index : {1, 2}) EXPECT_NE(engines[index]->last_result.error, std::nullopt);
  advance_time(100ms);
  EXPECT_EQ(count_sessions(), 1U);
  EXPECT_TRUE(get_rule("a").engine_history.empty());
}

TEST_F(RefusedUpdateTest, CallMovesOnceToTheEngineThatAcceptsTheUpdate) {
  create_call(recorded_call, 0);
  refuse_calls();
  engines[2]->recording_error.reset();
  const Response response = update_call(add_prompt(recorded_call));
  ASSERT_EQ(response.outcome, Outcome::ok);
  EXPECT_EQ(response.calls.at(0).engine_name, "2");
  advance_time(100ms);
  EXPECT_EQ(count_sessions(), 1U);
  EXPECT_EQ(get_rule("a").engine_history.front().change_count, 1U);
}

TEST_F(RefusedUpdateTest, NoRelayGivesALegTheRefusedEndpoint) {
  for (const bool records : {false, true}) {
    const proto::Call call = describe_bridge(records ? "recorded" : "direct", records ? 1000 : 1010, records);
    create_call(call, 0);
    advance_time(20ms);
    const dataplane::SetLeg leg = get_leg(call.id());
    refuse_calls();
    const Response response = watch_request(submit_update(add_prompt(call, 3000)), [&] {
      for (const auto& relay : relays) EXPECT_EQ(relay->legs.at(leg.slot).remote, leg.remote);
    });
    EXPECT_EQ(response.outcome, Outcome::engine_refused);
    EXPECT_EQ(get_leg(call.id()).remote_rtcp, leg.remote_rtcp);
    for (const auto& engine : engines) engine->recording_error.reset();
    advance_time(100ms);
  }
}

TEST_F(RefusedUpdateTest, DirectCallKeepsItsPayloadTypeMap) {
  proto::Call call = describe_bridge();
  call.mutable_legs(1)->mutable_codec()->set_payload_type(96);
  execute_request(CreateCall{call});
  ASSERT_FALSE(get_leg("a").peer.value().payload_types.is_empty());
  refuse_calls();
  call.mutable_legs(0)->mutable_codec()->set_name("EVS");
  watch_request(submit_update(add_prompt(call)),
                [&] { EXPECT_FALSE(get_leg("a").peer.value().payload_types.is_empty()); });
}

TEST_F(RefusedUpdateTest, NextCallOnTheEndpointThatAnAcceptedUpdateLeavesWaitsForADrain) {
  create_call(recorded_call, 0);
  set_deciding(true);
  submit_update(add_prompt(recorded_call, 3000));
  const RequestId setup = submit_request(CreateCall{describe_call("b", 1000)});
  advance_time(500ms);
  ASSERT_EQ(get_leg("a").remote.port, 1000);
  set_deciding(false);
  wait_until([&] { return get_leg("a").remote.port == 3000; });
  EXPECT_GE(wait_until([&] { return is_answered(setup); }), Config{}.drain_interval);
}

TEST_F(RefusedUpdateTest, NextCallOnThatEndpointWaitsForADrainAfterATeardownDuringTheDecision) {
  create_call(recorded_call, 0);
  const LegSlot slot = get_leg("a").slot;
  set_deciding(true);
  submit_update(add_prompt(recorded_call, 3000));
  const RequestId setup = submit_request(CreateCall{describe_call("b", 1000)});
  advance_time(500ms);
  submit_request(DeleteCall{"a"});
  wait_until([&] { return !get_active().legs.contains(slot); });
  EXPECT_GE(wait_until([&] { return is_answered(setup); }), Config{}.drain_interval);
}

TEST_F(RefusedUpdateTest, RefusedSetupUsesNoneOfTheRateOfItsSbc) {
  get_active().controller.set_sbc_limits({{"sbc", {*parse_ipv4_prefix("0.0.0.0/0")}, 0, 1}});
  refuse_recordings();
  ASSERT_EQ(execute_request(CreateCall{describe_bridge("a", 1000, /*records=*/true)}).outcome, Outcome::engine_refused);
  const Response response = execute_request(CreateCall{describe_call("b", 2000)});
  EXPECT_EQ(response.outcome, Outcome::ok) << response.message;
}

TEST_F(RefusedUpdateTest, LegsOfARefusedStreamAreRemoved) {
  ASSERT_EQ(execute_request(CreateCall{describe_bridge()}).outcome, Outcome::ok);
  refuse_recordings();
  proto::Call call = describe_bridge("a", 1000, /*records=*/true);
  for (const int index : {2, 3}) {
    proto::Leg& leg = get_mutable_leg(call, index);
    *leg.mutable_remote() = describe_call("", 3000 + 2 * index).legs(0).remote();
    leg.mutable_opaque()->set_media_type("video");
  }
  ASSERT_EQ(update_call(call).outcome, Outcome::engine_refused);
  EXPECT_EQ(execute_request(GetCall{"a"}).calls.at(0).legs.size(), 2U);
  advance_time(100ms);
  for (const auto& relay : relays) EXPECT_EQ(relay->legs.size(), 2U);
  for (const auto& engine : engines) engine->recording_error.reset();
  EXPECT_EQ(update_call(call).calls.at(0).legs.size(), 4U);
}

TEST_F(RefusedUpdateTest, UpdateThatNeedsAnotherEngineMovesTheCallOnlyIfThatAcceptsIt) {
  create_call(recorded_call, 0);
  create_call(describe_call("other", 2000), 0);
  const rules::Pin pin = get_rule("a").pin;
  proto::Call costly_call = add_prompt(recorded_call);
  costly_call.set_cost(engine_capacity);
  for (const std::size_t index : {1, 2}) engines[index]->recording_error = "service.prompt: the file is missing";
  const Response refusal = watch_request(submit_update(costly_call), [&] {
    EXPECT_EQ(get_rule("a").pin, pin);
    EXPECT_EQ(engines[0]->sessions.at(pin.token).service().prompt(), "");
  });
  EXPECT_THAT(refusal.message, testing::HasSubstr("the file is missing"));
  EXPECT_TRUE(get_rule("a").engine_history.empty());

  engines[2]->recording_error.reset();
  const Response response = update_call(costly_call);
  ASSERT_EQ(response.outcome, Outcome::ok);
  EXPECT_EQ(response.calls.at(0).engine_name, "2");
  EXPECT_EQ(get_rule("a").engine_history.front().change_count, 1U);
}

TEST_F(RefusedUpdateTest, SuccessorDecidesAnUpdateThatNeedsAnotherEngine) {
  create_call(recorded_call, 0);
  create_call(describe_call("other", 2000), 0);
  proto::Call costly_call = add_prompt(recorded_call);
  costly_call.set_cost(engine_capacity);
  set_deciding(true);
  submit_update(costly_call);
  advance_time(50ms);
  replace_active();
  advance_time(100ms);
  EXPECT_EQ(engines[0]->sessions.at(get_rule("a").pin.token).service().prompt(), "");
  set_deciding(false);
  advance_time(200ms);
  EXPECT_EQ(get_rule("a").call.get_bytes(), costly_call.SerializeAsString());
  EXPECT_EQ(engines[0]->sessions.size(), 1U);
}

TEST_F(RefusedUpdateTest, RecordingThatNoDiskHasRoomForMovesNoCall) {
  proto::Call call = describe_bridge();
  call.set_requires_engine(true);
  create_call(call, 0);
  const rules::Pin pin = get_rule("a").pin;
  refuse_recordings();
  call.mutable_service()->set_record(true);
  const Response response = watch_request(submit_update(call), [&] { EXPECT_EQ(get_rule("a").pin, pin); });
  EXPECT_THAT(response.message, testing::HasSubstr("the recording disk is full"));
}

}  // namespace
}  // namespace pomona::control
