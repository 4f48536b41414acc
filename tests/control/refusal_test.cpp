#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using testing::IsEmpty;

// Call "a" does not record, so the engines refuse it only after a change that sets service.record.
class RefusalTest : public ScriptedGroupTest {
 protected:
  RefusalTest() {
    create_call(describe_call("a", 1000), 0);
    set_engine_error("service.prompt: the file is missing");
  }

  static proto::Call describe_recording(const std::string& id, std::uint16_t port) {
    proto::Call call = describe_call(id, port);
    call.mutable_service()->set_record(true);
    return call;
  }

  void set_engine_error(const std::optional<std::string>& error) {
    for (const auto& engine : engines) engine->recording_error = error;
  }

  void set_deciding(bool is_deciding) {
    for (const auto& engine : engines) engine->is_deciding = is_deciding;
  }

  Outcome update_call(const proto::Call& call) {
    return execute_request(UpdateCall{call, get_rule(call.id()).version}).outcome;
  }
};

TEST_F(RefusalTest, FullDiskRefusesOnlyTheStartOfARecording) {
  set_engine_error(std::nullopt);
  create_call(describe_recording("b", 2000), 0);
  set_engine_error("service.record: the recording disk is full");
  proto::Call call = describe_recording("b", 3000);
  EXPECT_EQ(update_call(call), Outcome::ok);
  call.mutable_legs(0)->mutable_codec()->set_name("PCMA");
  EXPECT_EQ(update_call(call), Outcome::ok);
  EXPECT_EQ(get_leg("b").remote.port, 3000);
  EXPECT_EQ(update_call(describe_recording("a", 1000)), Outcome::engine_refused);
}

TEST_F(RefusalTest, RevertAfterAStartFromDiskLeavesItsLegWaitingForTheSource) {
  set_deciding(true);
  submit_request(UpdateCall{describe_recording("a", 3000), get_rule("a").version});
  advance_time(20ms);
  limit_disk_copies();
  lose_power();
  set_deciding(false);
  advance_time(10s);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
  EXPECT_TRUE(get_leg("a").awaits_source);
}

TEST_F(RefusalTest, RevertDoesNotConfirmALegThatWasWaitingForTheSource) {
  limit_disk_copies();
  lose_power();
  advance_time(100ms);
  EXPECT_EQ(update_call(describe_recording("a", 3000)), Outcome::engine_refused);
  EXPECT_TRUE(get_leg("a").awaits_source);
}

TEST_F(RefusalTest, RevertDoesNotResumeALegThatHadLostItsEndpoint) {
  create_call(describe_call("b", 1000), 0);
  execute_request(DeleteCall{"b"});
  EXPECT_EQ(update_call(describe_recording("a", 3000)), Outcome::engine_refused);
  EXPECT_TRUE(get_leg("a").awaits_source);
}

TEST_F(RefusalTest, RevertDoesNotReturnALegToAnEndpointThatAnotherCallHasUsed) {
  set_deciding(true);
  const RequestId update = submit_request(UpdateCall{describe_recording("a", 3000), 1});
  advance_time(20ms);
  start_epoch(1, {2});
  wait_until_serving();
  ASSERT_TRUE(relays[0]->responses.contains(update));
  const RequestId setup = submit_request(CreateCall{describe_call("b", 1000)});
  wait_until([&] { return is_answered(setup); });
  execute_request(DeleteCall{"b"});
  set_deciding(false);
  advance_time(6s);
  EXPECT_EQ(get_rule("a").legs[0].remote.port, 1000);
  EXPECT_TRUE(get_rule("a").legs[0].is_detached);
}

