// What a response, a rule and an anchor wait for.
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Calls "a" and "b" are on engines 0 and 1.
class AcknowledgmentTest : public ScriptedGroupTest {
 protected:
  AcknowledgmentTest() {
    create_call(describe_call("a", 1000), 0);
    create_call(describe_call("b", 1002), 1);
  }

  static proto::Call describe_recording(const std::string& id, std::uint16_t port) {
    proto::Call call = describe_call(id, port);
    call.mutable_service()->set_record(true);
    return call;
  }

  void fill_disks() {
    for (const auto& engine : engines) engine->recording_error = "the disk is full";
  }
};

TEST_F(AcknowledgmentTest, SetupWaitsForEveryListedStandbyBeforeItReachesAnEngine) {
  relays[2]->is_running = false;
  const RequestId setup = submit_request(CreateCall{describe_call("c", 2000)});
  advance_time(50ms);
  EXPECT_FALSE(is_answered(setup));
  EXPECT_THAT(engines[2]->sessions, IsEmpty());
  relays[2]->is_running = true;
  EXPECT_EQ(wait_for_response(setup).calls.at(0).engine_name, "2");
}

TEST_F(AcknowledgmentTest, ResponseWhoseTombstonesMayHaveExpiredBeforeItsCommitLeavesTheOutcomeOpen) {
  relays[2]->is_running = false;
  const RequestId early_teardown = submit_request(DeleteCall{"a"});
  advance_time(2s);
  const RequestId late_teardown = submit_request(DeleteCall{"b"});
  advance_time(Config{}.tombstone_lifetime / 2 - 1s);
  relays[2]->is_running = true;
  EXPECT_EQ(wait_for_response(early_teardown).outcome, Outcome::not_active);
  EXPECT_EQ(wait_for_response(late_teardown).outcome, Outcome::ok);
}

TEST_F(AcknowledgmentTest, UpdateWaitsForItsOwnEngineOnly) {
  engines[0]->reads_messages = false;
  const RequestId delayed_update = submit_request(UpdateCall{describe_call("a", 1000), 1});
  const RequestId other_update = submit_request(UpdateCall{describe_call("b", 1002), 1});
  advance_time(10ms);
  EXPECT_FALSE(is_answered(delayed_update));
  EXPECT_TRUE(is_answered(other_update));
  engines[0]->reads_messages = true;
  advance_time(2ms);
  EXPECT_TRUE(is_answered(delayed_update));
}

TEST_F(AcknowledgmentTest, UpdateWaitsForItsEnginesMediaThreadAndASetupDoesNot) {
  for (const auto& engine : engines) engine->applies_commands = false;
  const RequestId update = submit_request(UpdateCall{describe_call("a", 1000), 1});
  const RequestId setup = submit_request(CreateCall{describe_call("c", 2000)});
  advance_time(20ms);
  EXPECT_FALSE(is_answered(update));
  EXPECT_TRUE(is_answered(setup));
  engines[0]->applies_commands = true;
  EXPECT_EQ(wait_for_response(update).outcome, Outcome::ok);
}

TEST_F(AcknowledgmentTest, UpdateAndItsRepetitionWaitForTheWorkersAndASetupDoesNot) {
  get_active().has_stalled_worker = true;
  const UpdateCall request{.call = describe_call("a", 1000), .expected_version = 1, .fingerprint = Fingerprint{7}};
  const RequestId update = submit_request(request);
  const RequestId repetition = submit_request(request);
  const RequestId setup = submit_request(CreateCall{describe_call("c", 2000)});
  advance_time(20ms);
  EXPECT_FALSE(is_answered(update));
  EXPECT_FALSE(is_answered(repetition));
  EXPECT_TRUE(is_answered(setup));
  get_active().has_stalled_worker = false;
  EXPECT_EQ(wait_for_response(update).outcome, Outcome::ok);
  EXPECT_EQ(wait_for_response(repetition).outcome, Outcome::duplicate);
}

TEST_F(AcknowledgmentTest, AnchorsReadsAndTeardownsWaitForNoEngine) {
  for (const auto& engine : engines) engine->reads_messages = false;
  propose_mapping("a", 1);
  const RequestId read = submit_request(GetCall{"a"});
  const RequestId teardown = submit_request(DeleteCall{"b", Fingerprint{1}, /*waits_for_drain=*/false});
  advance_time(2ms);
  EXPECT_THAT(get_mapping("a"), ElementsAre(1));
  EXPECT_TRUE(is_answered(read));
  EXPECT_TRUE(is_answered(teardown));
}

