// Changes that need an engine's acceptance, while that engine is silent.
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

// Call "a" records on engine 0.
class SilentEngineTest : public ScriptedGroupTest {
 protected:
  SilentEngineTest() {
    call.mutable_service()->set_record(true);
    call.mutable_service()->set_engine_parameters("metadata");
    create_call(call, 0);
    recording_token = get_leg("a").pin_token;
  }

  void drain_other_engines() {
    for (const char* name : {"1", "2"}) execute_request(SetEngineDraining{name, true});
    engines[1]->is_running = engines[2]->is_running = false;
    advance_time(200ms);
  }

  void stall_first_engine() {
    engines[0]->is_running = false;
    wait_until([&] { return !get_table().has_live_engine(); });
  }

  RequestId pause_recording() {
    call.mutable_service()->set_record(false);
    call.mutable_controls()->set_pauses_recording(true);
    return submit_request(UpdateCall{call, get_rule("a").version});
  }

  Response add_prompt() {
    call.mutable_service()->set_prompt("prompt.wav");
    return execute_request(UpdateCall{call, get_rule("a").version});
  }

  // Returns whether an engine would record the call's next packet.
  bool is_recorded() {
    return std::ranges::any_of(engines, [&](const auto& engine) {
      const auto session = engine->sessions.find(get_leg("a").pin_token);
      return session != engine->sessions.end() && session->second.service().record();
    });
  }

  proto::Call call = describe_call("a", 1000);
  PinToken recording_token{};
};

TEST_F(SilentEngineTest, PauseWaitsUntilTheCallHasLeftItsStalledEngine) {
  drain_other_engines();
  stall_first_engine();
  EXPECT_EQ(wait_for_response(pause_recording()).outcome, Outcome::ok);
  EXPECT_FALSE(is_recorded());
}

TEST_F(SilentEngineTest, PauseWaitsUntilTheStalledEngineHasIt) {
  drain_other_engines();
  stall_first_engine();
  const RequestId pause = pause_recording();
  advance_time(400ms);
  EXPECT_FALSE(is_answered(pause));
  engines[0]->is_running = true;
  EXPECT_EQ(wait_for_response(pause).outcome, Outcome::ok);
  EXPECT_EQ(get_leg("a").pin_token, recording_token);
  EXPECT_FALSE(is_recorded());
}

TEST_F(SilentEngineTest, PauseAndStopSucceedWhileTheCallHasNoEngine) {
  drain_other_engines();
  stall_first_engine();
  advance_time(2s);
  const RequestId pause = pause_recording();
  EXPECT_LE(wait_until([&] { return is_answered(pause); }), 20ms);
  EXPECT_EQ(wait_for_response(pause).outcome, Outcome::ok);
  call.clear_controls();
  call.mutable_service()->clear_engine_parameters();
  EXPECT_EQ(execute_request(UpdateCall{call, get_rule("a").version}).outcome, Outcome::ok);
}

TEST_F(SilentEngineTest, RecordingErrorOfAnEarlierVersionDoesNotConfirmAPause) {
  drain_other_engines();
  engine::SessionResult failure = engines[0]->last_result;
  failure.error = "service.record: the recording disk is too slow";
  engines[0]->plane.handle_session_result(failure, engines[0]->effects);
  engines[0]->applies_commands = false;
  const RequestId pause = pause_recording();
  advance_time(1s);
  EXPECT_FALSE(is_answered(pause));
  engines[0]->applies_commands = true;
  EXPECT_EQ(wait_for_response(pause).outcome, Outcome::ok);
  EXPECT_FALSE(is_recorded());
}

TEST_F(SilentEngineTest, UpdateDuringACrashGetsTheRefusalOfTheOtherEngines) {
  engines[0]->is_running = false;
  engines[1]->recording_error = engines[2]->recording_error = "service.prompt: the file is missing";
  EXPECT_EQ(add_prompt().outcome, Outcome::engine_refused);
  EXPECT_EQ(get_client_version(get_rule("a").version), 1U);
}

TEST_F(SilentEngineTest, UpdateDuringACrashIsAcceptedByTheNextEngine) {
  engines[0]->is_running = false;
  const Response response = add_prompt();
  ASSERT_EQ(response.outcome, Outcome::ok);
  EXPECT_NE(response.calls.at(0).engine_name, "0");
}

TEST_F(SilentEngineTest, UpdateThatNoEngineCanCheckIsRefused) {
  drain_other_engines();
  stall_first_engine();
  EXPECT_EQ(add_prompt().outcome, Outcome::no_capacity);
  EXPECT_EQ(get_client_version(get_rule("a").version), 1U);
}

TEST_F(SilentEngineTest, CallWithoutAnotherEngineMovesToADrainedOneAfterASecond) {
  for (const char* name : {"1", "2"}) execute_request(SetEngineDraining{name, true});
  engines[0]->is_running = false;
  advance_time(900ms);
  EXPECT_EQ(get_leg("a").pin_token, recording_token);
  advance_time(200ms);
  EXPECT_EQ(engines[1]->sessions.size() + engines[2]->sessions.size(), 1U);
  EXPECT_TRUE(is_recorded());
}

TEST_F(SilentEngineTest, UnpinnedCallMovesToADrainedEngineThatReturns) {
  drain_other_engines();
  stall_first_engine();
  advance_time(2s);
  engines[1]->is_running = true;
  advance_time(200ms);
  EXPECT_TRUE(engines[1]->sessions.contains(get_leg("a").pin_token));
}

}  // namespace
}  // namespace pomona::control