TEST_F(RefusalTest, DelayedCopyOfARefusedUpdateHasNoEffect) {
  proto::Call call = describe_call("a", 3000);
  call.set_cost(10);
  proto::Call other = describe_call("b", 2000);
  other.set_cost(5);
  other.set_is_emergency(true);
  for (std::size_t engine = 0; engine < kNodeCount; ++engine) {
    other.set_id(std::to_string(engine));
    other.mutable_legs(0)->mutable_remote()->set_port(2000 + 2 * engine);
    create_call(other, engine);
  }
  UpdateCall update{.call = call, .expected_version = 1, .fingerprint = Fingerprint{1}};
  ASSERT_EQ(execute_request(update).outcome, Outcome::no_capacity);
  execute_request(DeleteCall{"0"});
  start_epoch(1, {2});
  wait_until_serving();
  EXPECT_TRUE(is_refusal(execute_request(update).outcome));
  update.fingerprint = Fingerprint{2};
  EXPECT_EQ(execute_request(update).outcome, Outcome::ok);
}

TEST_F(RefusalTest, FailedCallAcceptsAChangeThatDoesNotConcernItsEngine) {
  set_engine_error(std::nullopt);
  create_call(describe_recording("b", 2000), 0);
  set_engine_error("rtpengine refuses the call");
  EXPECT_EQ(update_call(describe_recording("b", 3000)), Outcome::ok);
}

TEST_F(RefusalTest, RollbackRestoresTheClientVersionAndTheServiceStartTime) {
  const GroupTime start_time = get_rule("a").service_start_time;
  proto::Call call = describe_recording("a", 1000);
  call.mutable_service()->set_prompt("missing.wav");
  for (int attempt = 0; attempt < 2; ++attempt) {
    const std::uint32_t refused_version = get_rule("a").version + 1;
    EXPECT_EQ(update_call(call), Outcome::engine_refused);
    EXPECT_GT(get_rule("a").version, refused_version);
    EXPECT_EQ(get_client_version(get_rule("a").version), 1U);
    EXPECT_EQ(get_rule("a").service_start_time, start_time);
  }
}

TEST_F(RefusalTest, ReadDoesNotReturnAChangeThatIsThenUndone) {
  submit_request(UpdateCall{describe_recording("a", 3000), 1});
  submit_request(CreateCall{describe_recording("b", 2000)});
  const RequestId updated_call_read = submit_request(GetCall{"a"});
  const RequestId new_call_read = submit_request(GetCall{.id = "b", .includes_statistics = true});
  EXPECT_EQ(wait_for_response(updated_call_read).calls.at(0).description, describe_call("a", 1000).SerializeAsString());
  EXPECT_EQ(wait_for_response(new_call_read).outcome, Outcome::not_found);
}

TEST_F(RefusalTest, ChangeThatBuildsOnARefusedOneFails) {
  const RequestId first = submit_request(UpdateCall{describe_recording("a", 1000), 1});
  const RequestId second = submit_request(UpdateCall{describe_recording("a", 3000), 2});
  EXPECT_EQ(wait_for_response(first).outcome, Outcome::engine_refused);
  EXPECT_EQ(wait_for_response(second).outcome, Outcome::version_mismatch);
  EXPECT_EQ(get_rule("a").call.get_bytes(), describe_call("a", 1000).SerializeAsString());
  EXPECT_EQ(get_client_version(get_rule("a").version), 1U);
}

TEST_F(RefusalTest, ChangeThatBuildsOnAnAcceptedOneWaitsForIt) {
  set_engine_error(std::nullopt);
  set_deciding(true);
  const RequestId first = submit_request(UpdateCall{describe_recording("a", 1000), 1});
  const RequestId second = submit_request(UpdateCall{describe_recording("a", 3000), 2});
  advance_time(500ms);
  EXPECT_FALSE(is_answered(first) || is_answered(second));
  EXPECT_EQ(get_leg("a").remote.port, 1000);
  set_deciding(false);
  EXPECT_EQ(wait_for_response(first).outcome, Outcome::ok);
  EXPECT_EQ(wait_for_response(second).outcome, Outcome::ok);
  EXPECT_EQ(get_leg("a").remote.port, 3000);
}