TEST_F(AcknowledgmentTest, MappingAfterATakeoverDoesNotWaitForTheInventory) {
  start_epoch(1, {2});
  wait_until_serving();
  propose_mapping("a", 1);
  EXPECT_LE(wait_until([&] { return get_mapping("a") == EncodedMapping{1}; }), 4ms);
}

TEST_F(AcknowledgmentTest, WithoutAStandbyAChangeTakesEffectOnlyOnceTheWitnessHasIt) {
  set_standbys({});
  witness->is_running = false;
  submit_request(UpdateCall{describe_call("a", 3000), 1});
  const EncodedMapping initial_mapping = get_mapping("a");
  propose_mapping("a", 1);
  const RequestId teardown = submit_request(DeleteCall{"b", Fingerprint{1}, /*waits_for_drain=*/false});
  advance_time(50ms);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
  EXPECT_EQ(get_mapping("a"), initial_mapping);
  EXPECT_FALSE(is_answered(teardown));
  witness->is_running = true;
  advance_time(2ms);
  EXPECT_EQ(get_leg("a").remote.port, 3000);
  EXPECT_THAT(get_mapping("a"), ElementsAre(1));
  EXPECT_TRUE(is_answered(teardown));
}

// At this level, the witnesses may be of a release that has no journal.
TEST_F(AcknowledgmentTest, SetupIsRefusedAtOnceWhenAGroupOfLevel0HasLackedAStandbyForTheAdmissionTimeout) {
  feature_level = {};
  set_standbys({});
  advance_time(300ms);
  for (const Duration maximum_wait : {300ms, 20ms, 20ms}) {
    const RequestId setup = submit_request(CreateCall{describe_call("c", 2000)});
    advance_time(maximum_wait);
    ASSERT_TRUE(is_answered(setup));
    EXPECT_EQ(wait_for_response(setup).outcome, Outcome::no_standby);
  }
}

TEST_F(AcknowledgmentTest, NothingIsAnsweredWithoutTheLease) {
  get_active().holds_lease = false;
  const RequestId read = submit_request(GetCall{"a"});
  const RequestId teardown = submit_request(DeleteCall{"b"});
  advance_time(500ms);
  EXPECT_FALSE(is_answered(read) || is_answered(teardown));
}

TEST_F(AcknowledgmentTest, SetupGoesToTheEngineThatAcceptsIt) {
  fill_disks();
  engines[0]->recording_error.reset();
  const Response response = execute_request(CreateCall{describe_recording("c", 2000)});
  EXPECT_EQ(response.calls.at(0).engine_name, "0");
}

TEST_F(AcknowledgmentTest, SetupThatAllEnginesRefuseFailsWithItsRepetitionsAndCanBeRetried) {
  fill_disks();
  const CreateCall setup{describe_recording("c", 2000), Fingerprint{1}};
  const RequestId original = submit_request(setup);
  EXPECT_EQ(execute_request(setup).outcome, Outcome::engine_refused);
  EXPECT_THAT(wait_for_response(original).message, HasSubstr("the disk is full"));
  EXPECT_TRUE(is_refusal(execute_request(setup).outcome));
  EXPECT_THAT(list_calls(), ElementsAre("a", "b"));
  engines[2]->recording_error.reset();
  EXPECT_EQ(execute_request(CreateCall{setup.call}).outcome, Outcome::ok);
}

TEST_F(AcknowledgmentTest, UpdateThatAllEnginesRefuseIsUndone) {
  fill_disks();
  EXPECT_EQ(execute_request(UpdateCall{describe_recording("a", 3000), 1}).outcome, Outcome::engine_refused);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
  const CallRecord call = execute_request(GetCall{"a"}).calls.at(0);
  EXPECT_FALSE(engines[std::stoi(call.engine_name)]->sessions.at(get_leg("a").pin_token).service().record());
}

TEST_F(AcknowledgmentTest, SetupThatNoEngineDecidesOnTimesOut) {
  for (const auto& engine : engines) engine->is_deciding = true;
  EXPECT_THAT(execute_request(CreateCall{describe_recording("c", 2000)}).message, HasSubstr("within 5 s"));
  EXPECT_THAT(list_calls(), ElementsAre("a", "b"));
}

TEST_F(AcknowledgmentTest, SessionHasTheCallWithoutItsSignalingState) {
  proto::Call call = describe_call("c", 2000);
  call.set_requires_engine(true);
  create_call(call, 0);
  call.clear_signaling_state();
  EXPECT_EQ(engines[0]->sessions.at(get_rule("c").pin.token).DebugString(), call.DebugString());
}

}  // namespace
}  // namespace pomona::control