TEST_F(RefusalTest, TeardownDoesNotWaitForADecision) {
  set_deciding(true);
  submit_request(UpdateCall{describe_recording("a", 1000), 1});
  const RequestId read = submit_request(GetCall{"a"});
  const RequestId teardown = submit_request(DeleteCall{"a"});
  advance_time(200ms);
  ASSERT_TRUE(is_answered(teardown) && is_answered(read));
  EXPECT_EQ(wait_for_response(read).outcome, Outcome::not_found);
  for (const auto& relay : relays) EXPECT_THAT(relay->controller.get_table().list_tentative_rules(), IsEmpty());
}

TEST_F(RefusalTest, EndpointReturnsToItsHolderAfterOverlappingRefusalsAndATeardown) {
  const RequestId first = submit_request(CreateCall{describe_recording("b", 1000)});
  advance_time(2ms);
  const RequestId second = submit_request(CreateCall{describe_recording("c", 1000)});
  const RequestId teardown = submit_request(DeleteCall{"b"});
  EXPECT_EQ(wait_for_response(first).outcome, Outcome::engine_refused);
  EXPECT_EQ(wait_for_response(second).outcome, Outcome::engine_refused);
  EXPECT_EQ(wait_for_response(teardown).outcome, Outcome::not_found);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
}

TEST_F(RefusalTest, ListingOmitsTentativeChanges) {
  set_deciding(true);
  submit_request(UpdateCall{describe_recording("a", 3000), 1});
  submit_request(CreateCall{describe_recording("b", 2000)});
  const std::vector<CallRecord> calls = execute_request(ListCalls{}).calls;
  ASSERT_EQ(calls.size(), 1U);
  EXPECT_EQ(calls[0].description, describe_call("a", 1000).SerializeAsString());
  EXPECT_EQ(calls[0].version, 1U);
}

TEST_F(RefusalTest, ResponseWaitsUntilEveryStandbyHasTheAcceptance) {
  set_engine_error(std::nullopt);
  set_deciding(true);
  const RequestId setup = submit_request(CreateCall{describe_recording("b", 2000)});
  advance_time(20ms);
  relays[2]->is_running = false;
  set_deciding(false);
  advance_time(200ms);
  EXPECT_FALSE(is_answered(setup));
  relays[2]->is_running = true;
  EXPECT_EQ(wait_for_response(setup).outcome, Outcome::ok);
}

TEST_F(RefusalTest, BelowTheFeatureLevelOnlyTheActiveHasTheUndoRecord) {
  feature_level = FeatureLevel::release_0_2;
  start_epoch(0, {1, 2});
  wait_until_serving();
  set_deciding(true);
  const RequestId update = submit_request(UpdateCall{describe_recording("a", 3000), 1});
  advance_time(100ms);
  for (const auto& relay : relays) EXPECT_THAT(relay->controller.get_table().list_tentative_rules(), IsEmpty());
  feature_level = kFeatureLevel;
  set_standbys({1, 2});
  set_deciding(false);
  EXPECT_EQ(wait_for_response(update).outcome, Outcome::engine_refused);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
}

TEST_F(RefusalTest, RollbackReturnsAnEndpointToItsHolder) {
  EXPECT_EQ(execute_request(CreateCall{describe_recording("b", 1000)}).outcome, Outcome::engine_refused);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
  create_call(describe_call("c", 2000), 0);
  EXPECT_EQ(update_call(describe_recording("c", 1000)), Outcome::engine_refused);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
  EXPECT_EQ(get_leg("c").remote.port, 2000);
  EXPECT_EQ(get_client_version(get_rule("a").version), 1U);
}

TEST_F(RefusalTest, RefusalOutlastsALapseOfTheLease) {
  set_deciding(true);
  const RequestId setup = submit_request(CreateCall{describe_recording("b", 2000)});
  advance_time(20ms);
  get_active().holds_lease = false;
  advance_time(11s);
  get_active().holds_lease = true;
  EXPECT_NE(wait_for_response(setup).outcome, Outcome::ok);
}

// Call "b" records on engine 0, which is about to be drained.
class RefusedDrainTest : public RefusalTest {
 protected:
  RefusedDrainTest() {
    engines[0]->recording_error.reset();
    create_call(describe_recording("b", 2000), 0);
  }

  std::string get_engine_name(const std::string& id) {
    return get_table().get_engine(get_rule(id).pin.engine).record.name();
  }

  std::uint32_t get_reported_call_count(const std::string& engine_name) {
    const Status status = get_active().controller.get_status();
    return std::ranges::find(status.engines, engine_name, &EngineStatus::name)->call_count;
  }

  void expect_stable_pin_on_first_engine() {
    advance_time(200ms);
    EXPECT_NE(get_engine_name("a"), "0");
    const rules::Pin pin = get_rule("b").pin;
    advance_time(20s);
    EXPECT_EQ(get_rule("b").pin, pin);
    EXPECT_TRUE(engines[0]->sessions.contains(pin.token));
  }
};

TEST_F(RefusedDrainTest, LossyEngineKeepsACallThatTheOthersRefuse) {
  engines[0]->loss = {0.4, 0.4};
  expect_stable_pin_on_first_engine();
}

TEST_F(RefusedDrainTest, DrainingEngineKeepsACallUntilAnotherAcceptsIt) {
  ASSERT_EQ(execute_request(SetEngineDraining{"0", true}).outcome, Outcome::ok);
  expect_stable_pin_on_first_engine();
  engines[2]->recording_error.reset();
  advance_time(50s);
  EXPECT_EQ(get_engine_name("b"), "2");
}

TEST_F(RefusedDrainTest, DrainMovesACallThatEveryEngineHasRefused) {
  engines[0]->is_running = false;
  advance_time(2s);
  const std::string source_name = get_engine_name("b");
  ASSERT_NE(source_name, "0");
  ASSERT_EQ(execute_request(SetEngineDraining{source_name, true}).outcome, Outcome::ok);
  advance_time(200ms);
  EXPECT_NE(get_engine_name("b"), source_name);
  EXPECT_EQ(get_reported_call_count(source_name), 0U);
}

TEST_F(RefusedDrainTest, DrainingEngineIsNeverReportedEmptyBeforeARefusedCallReturns) {
  set_deciding(true);
  submit_request(SetEngineDraining{"0", true});
  for (Duration elapsed_time{}; elapsed_time < 400ms; elapsed_time += 1ms) {
    if (elapsed_time == 200ms) set_deciding(false);
    advance_time(1ms);
    ASSERT_GT(get_reported_call_count("0"), 0U);
  }
  EXPECT_EQ(get_engine_name("b"), "0");
  EXPECT_EQ(get_reported_call_count("0"), 1U);
}

TEST_F(RefusedDrainTest, DrainedCallCountsForItsSourceUntilTheTargetAcceptsIt) {
  set_engine_error(std::nullopt);
  set_deciding(true);
  submit_request(SetEngineDraining{"0", true});
  advance_time(200ms);
  EXPECT_EQ(get_reported_call_count("0"), 1U);
  EXPECT_EQ(get_reported_call_count("1") + get_reported_call_count("2"), 1U);
  set_deciding(false);
  advance_time(20ms);
  EXPECT_EQ(get_reported_call_count("0"), 0U);
  EXPECT_EQ(get_reported_call_count("1") + get_reported_call_count("2"), 2U);
}

TEST_F(RefusedDrainTest, CallThatIsUpdatedDuringItsMoveReturns) {
  set_deciding(true);
  submit_request(SetEngineDraining{"0", true});
  advance_time(100ms);
  ASSERT_NE(get_engine_name("b"), "0");
  submit_request(UpdateCall{describe_recording("b", 3000), 1});
  advance_time(100ms);
  set_deciding(false);
  expect_stable_pin_on_first_engine();
}

TEST_F(RefusedDrainTest, CallReturnsToTheEngineOnWhichOnlyItsRecordingFails) {
  engines[0]->recording_error = "service.record: the recording disk is full";
  ASSERT_EQ(update_call(describe_recording("b", 3000)), Outcome::ok);
  advance_time(200ms);
  EXPECT_EQ(get_engine_name("b"), "0");
  ASSERT_EQ(execute_request(SetEngineDraining{"0", true}).outcome, Outcome::ok);
  expect_stable_pin_on_first_engine();
}

TEST_F(RefusedDrainTest, CallReturnsToADrainingEngineOnWhichOnlyItsRecordingFails) {
  engines[0]->recording_error = "service.record: the recording disk is full";
  ASSERT_EQ(execute_request(SetEngineDraining{"0", true}).outcome, Outcome::ok);
  expect_stable_pin_on_first_engine();
  advance_time(50s);
  expect_stable_pin_on_first_engine();
  engines[2]->recording_error.reset();
  advance_time(40s);
  EXPECT_EQ(get_engine_name("b"), "2");
}

TEST_F(RefusedDrainTest, CallWithoutAudioTriesARepairedEngine) {
  engines[0]->is_running = false;
  advance_time(2s);
  const std::size_t other_index = get_engine_name("b") == "1" ? 2 : 1;
  engines[other_index]->recording_error.reset();
  advance_time(62s);
  EXPECT_EQ(get_engine_name("b"), std::to_string(other_index));
  EXPECT_EQ(get_active().controller.get_status().counters.failed_call_count, 1U);
}

// An agent that gets SIGTERM leaves all groups, and waits 30 s for its calls to move.
TEST_F(RefusedDrainTest, LeavingEngineRetriesARefusedDrainAtOnce) {
  ASSERT_EQ(execute_request(SetEngineDraining{"0", true}).outcome, Outcome::ok);
  advance_time(1s);
  engines[2]->recording_error.reset();
  engines[0]->plane.set_groups({}, now, engines[0]->effects);
  advance_time(200ms);
  EXPECT_EQ(get_engine_name("b"), "2");
}

TEST_F(RefusedDrainTest, RefusedCallReturnsAfterAPauseOfTheDrainingEngine) {
  ASSERT_EQ(execute_request(SetEngineDraining{"0", true}).outcome, Outcome::ok);
  expect_stable_pin_on_first_engine();
  engines[0]->is_running = false;
  advance_time(400ms);
  engines[0]->is_running = true;
  advance_time(1200ms);
  expect_stable_pin_on_first_engine();
}

TEST_F(RefusedDrainTest, RefusedCallReturnsAfterATakeoverDuringItsMove) {
  set_deciding(true);
  submit_request(SetEngineDraining{"0", true});
  advance_time(100ms);
  ASSERT_NE(get_engine_name("b"), "0");
  start_epoch(1, {2});
  wait_until_serving();
  set_deciding(false);
  advance_time(2200ms);
  expect_stable_pin_on_first_engine();
}

TEST_F(RefusedDrainTest, RequestThatOnlyAnotherDrainingEngineCouldServeIsRefused) {
  ASSERT_EQ(execute_request(SetEngineDraining{"0", true}).outcome, Outcome::ok);
  advance_time(200ms);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(update_call(describe_recording("a", 1000)), Outcome::engine_refused);
    EXPECT_EQ(execute_request(CreateCall{describe_recording("c", 4000)}).outcome, Outcome::engine_refused);
  }
  advance_time(3s);
  EXPECT_EQ(get_reported_call_count("0"), 1U);
}

TEST_F(RefusedDrainTest, CallReturnsAtOnceAfterARefusedUpdate) {
  ASSERT_EQ(execute_request(SetEngineDraining{"0", true}).outcome, Outcome::ok);
  proto::Call call = describe_recording("b", 2000);
  call.mutable_service()->set_prompt("missing.wav");
  advance_time(200ms);
  const RequestId update = submit_request(UpdateCall{call, 1});
  // Each engine decides after up to 40 ms, and engine 0 refuses only the update.
  for (int count = 0; count < 12; ++count) {
    set_deciding(true);
    advance_time(39ms);
    engines[0]->recording_error =
        get_client_version(get_rule("b").version) == 1 ? std::nullopt : engines[1]->recording_error;
    set_deciding(false);
    advance_time(1ms);
    ASSERT_GT(get_reported_call_count("0"), 0U);
  }
  EXPECT_EQ(wait_for_response(update).outcome, Outcome::engine_refused);
  expect_stable_pin_on_first_engine();
}

TEST_F(RefusedDrainTest, CallWhoseRecordingHasFailedCountsForItsSourceDuringADrain) {
  engines[0]->recording_error = "service.record: the recording disk is full";
  ASSERT_EQ(update_call(describe_recording("b", 3000)), Outcome::ok);
  advance_time(2s);
  ASSERT_EQ(execute_request(SetEngineDraining{"0", true}).outcome, Outcome::ok);
  for (Duration elapsed_time{}; elapsed_time < 65s; elapsed_time += 1ms) {
    advance_time(1ms);
    ASSERT_GT(get_reported_call_count("0"), 0U);
  }
}

class RefusalAfterTakeoverTest : public RefusalTest {
 protected:
  RefusalAfterTakeoverTest() {
    set_deciding(true);
    submit_request(update);
    advance_time(20ms);
    start_epoch(1, {2});
    wait_until_serving();
    advance_time(100ms);
    set_deciding(false);
  }

  const UpdateCall update{.call = describe_recording("a", 3000), .expected_version = 1, .fingerprint = Fingerprint{1}};
};

TEST_F(RefusalAfterTakeoverTest, RepetitionGetsTheRefusal) {
  EXPECT_EQ(execute_request(update).outcome, Outcome::engine_refused);
}

TEST_F(RefusalAfterTakeoverTest, ChangeIsUndone) {
  execute_request(update);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
  EXPECT_EQ(get_client_version(get_rule("a").version), 1U);
  EXPECT_NE(execute_request(update).outcome, Outcome::duplicate);
}

TEST_F(RefusalAfterTakeoverTest, ChangeIsUndoneWithoutARepetition) {
  advance_time(3s);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
  EXPECT_TRUE(is_refusal(execute_request(update).outcome));
}

// The HTTP API sends this read for a repeated PATCH that it finds applied.
TEST_F(RefusalAfterTakeoverTest, ReadThatStandsForARepetitionDoesNotConfirmTheChange) {
  const Response response = execute_request(GetCall{.id = "a", .waits_for_drain = true});
  EXPECT_EQ(response.calls.at(0).description, describe_call("a", 1000).SerializeAsString());
  EXPECT_EQ(get_leg("a").remote.port, 1000);
}

// The ng front end answers some repetitions from such a read.
TEST_F(RefusalAfterTakeoverTest, ReadDoesNotReturnTheChangeBeforeItIsUndone) {
  EXPECT_EQ(execute_request(GetCall{"a"}).calls.at(0).description, describe_call("a", 1000).SerializeAsString());
  EXPECT_EQ(get_leg("a").remote.port, 1000);
}

TEST_F(RefusalAfterTakeoverTest, SetupIsUndone) {
  const CreateCall setup{describe_recording("b", 2000)};
  set_deciding(true);
  submit_request(setup);
  advance_time(20ms);
  start_epoch(2, {1});
  wait_until_serving();
  advance_time(100ms);
  set_deciding(false);
  ASSERT_EQ(execute_request(setup).outcome, Outcome::engine_refused);
  EXPECT_FALSE(list_calls().contains("b"));
}

TEST_F(RefusalTest, RevertAfterATakeoverReturnsAnEndpointToItsHolder) {
  set_deciding(true);
  submit_request(CreateCall{describe_recording("b", 1000)});
  advance_time(20ms);
  start_epoch(1, {2});
  wait_until_serving();
  ASSERT_TRUE(get_rule("a").legs[0].is_detached);
  set_deciding(false);
  advance_time(3s);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
}

TEST_F(RefusalTest, SetupIsUndoneAfterAllRelaysFail) {
  const CreateCall setup{describe_recording("b", 2000)};
  set_deciding(true);
  submit_request(setup);
  advance_time(20ms);
  restart_relays();
  set_deciding(false);
  ASSERT_EQ(execute_request(setup).outcome, Outcome::engine_refused);
  EXPECT_FALSE(list_calls().contains("b"));
}

class RepeatedUpdateTest : public RefusalTest {
 protected:
  std::uint16_t get_port_after_takeover_and_repetition() {
    start_epoch(1, {2});
    wait_until_serving();
    set_deciding(false);
    advance_time(2s);
    execute_request(update);
    return get_leg("a").remote.port;
  }

  // Relay 2 restarts and gets a snapshot while the engines decide on `update`, and then takes over.
  void take_over_with_later_snapshot() {
    set_deciding(true);
    submit_request(update);
    advance_time(20ms);
    start_relay_with_empty_disk(2);
    set_standbys({1}, /*joining_relay=*/2);
    advance_time(100ms);
    set_standbys({1, 2});
    advance_time(20ms);
    start_epoch(2, {1});
    wait_until_serving();
  }

  // The call leaves its engine for others that refuse it.
  void fail_accepted_session() {
    set_engine_error("service.prompt: the file is missing");
    engines[0]->results.push_back(engines[0]->last_result);
    advance_time(50ms);
  }

  // Call "a" then records at port 2000, and `update` adds a prompt.
  void prepare_update_of_recorded_call() {
    set_engine_error(std::nullopt);
    ASSERT_EQ(update_call(describe_recording("a", 2000)), Outcome::ok);
    proto::Call call = describe_recording("a", 3000);
    call.mutable_service()->set_prompt("prompt.wav");
    update = {.call = call, .expected_version = 2, .fingerprint = Fingerprint{1}};
  }

  UpdateCall update{.call = describe_recording("a", 3000), .expected_version = 1, .fingerprint = Fingerprint{1}};
};

TEST_F(RepeatedUpdateTest, StaysIfItWasAcknowledgedWithARecordingError) {
  prepare_update_of_recorded_call();
  set_engine_error("service.record: the recording disk is full");
  ASSERT_EQ(execute_request(update).outcome, Outcome::ok);
  set_engine_error("service.prompt: the file is missing");
  EXPECT_EQ(get_port_after_takeover_and_repetition(), 3000);
}

TEST_F(RepeatedUpdateTest, StaysIfALaterActiveHasAcknowledgedIt) {
  take_over_with_later_snapshot();
  set_engine_error(std::nullopt);
  set_deciding(false);
  ASSERT_EQ(execute_request(update).outcome, Outcome::duplicate);
  fail_accepted_session();
  EXPECT_EQ(get_port_after_takeover_and_repetition(), 3000);
}

TEST_F(RepeatedUpdateTest, StaysIfARelayThatMissedItsAcceptanceTakesOver) {
  set_engine_error(std::nullopt);
  set_deciding(true);
  const RequestId original = submit_request(update);
  advance_time(20ms);
  set_standbys({});
  set_deciding(false);
  ASSERT_EQ(wait_for_response(original).outcome, Outcome::ok);
  ASSERT_THAT(relays[2]->controller.get_table().list_tentative_rules(), testing::SizeIs(1));
  fail_accepted_session();
  get_active().is_running = false;
  start_epoch(2);
  wait_until_serving();
  advance_time(10s);
  EXPECT_EQ(get_leg("a").remote.port, 3000);
}

TEST_F(RepeatedUpdateTest, StaysIfItsEngineAndTheOnlyRelayThatHadItFail) {
  set_standbys({});
  engines[0]->recording_error.reset();
  ASSERT_EQ(execute_request(update).outcome, Outcome::ok);
  engines[0]->is_running = get_active().is_running = false;
  start_epoch(2);
  wait_until_serving();
  advance_time(500ms);
  set_standbys({1});
  advance_time(500ms);
  engines[0]->recording_error = engines[1]->recording_error;
  engines[0]->is_running = true;
  advance_time(200ms);
  ASSERT_EQ(get_leg("a").remote.port, 3000);
  EXPECT_EQ(get_port_after_takeover_and_repetition(), 3000);
}

TEST_F(RepeatedUpdateTest, IsNotAnsweredUntilTheFailureOfTheLastEngineIsCommitted) {
  set_deciding(true);
  submit_request(update);
  const RequestId repetition = submit_request(GetCall{.id = "a"});
  engines[1]->is_running = engines[2]->is_running = false;
  advance_time(500ms);
  relays[1]->is_running = relays[2]->is_running = engines[0]->is_running = false;
  wait_until([&] { return !get_table().has_live_engine(); });
  advance_time(10ms);
  EXPECT_FALSE(is_answered(repetition));
  relays[1]->is_running = relays[2]->is_running = true;
  EXPECT_EQ(wait_for_response(repetition).outcome, Outcome::ok);
}

TEST_F(RepeatedUpdateTest, IsUndoneByARelayThatJoinedAfterIt) {
  take_over_with_later_snapshot();
  set_deciding(false);
  ASSERT_EQ(execute_request(update).outcome, Outcome::engine_refused);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
}

TEST_F(RepeatedUpdateTest, IsUndoneIfTheCallWasRecording) {
  prepare_update_of_recorded_call();
  set_engine_error("service.prompt: the file is missing");
  set_deciding(true);
  submit_request(update);
  advance_time(20ms);
  EXPECT_EQ(get_port_after_takeover_and_repetition(), 2000);
}

TEST_F(RepeatedUpdateTest, IsUndoneIfTheTakeoverFollowsTheFirstRefusal) {
  engines[1]->is_deciding = engines[2]->is_deciding = true;
  submit_request(update);
  advance_time(50ms);
  ASSERT_EQ(engines[0]->sessions.size(), 0U);
  EXPECT_EQ(get_port_after_takeover_and_repetition(), 1000);
}

TEST_F(RepeatedUpdateTest, StaysIfItsEngineHadAcceptedItAndHasCrashed) {
  engines[0]->recording_error.reset();
  ASSERT_EQ(execute_request(update).outcome, Outcome::ok);
  engines[0]->is_running = false;
  EXPECT_EQ(get_port_after_takeover_and_repetition(), 3000);
}

TEST_F(RepeatedUpdateTest, StaysIfItsEngineHadAcceptedItAndThenFailsIt) {
  engines[0]->recording_error.reset();
  ASSERT_EQ(execute_request(update).outcome, Outcome::ok);
  fail_accepted_session();
  EXPECT_EQ(get_port_after_takeover_and_repetition(), 3000);
}

// A refused update of call "a" overlaps a refused setup that takes its endpoint.
class OverlappingRefusalTest : public RefusalTest {
 protected:
  void expect_attached_call(const std::array<RequestId, 2>& requests) {
    for (const RequestId request : requests) EXPECT_NE(wait_for_response(request).outcome, Outcome::ok);
    EXPECT_EQ(get_leg("a").remote.port, 1000);
    EXPECT_FALSE(get_leg("a").awaits_source);
  }

  const UpdateCall update{describe_recording("a", 1000), 1};
  const CreateCall setup{describe_recording("b", 1000)};
};

TEST_F(OverlappingRefusalTest, CallKeepsItsEndpointIfItsUpdateComesFirst) {
  expect_attached_call({submit_request(update), submit_request(setup)});
}

TEST_F(OverlappingRefusalTest, CallKeepsItsEndpointIfTheSetupComesFirst) {
  expect_attached_call({submit_request(setup), submit_request(update)});
}

}  // namespace
}  // namespace pomona::control
