#include <gtest/gtest-spi.h>

#include "continuity/mapping.hpp"
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Calls "a", "b" and "c" are on engines 0, 1 and 2.
class MergeTest : public ScriptedGroupTest {
 protected:
  explicit MergeTest(bool shares_hosts = false) : ScriptedGroupTest(shares_hosts) {
    for (std::uint16_t index = 0; index < kNodeCount; ++index) {
      create_call(describe_call(std::string(1, static_cast<char>('a' + index)), 1000 + 2 * index), index);
    }
  }

  void update_call(const std::string& id, std::uint16_t port) {
    ASSERT_EQ(execute_request(UpdateCall{describe_call(id, port), get_rule(id).version}).outcome, Outcome::ok);
  }

  Duration replace_active(std::size_t successor) {
    get_active().is_running = false;
    start_epoch(successor, /*needs_merge=*/true);
    return wait_until_serving();
  }

  static proto::Call describe_emergency_call(const std::string& id, std::uint16_t port) {
    proto::Call call = describe_call(id, port);
    call.set_is_emergency(true);
    return call;
  }

  static proto::Call describe_held_call(const std::string& id, std::uint16_t port) {
    proto::Call call = describe_call(id, port);
    call.mutable_legs(0)->set_direction(proto::RECVONLY);
    return call;
  }

  // Moves the allocation order on by `count` slots.
  void churn_slots(int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_EQ(execute_request(CreateCall{describe_call(std::to_string(index), 2000)}).outcome, Outcome::ok);
      submit_request(DeleteCall{std::to_string(index)});
    }
  }

  void restart_relays_without_engines() {
    for (const auto& engine : engines) engine->is_running = false;
    restart_relays();
  }

  void resume_engine(std::size_t index) {
    engines[index]->is_running = true;
    advance_time(200ms);
  }

  // The engine never learns that it is down and that its calls have moved.
  void isolate_engine(std::size_t index) {
    engines[index]->is_running = false;
    advance_time(500ms);
    get_active().engine_messages[index].clear();
  }
};

TEST_F(MergeTest, KnownIssueAnchorThatOnlyANewActiveHasUsedIsLost) {
  engines[1]->reads_messages = false;
  propose_mapping("b", 7);
  advance_time(10ms);
  get_active().is_running = false;
  start_epoch(1, /*needs_merge=*/false, {2});
  wait_until_serving();
  ASSERT_THAT(get_mapping("b"), ElementsAre(7));
  engines[1]->reads_messages = true;
  restart_relays();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(get_mapping("b"), ElementsAre(7)), "get_mapping");
}

// See journal/bugs/merge-resumes-from-an-older-anchor.md.
TEST_F(MergeTest, KnownIssueSequenceStepsBackIfOnlyASilentEngineHasTheNewestAnchor) {
  const auto get_sequence_limit = [&] {
    const continuity::Mapping mapping = continuity::decode_mapping(get_mapping("a")).value();
    return mapping.checkpoint.sequence + mapping.get_sequence_window();
  };
  continuity::Mapping mapping{.checkpoint = {.clock_rate = 8000}};
  propose_mapping("a", continuity::encode_mapping(mapping));
  advance_time(100ms);
  set_standbys({});
  mapping.anchor.first_sequence = mapping.checkpoint.sequence = get_sequence_limit() + 1;
  propose_mapping("a", continuity::encode_mapping(mapping));
  advance_time(100ms);
  ASSERT_GT(get_sequence_limit(), mapping.anchor.first_sequence);
  engines[0]->is_running = false;
  replace_active(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(get_sequence_limit(), mapping.anchor.first_sequence), "get_sequence_limit");
}

TEST_F(MergeTest, RestartOfAllRelaysRestoresEveryCallAsItWas) {
  propose_mapping("b", 7);
  advance_time(5s);
  const CallRecord previous = execute_request(GetCall{"b"}).calls.at(0);
  const dataplane::SetLeg previous_leg = get_leg("b");
  const GroupClock previous_clock = get_active().clock;

  EXPECT_LT(restart_relays(), 10ms);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
  const CallRecord call = execute_request(GetCall{"b"}).calls.at(0);
  EXPECT_EQ(call.description, previous.description);
  EXPECT_EQ(call.legs[0].local, previous.legs[0].local);
  EXPECT_EQ(call.legs[0].ssrc, previous.legs[0].ssrc);
  EXPECT_EQ(get_leg("b").pin_token, previous_leg.pin_token);
  EXPECT_FALSE(get_leg("b").awaits_source);
  EXPECT_THAT(get_mapping("b"), ElementsAre(7));
  EXPECT_LE(std::chrono::abs(get_active().clock.origin - previous_clock.origin), 2ms);
}

TEST_F(MergeTest, RelayWithASnapshotButNoHeartbeatDoesNotSetTheGroupClock) {
  const GroupClock previous_clock = get_active().clock;
  start_relay(1);
  relays[1]->clock_lead = 1h;
  set_standbys({2}, 1);
  advance_time(200ms);
  ASSERT_EQ(relays[1]->controller.get_table().get_call_count(), 3U);
  replace_active(1);
  EXPECT_LE(std::chrono::abs(get_active().clock.origin - previous_clock.origin), 2ms);
}

TEST_F(MergeTest, LegsWaitForTheirSourcesAfterALongOutage) {
  for (const auto& relay : relays) relay->is_running = false;
  advance_time(2100ms);
  restart_relays();
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
  for (const std::string& id : list_calls()) EXPECT_TRUE(get_leg(id).awaits_source) << id;
}

// The price of the previous test's guard. See journal/bugs/stopped-group-revives-calls.md.
TEST_F(MergeTest, KnownIssueSilentTwoWayLegOfALiveCallStaysMuteAfterALongOutage) {
  for (const auto& relay : relays) relay->is_running = false;
  advance_time(2100ms);
  restart_relays();
  advance_time(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_leg("a").awaits_source), "awaits_source");
}

TEST_F(MergeTest, ReceiveOnlyLegResumesAfterALongOutage) {
  proto::Call call = describe_call("held", 2000);
  call.mutable_legs(0)->set_direction(proto::RECVONLY);
  create_call(call, 0);
  for (const auto& relay : relays) relay->is_running = false;
  advance_time(2100ms);
  restart_relays();
  EXPECT_FALSE(get_leg("held").awaits_source);
}

TEST_F(MergeTest, StaleRelayReplacesOnlyTheRulesThatChanged) {
  propose_mapping("a", 6);
  advance_time(5s);
  const GroupClock previous_clock = get_active().clock;
  set_standbys({2});
  propose_mapping("b", 7);
  advance_time(10ms);
  relays[1]->legs.clear();
  EXPECT_LT(replace_active(1), 10ms);
  EXPECT_THAT(get_active().legs, ElementsAre(testing::Key(get_rule("b").get_first_slot())));
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
  EXPECT_THAT(get_mapping("a"), ElementsAre(6));
  EXPECT_THAT(get_mapping("b"), ElementsAre(7));
  EXPECT_LE(std::chrono::abs(get_active().clock.origin - previous_clock.origin), 2ms);
}

TEST_F(MergeTest, TombstonesAndTheQuarantineSurviveTheRestart) {
  const LegSlot released_slot = get_rule("b").get_first_slot();
  execute_request(DeleteCall{"b"});
  execute_request(DeleteCall{"unknown"});
  execute_request(CreateCall{describe_call("ng", 2000), Fingerprint{1}});
  execute_request(DeleteCall{"ng", Fingerprint{2}, /*waits_for_drain=*/false});
  restart_relays();
  set_standbys({1});
  EXPECT_EQ(execute_request(CreateCall{describe_call("b", 2000)}).outcome, Outcome::deleted);
  EXPECT_EQ(execute_request(CreateCall{describe_call("unknown", 2000)}).outcome, Outcome::deleted);
  EXPECT_EQ(execute_request(CreateCall{describe_call("ng", 2000), Fingerprint{1}}).outcome, Outcome::duplicate);
  create_call(describe_call("d", 2000), 0);
  EXPECT_NE(get_rule("d").get_first_slot(), released_slot);
  EXPECT_THAT(list_calls(), ElementsAre("a", "c", "d"));
}

TEST_F(MergeTest, TombstonesOfAFailedEngineMoveToAnother) {
  execute_request(DeleteCall{"b"});
  start_engine(1);
  advance_time(500ms);
  restart_relays();
  EXPECT_EQ(execute_request(CreateCall{describe_call("b", 2000)}).outcome, Outcome::deleted);
}

TEST_F(MergeTest, TombstonesOfAnEngineThatLeavesMoveToAnother) {
  execute_request(DeleteCall{"b"});
  engines[1]->plane.set_groups({}, now, engines[1]->effects);
  advance_time(500ms);
  start_engine(1);
  advance_time(500ms);
  restart_relays();
  EXPECT_EQ(execute_request(CreateCall{describe_call("b", 2000)}).outcome, Outcome::deleted);
}

TEST_F(MergeTest, EngineFailuresAndMergesNeitherMultiplyNorProlongTombstones) {
  execute_request(DeleteCall{"b"});
  const rules::QueueDeadline deadline = get_table().get_tombstones().get_deadline(0);
  for (std::size_t round = 0; round < 6; ++round) {
    start_engine(round % kNodeCount);
    advance_time(2s);
    restart_relays();
    // One for the identifier, and one for the dialogs.
    ASSERT_EQ(get_table().get_tombstones().get_size(), 2U);
    ASSERT_EQ(get_table().get_tombstones().get_deadline(0), deadline);
    ASSERT_EQ(get_table().get_tombstones().get_deadline(1), deadline);
  }
}

TEST_F(MergeTest, StaleStandbyLearnsOfLaterChangesEvenAfterTheTombstonesExpired) {
  set_standbys({1});
  create_call(describe_call("d", 2000), 0);
  update_call("a", 3000);
  execute_request(DeleteCall{"b"});
  advance_time(40s);
  relays[1]->is_running = false;
  EXPECT_LT(replace_active(2), 10ms);
  EXPECT_THAT(list_calls(), ElementsAre("a", "c", "d"));
  EXPECT_EQ(get_leg("a").remote.port, 3000);
}

TEST_F(MergeTest, SessionsOfAVacatedEngineAreNotAdopted) {
  create_call(describe_call("d", 2000), 0);
  isolate_engine(0);
  execute_request(DeleteCall{"a"});
  advance_time(40s);
  const PinToken pin_token = get_rule("d").pin.token;
  engines[0]->is_running = true;
  restart_relays();
  EXPECT_THAT(list_calls(), ElementsAre("b", "c", "d"));
  EXPECT_EQ(get_rule("d").pin.token, pin_token);
}

TEST_F(MergeTest, VacatedEngineGetsNoTombstoneForACallOfAMissingEngine) {
  isolate_engine(0);
  const std::size_t new_engine = engines[1]->sessions.contains(get_rule("a").pin.token) ? 1 : 2;
  engines[0]->is_running = true;
  engines[new_engine]->is_running = false;
  restart_relays();
  advance_time(200ms);
  resume_engine(new_engine);
  ASSERT_THAT(list_calls(), ElementsAre("a", "b", "c"));
  restart_relays();
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
}

TEST_F(MergeTest, MinorityOfTheEnginesMayHaveMissedItsOwnFailure) {
  isolate_engine(0);
  update_call("a", 3000);
  create_call(describe_call("d", 1000), 1);
  engines[0]->is_running = true;
  engines[1]->is_running = engines[2]->is_running = false;
  restart_relays();
  EXPECT_TRUE(is_refusal(execute_request(GetCall{"a"}).outcome));
  engines[1]->is_running = true;
  resume_engine(2);
  EXPECT_EQ(execute_request(GetCall{"a"}).calls.at(0).version, 2U);
  EXPECT_EQ(get_leg("a").remote.port, 3000);
  EXPECT_EQ(get_leg("d").remote.port, 1000);
}

TEST_F(MergeTest, RelayAndEngineThatWereCutOffTogetherDoNotConfirmEachOther) {
  set_standbys({2});
  isolate_engine(1);
  update_call("b", 3000);
  create_call(describe_call("d", 1002), 2);
  get_active().engine_messages[1].clear();
  engines[1]->is_running = true;
  engines[0]->is_running = engines[2]->is_running = relays[2]->is_running = false;
  replace_active(1);
  EXPECT_TRUE(is_refusal(execute_request(GetCall{"b"}).outcome));
  engines[0]->is_running = true;
  resume_engine(2);
  EXPECT_EQ(get_leg("b").remote.port, 3000);
  EXPECT_EQ(get_leg("d").remote.port, 1002);
}

TEST_F(MergeTest, MajorityOfTheEnginesWithOutdatedRecordsMayHaveMissedItsFailure) {
  engines[0]->is_running = false;
  isolate_engine(1);
  advance_time(4s);
  update_call("a", 3000);
  engines[0]->is_running = engines[1]->is_running = true;
  engines[2]->is_running = false;
  restart_relays();
  EXPECT_TRUE(is_refusal(execute_request(GetCall{"a"}).outcome));
}

TEST_F(MergeTest, KnownIssueMajorityOfTheEnginesThatMissedItsFailureIsTakenForCurrent) {
  engines[0]->is_running = false;
  isolate_engine(1);
  update_call("a", 3000);
  engines[0]->is_running = engines[1]->is_running = true;
  engines[2]->is_running = false;
  restart_relays();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refusal(execute_request(GetCall{"a"}).outcome)), "is_refusal");
}

TEST_F(MergeTest, MoveThatReachedOnlyTheOldEngineLosesNoCall) {
  engines[1]->reads_messages = engines[2]->reads_messages = false;
  submit_request(SetEngineDraining{"0"});
  wait_until([&] { return engines[0]->sessions.empty(); });
  engines[1]->reads_messages = engines[2]->reads_messages = true;
  restart_relays();
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
  EXPECT_EQ(engines[1]->sessions.size() + engines[2]->sessions.size(), 3U);
}

TEST_F(MergeTest, UnpinnedCallSurvivesTheRestartAndCostsNothing) {
  proto::Call call = describe_call("large", 2000);
  call.set_cost(9);
  call.set_is_emergency(true);
  create_call(describe_call("d", 2002), 1);
  create_call(describe_call("e", 2004), 2);
  create_call(call, 0);
  engines[0]->is_running = false;
  advance_time(2s);
  EXPECT_EQ(engines[1]->sessions.size() + engines[2]->sessions.size(), 5U);
  EXPECT_LT(restart_relays(), 10ms);
  EXPECT_FALSE(get_rule("large").pin.is_set());
}

TEST_F(MergeTest, NewerCallKeepsAnEndpointWhoseOldHolderWasNotTold) {
  engines[0]->reads_messages = false;
  submit_request(UpdateCall{describe_call("b", 1000), 1});
  advance_time(10ms);
  engines[0]->reads_messages = true;
  restart_relays();
  EXPECT_EQ(get_leg("b").remote.port, 1000);
  EXPECT_FALSE(get_leg("a").remote.is_specified());
  execute_request(DeleteCall{"b"});
  restart_relays();
  EXPECT_FALSE(get_leg("a").remote.is_specified());
}

TEST_F(MergeTest, DeletionThatOnlyARelayHasIsKept) {
  engines[0]->reads_messages = false;
  submit_request(DeleteCall{"a", Fingerprint{1}});
  advance_time(10ms);
  get_active().engine_messages[0].clear();
  engines[0]->reads_messages = true;
  replace_active(1);
  EXPECT_EQ(execute_request(DeleteCall{"a", Fingerprint{1}}).outcome, Outcome::not_found);
  EXPECT_THAT(list_calls(), ElementsAre("b", "c"));
}

TEST_F(MergeTest, RetryOfAChangeThatTheMergeDiscardedIsNoDuplicate) {
  engines[0]->reads_messages = false;
  submit_request(DeleteCall{"a", Fingerprint{1}});
  advance_time(10ms);
  // A snapshot has the fingerprint, but not the key of the ended call.
  start_relay(1);
  set_standbys({2}, /*joining_relay=*/1);
  advance_time(10ms);
  get_active().engine_messages[0].clear();
  engines[0]->reads_messages = true;
  replace_active(1);
  EXPECT_NE(execute_request(DeleteCall{"a", Fingerprint{1}}).outcome, Outcome::duplicate);
  EXPECT_THAT(list_calls(), ElementsAre("b", "c"));
}

TEST_F(MergeTest, EmptyRelayTakesTheCallsOfADeadEngineFromAStaleOne) {
  set_standbys({});
  engines[0]->is_running = false;
  start_relay(1);
  advance_time(1ms);
  get_active().is_running = false;
  advance_time(1s);
  EXPECT_LT(replace_active(1), 300ms);
  advance_time(100ms);
  ASSERT_TRUE(get_rule("a").pin.is_set());
  EXPECT_NE(get_table().get_engine(get_rule("a").pin.engine).record.name(), "0");
  ASSERT_TRUE(get_leg("a").awaits_source);
  get_active().events.emplace_back(dataplane::SourceConfirmed{get_leg("a").slot, get_leg("a").ssrc});
  advance_time(10ms);
  EXPECT_FALSE(get_leg("a").awaits_source);
}

TEST_F(MergeTest, LateRelayGivesItsCopyBeforeASnapshotReplacesIt) {
  relays[2]->is_running = engines[0]->is_running = false;
  start_relay(1);
  replace_active(1);
  EXPECT_THAT(list_calls(), ElementsAre("b", "c"));
  relays[2]->is_running = true;
  set_standbys({2});
  advance_time(200ms);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
}

TEST_F(MergeTest, InterruptedSnapshotDoesNotEraseTheOldCopy) {
  replace_active(1);
  set_standbys({2});
  wait_until([&] { return relays[2]->controller.get_table().get_call_count() == 0; });
  get_active().peer_messages[2].clear();
  engines[0]->is_running = false;
  replace_active(2);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
}

TEST_F(MergeTest, SuccessorStoresATeardownThatASilentEngineMissed) {
  engines[0]->is_running = false;
  submit_request(DeleteCall{"a", Fingerprint{1}});
  advance_time(10ms);
  get_active().engine_messages[0].clear();
  get_active().is_running = false;
  start_epoch(1, /*needs_merge=*/false, {2});
  wait_until_serving();
  ASSERT_EQ(execute_request(DeleteCall{"a", Fingerprint{1}, /*waits_for_drain=*/false}).outcome, Outcome::duplicate);
  get_active().engine_messages[0].clear();
  engines[0]->is_running = true;
  restart_relays();
  EXPECT_THAT(list_calls(), ElementsAre("b", "c"));
}

TEST_F(MergeTest, LateRelayRestoresACallWhoseRepinReachedNoEngine) {
  set_standbys({});
  for (const auto& engine : engines) engine->reads_messages = false;
  engines[0]->is_running = false;
  const rules::Pin pin = get_rule("a").pin;
  wait_until([&] { return get_rule("a").pin != pin; });
  for (auto& messages : get_active().engine_messages) messages.clear();
  for (const auto& engine : engines) engine->reads_messages = true;
  start_relay(1);
  start_relay(2);
  replace_active(1);
  ASSERT_THAT(list_calls(), ElementsAre("b", "c"));
  relays[0]->is_running = true;
  advance_time(200ms);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
}

TEST_F(MergeTest, LateEngineIsAdoptedEvenAfterAnotherTakeover) {
  create_call(describe_call("deleted", 2000), 0);
  create_call(describe_call("displaced", 2002), 0);
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  EXPECT_TRUE(is_refusal(execute_request(GetCall{"a"}).outcome));
  execute_request(DeleteCall{"deleted", Fingerprint{1}});
  EXPECT_TRUE(is_refusal(execute_request(CreateCall{describe_call("a", 1000)}).outcome));
  advance_time(32s);
  create_call(describe_call("new", 2002), 1);
  get_active().is_running = false;
  start_epoch(1, /*needs_merge=*/false);

  engines[0]->is_running = true;
  advance_time(200ms);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c", "displaced", "new"));
  EXPECT_FALSE(get_leg("displaced").remote.is_specified());
  EXPECT_EQ(execute_request(GetCall{"unknown"}).outcome, Outcome::not_found);
  EXPECT_EQ(get_table().get_slots().get_free_count(), get_table().get_slots().slot_count - 5);
}

TEST_F(MergeTest, LateEngineCorrectsWhatAStaleCopySupplied) {
  create_call(describe_call("deleted", 2000), 0);
  set_standbys({});
  update_call("a", 3000);
  execute_request(DeleteCall{"deleted"});
  engines[0]->is_running = false;
  replace_active(1);
  advance_time(500ms);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
  engines[0]->is_running = true;
  advance_time(200ms);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
  EXPECT_EQ(get_leg("a").remote.port, 3000);
}

TEST_F(MergeTest, GroupThatFoundNoCopyConvertsTheTimesOfLateEngines) {
  advance_time(50s);
  const auto get_stream_time = [&] {
    return std::chrono::floor<continuity::StreamTime>(get_active().clock.to_group_time(now));
  };
  continuity::Mapping mapping;
  mapping.anchor.time = mapping.checkpoint.time = get_stream_time();
  mapping.checkpoint.clock_rate = 8000;
  propose_mapping("b", continuity::encode_mapping(mapping));
  const TimePoint anchor_time = now;
  const Duration age = execute_request(GetCall{"b"}).calls.at(0).age;
  execute_request(DeleteCall{"deleted"});
  restart_relays_without_engines();
  EXPECT_THAT(list_calls(), IsEmpty());
  EXPECT_TRUE(is_refusal(execute_request(GetCall{"b"}).outcome));
  resume_engine(0);
  EXPECT_TRUE(is_refusal(execute_request(GetCall{"b"}).outcome));
  resume_engine(1);
  resume_engine(2);
  for (int merge_count = 0; merge_count < 2; ++merge_count, restart_relays()) {
    EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
    const Duration checkpoint_age =
        get_stream_time() - continuity::decode_mapping(get_mapping("b")).value().checkpoint.time;
    EXPECT_LE(std::chrono::abs(checkpoint_age - (now - anchor_time)), 5ms);
    const Duration expected_age = age + (now - anchor_time);
    EXPECT_LE(std::chrono::abs(execute_request(GetCall{"b"}).calls.at(0).age - expected_age), 5ms);
    EXPECT_EQ(execute_request(CreateCall{describe_call("deleted", 2000)}).outcome, Outcome::deleted);
    EXPECT_EQ(execute_request(GetCall{"unknown"}).outcome, Outcome::not_found);
  }
}

TEST_F(MergeTest, NoCallIsAdmittedWhileTheFirstLateCopyWaitsForOthers) {
  restart_relays_without_engines();
  set_standbys({1});
  advance_time(100ms);
  engines[0]->is_running = true;
  wait_until([&] { return get_table().has_live_engine(); });
  ASSERT_EQ(get_table().get_call_count(), 0U);
  EXPECT_EQ(execute_request(CreateCall{describe_emergency_call("new", 2000)}).outcome, Outcome::overloaded);
}

TEST_F(MergeTest, LateCopyOfAVacatedEngineRevivesNoCall) {
  isolate_engine(0);
  execute_request(DeleteCall{"a", Fingerprint{1}});
  advance_time(40s);
  restart_relays_without_engines();
  for (const std::size_t index : {1, 2, 0}) resume_engine(index);
  EXPECT_THAT(list_calls(), ElementsAre("b", "c"));
}

TEST_F(MergeTest, EngineThatIsSilentBeyondTheTombstoneLifetimeReturnsOnlyItsLiveCalls) {
  create_call(describe_call("deleted", 2000), 0);
  engines[0]->is_running = false;
  restart_relays();
  execute_request(DeleteCall{"deleted", Fingerprint{1}});
  advance_time(40s);
  restart_relays();
  advance_time(40s);
  EXPECT_TRUE(is_refusal(execute_request(GetCall{"a"}).outcome));
  EXPECT_EQ(execute_request(GetCall{"deleted"}).outcome, Outcome::not_found);
  resume_engine(0);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
}

TEST_F(MergeTest, StaleCallGivesNoAnswerUntilItsEngineReports) {
  set_standbys({});
  update_call("a", 3000);
  engines[0]->is_running = false;
  replace_active(1);
  EXPECT_TRUE(is_refusal(execute_request(GetCall{"a"}).outcome));
  EXPECT_TRUE(is_refusal(execute_request(UpdateCall{describe_call("a", 4000), 1}).outcome));
  // This detaches the stale leg, which gives it a later revision than the engine's update has.
  update_call("b", 1000);
  resume_engine(0);
  EXPECT_EQ(execute_request(GetCall{"a"}).calls.at(0).version, 2U);
  EXPECT_EQ(get_leg("a").remote.port, 3000);
  restart_relays();
  EXPECT_EQ(get_leg("a").remote.port, 3000);
}

TEST_F(MergeTest, StaleCallIsReportedAsDetachedOnlyIfItStillHadTheEndpoint) {
  create_call(describe_call("d", 2000), 0);
  set_standbys({});
  update_call("a", 3000);
  engines[0]->is_running = false;
  replace_active(1);
  update_call("b", 1000);
  update_call("c", 2000);
  resume_engine(0);
  std::vector<std::string> detached_calls;
  for (const Event& event : get_active().reported_events) {
    if (event.type == Event::Type::call_detached) detached_calls.push_back(event.subject);
  }
  EXPECT_THAT(detached_calls, ElementsAre("d"));
}

TEST_F(MergeTest, DetachedStaleCallYieldsToItsUpdateInASecondMerge) {
  set_standbys({});
  update_call("a", 3000);
  engines[0]->is_running = false;
  replace_active(1);
  update_call("b", 1000);
  advance_time(500ms);
  engines[0]->is_running = true;
  restart_relays();
  EXPECT_EQ(get_leg("a").remote.port, 3000);
}

TEST_F(MergeTest, DetachedStaleCallYieldsItsIdentifierToALaterCall) {
  set_standbys({2});
  execute_request(DeleteCall{"a"});
  advance_time(35s);
  create_call(describe_call("a", 3000), 0);
  engines[0]->is_running = relays[2]->is_running = false;
  replace_active(1);
  update_call("b", 1000);
  resume_engine(0);
  EXPECT_EQ(get_leg("a").remote.port, 3000);
}

TEST_F(MergeTest, DetachedStaleCallYieldsItsOtherEndpointToALaterCall) {
  proto::Call bridge = describe_call("bridge", 2000);
  *bridge.add_legs() = describe_call("bridge", 2002).legs(0);
  create_call(bridge, 0);
  set_standbys({2});
  execute_request(DeleteCall{"bridge"});
  advance_time(35s);
  create_call(describe_call("d", 2002), 0);
  engines[0]->is_running = relays[2]->is_running = false;
  replace_active(1);
  update_call("b", 2000);
  resume_engine(0);
  EXPECT_EQ(get_leg("d").remote.port, 2002);
}

TEST_F(MergeTest, LateReportErasesADeletedStaleCallThatWasRepinned) {
  set_standbys({});
  execute_request(DeleteCall{"a"});
  advance_time(35s);
  engines[0]->is_running = false;
  replace_active(1);
  advance_time(2s);
  resume_engine(0);
  EXPECT_THAT(list_calls(), ElementsAre("b", "c"));
}

TEST_F(MergeTest, LateReportKeepsAStaleCallThatNeverReachedItsEngine) {
  engines[0]->reads_messages = false;
  submit_request(SetEngineDraining{"2"});
  submit_request(SetEngineDraining{"1"});
  submit_request(CreateCall{describe_call("d", 2000)});
  submit_request(SetEngineDraining{"1", false});
  submit_request(SetEngineDraining{"2", false});
  advance_time(5ms);
  ASSERT_EQ(get_table().get_engine(get_rule("d").pin.engine).record.name(), "0");
  get_active().engine_messages[0].clear();
  engines[0]->reads_messages = true;
  engines[0]->is_running = false;
  replace_active(1);
  advance_time(2s);
  resume_engine(0);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c", "d"));
}

TEST_F(MergeTest, LateReportKeepsAStaleCallThatAnEarlierLateReportHad) {
  set_standbys({});
  execute_request(SetEngineDraining{"0"});
  advance_time(1s);
  const std::size_t new_engine = engines[1]->sessions.contains(get_rule("a").pin.token) ? 1 : 2;
  engines[0]->is_running = engines[new_engine]->is_running = false;
  replace_active(1);
  advance_time(2s);
  resume_engine(new_engine);
  resume_engine(0);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
}

TEST_F(MergeTest, LegsWaitForTheirSourcesIfMostEnginesAreSilentEvenThoughVacated) {
  isolate_engine(1);
  isolate_engine(2);
  advance_time(4s);
  restart_relays();
  ASSERT_THAT(list_calls(), ElementsAre("a", "b", "c"));
  for (const std::string& id : list_calls()) EXPECT_TRUE(get_leg(id).awaits_source) << id;
}

TEST_F(MergeTest, LegsResumeOnceTheMissingEngineHasReported) {
  for (const bool has_stale_table : {true, false}) {
    SCOPED_TRACE(has_stale_table);
    set_standbys({});
    engines[0]->is_running = false;
    has_stale_table ? replace_active(1) : restart_relays();
    advance_time(200ms);
    ASSERT_TRUE(get_leg("b").awaits_source);
    resume_engine(0);
    for (const char* id : {"a", "b", "c"}) EXPECT_FALSE(get_leg(id).awaits_source) << id;
    advance_time(1s);
  }
}

TEST_F(MergeTest, OnlyReceiveOnlyLegsResumeIfTheMissingEngineReportsAfterTwoSeconds) {
  proto::Call call = describe_call("held", 2000);
  call.mutable_legs(0)->set_direction(proto::RECVONLY);
  create_call(call, 1);
  engines[0]->is_running = false;
  restart_relays();
  advance_time(2100ms);
  resume_engine(0);
  EXPECT_FALSE(get_leg("held").awaits_source);
  EXPECT_TRUE(get_leg("a").awaits_source);
}

TEST_F(MergeTest, DeletedStaleCallDoesNotResumeWithTheOthers) {
  set_standbys({});
  execute_request(DeleteCall{"a"});
  advance_time(40s);
  engines[0]->is_running = false;
  replace_active(1);
  advance_time(500ms);
  resume_engine(0);
  EXPECT_FALSE(get_leg("b").awaits_source);
  EXPECT_TRUE(!list_calls().contains("a") || get_leg("a").awaits_source);
}

TEST_F(MergeTest, LegDoesNotResumeIfAnotherCallHadItsEndpointWhileItsEngineWasMissing) {
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  ASSERT_EQ(execute_request(CreateCall{describe_emergency_call("new", 1000)}).outcome, Outcome::ok);
  ASSERT_EQ(execute_request(DeleteCall{"new"}).outcome, Outcome::ok);
  resume_engine(0);
  EXPECT_TRUE(get_leg("a").awaits_source);
  EXPECT_FALSE(get_leg("b").awaits_source);
}

TEST_F(MergeTest, NoLegResumesIfTheMissingEngineHasAnotherRoster) {
  isolate_engine(1);
  isolate_engine(2);
  get_active().engine_messages[1].clear();
  execute_request(DeleteCall{"c"});
  advance_time(40s);
  for (const auto& engine : engines) engine->is_running = !engine->is_running;
  restart_relays();
  propose_mapping("c", 7);
  advance_time(100ms);
  resume_engine(0);
  for (const std::string& id : list_calls()) EXPECT_TRUE(get_leg(id).awaits_source) << id;
}

TEST_F(MergeTest, LegsResumeIfTheMissingEngineReportsAfterAnotherTakeover) {
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  advance_time(200ms);
  get_active().is_running = false;
  start_epoch(1, /*needs_merge=*/false);
  wait_until_serving();
  resume_engine(0);
  ASSERT_THAT(list_calls(), ElementsAre("a", "b", "c"));
  EXPECT_FALSE(get_leg("b").awaits_source);
}

TEST_F(MergeTest, LegOfACallThatIsUpdatedBeforeTheLateReportResumes) {
  proto::Call call = describe_call("held", 2000);
  call.mutable_legs(0)->set_direction(proto::RECVONLY);
  create_call(call, 1);
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  advance_time(200ms);
  call.set_signaling_state("updated");
  ASSERT_EQ(execute_request(UpdateCall{call, get_rule("held").version}).outcome, Outcome::ok);
  resume_engine(0);
  ASSERT_FALSE(get_leg("b").awaits_source);
  EXPECT_FALSE(get_leg("held").awaits_source);
}

TEST_F(MergeTest, LegsResumeIfTheMissingEngineReportsInOrAfterASecondMerge) {
  for (const bool reports_in_time : {true, false}) {
    SCOPED_TRACE(reports_in_time);
    engines[0]->is_running = false;
    restart_relays();
    advance_time(200ms);
    engines[0]->is_running = reports_in_time;
    restart_relays();
    ASSERT_TRUE(reports_in_time || get_leg("b").awaits_source);
    resume_engine(0);
    for (const char* id : {"b", "c"}) EXPECT_FALSE(get_leg(id).awaits_source) << id;
    advance_time(1s);
  }
}

TEST_F(MergeTest, LegsResumeOnceMostEnginesHaveReported) {
  engines[1]->is_running = engines[2]->is_running = false;
  restart_relays();
  resume_engine(1);
  ASSERT_TRUE(get_leg("a").awaits_source);
  resume_engine(2);
  for (const char* id : {"a", "b", "c"}) EXPECT_FALSE(get_leg(id).awaits_source) << id;
}

TEST_F(MergeTest, LegsResumeOnceAVacatedEngineMakesAMajority) {
  isolate_engine(1);
  isolate_engine(2);
  restart_relays();
  advance_time(200ms);
  ASSERT_TRUE(get_leg("a").awaits_source);
  resume_engine(1);
  for (const char* id : {"a", "b", "c"}) EXPECT_FALSE(get_leg(id).awaits_source) << id;
}

TEST_F(MergeTest, ReceiveOnlyLegResumesAfterALongOutageOnceTheMissingEngineHasReported) {
  create_call(describe_held_call("held", 2000), 1);
  for (const auto& relay : relays) relay->is_running = false;
  advance_time(2100ms);
  engines[0]->is_running = false;
  restart_relays();
  ASSERT_TRUE(get_leg("held").awaits_source);
  resume_engine(0);
  EXPECT_FALSE(get_leg("held").awaits_source);
  EXPECT_TRUE(get_leg("b").awaits_source);
}

TEST_F(MergeTest, ReceiveOnlyLegResumesAfterAMergeWithoutCopies) {
  create_call(describe_held_call("held", 2000), 1);
  restart_relays_without_engines();
  resume_engine(1);
  resume_engine(0);
  ASSERT_TRUE(get_leg("held").awaits_source);
  resume_engine(2);
  EXPECT_FALSE(get_leg("held").awaits_source);
}

TEST_F(MergeTest, LegsResumeIfTheMissingEngineHasAnEarlierRoster) {
  isolate_engine(2);
  engines[0]->reads_messages = false;
  submit_request(SetEngineDraining{"1"});
  submit_request(SetEngineDraining{"1", false});
  engines[2]->is_running = true;
  wait_until([&] { return get_table().find_engine(to_underlying(engines[2]->incarnation))->record.is_up(); });
  advance_time(5ms);
  engines[0]->is_running = false;
  engines[0]->reads_messages = true;
  restart_relays();
  ASSERT_TRUE(get_leg("b").awaits_source);
  resume_engine(0);
  EXPECT_FALSE(get_leg("b").awaits_source);
}

TEST_F(MergeTest, OnlyTheLateEnginesLegsResumeIfItHasALaterRoster) {
  create_call(describe_held_call("held", 2000), 1);
  create_call(describe_held_call("deleted", 2002), 2);
  engines[1]->is_running = false;
  isolate_engine(2);
  execute_request(DeleteCall{"deleted"});
  advance_time(40s);
  for (const auto& engine : engines) engine->is_running = !engine->is_running;
  restart_relays();
  propose_mapping("deleted", 7);
  advance_time(100ms);
  resume_engine(0);
  EXPECT_FALSE(get_leg("held").awaits_source);
  EXPECT_TRUE(!list_calls().contains("deleted") || get_leg("deleted").awaits_source);
}

TEST_F(MergeTest, ClaimOfAnEndpointOutlastsATakeoverAndASecondMerge) {
  create_call(describe_call("d", 2000), 0);
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  ASSERT_EQ(execute_request(CreateCall{describe_emergency_call("new", 1000)}).outcome, Outcome::ok);
  ASSERT_EQ(execute_request(DeleteCall{"new"}).outcome, Outcome::ok);
  get_active().is_running = false;
  start_epoch(1, /*needs_merge=*/false);
  wait_until_serving();
  restart_relays();
  resume_engine(0);
  EXPECT_TRUE(get_leg("a").awaits_source);
  EXPECT_FALSE(get_leg("b").awaits_source);
}

TEST_F(MergeTest, LateReportDoesNotConfirmAnEndpointThatAnotherCallWaitsFor) {
  create_call(describe_call("rival", 3000), 1);
  engines[0]->is_running = false;
  restart_relays();
  const UpdateCall update{describe_call("rival", 1002), get_rule("rival").version, {EndpointClaim::wait}};
  ASSERT_EQ(execute_request(update).outcome, Outcome::ok);
  resume_engine(0);
  EXPECT_TRUE(get_leg("b").awaits_source);
  EXPECT_FALSE(get_leg("c").awaits_source);
}

// See journal/bugs/late-report-leaves-legs-mute.md.
TEST_F(MergeTest, KnownIssueLegsStillWaitIfTheMissingEngineHasRestarted) {
  create_call(describe_held_call("held", 2000), 1);
  engines[0]->is_running = false;
  restart_relays();
  start_engine(0);
  advance_time(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_leg("held").awaits_source), "awaits_source");
}

TEST_F(MergeTest, DrainedEnginesDoNotCountAsSilent) {
  for (const std::size_t index : {1, 2}) {
    execute_request(SetEngineDraining{std::to_string(index)});
    advance_time(1s);
    isolate_engine(index);
  }
  advance_time(4s);
  restart_relays();
  ASSERT_THAT(list_calls(), ElementsAre("a", "b", "c"));
  for (const std::string& id : list_calls()) EXPECT_FALSE(get_leg(id).awaits_source) << id;
}

TEST_F(MergeTest, CallIsNoLongerStaleOnceAllEnginesHaveReported) {
  engines[1]->is_running = engines[2]->is_running = false;
  restart_relays();
  engines[1]->is_running = true;
  resume_engine(2);
  engines[2]->is_running = false;
  restart_relays();
  EXPECT_EQ(execute_request(GetCall{"a"}).outcome, Outcome::ok);
}

TEST_F(MergeTest, EmergencySetupAvoidsThePortOfAMissingEnginesSilentCall) {
  // A merge skips the 1,024 slots after the newest call that it knows.
  churn_slots(1024);
  create_call(describe_call("held", 3000), 0);
  advance_time(35s);
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  advance_time(500ms);
  for (std::uint16_t port = 4000; port < 4008; port += 2) {
    ASSERT_EQ(execute_request(CreateCall{describe_emergency_call(std::to_string(port), port)}).outcome, Outcome::ok);
  }
  resume_engine(0);
  ASSERT_TRUE(list_calls().contains("a"));
  EXPECT_TRUE(list_calls().contains("held"));
}

class WrappedSlotsMergeTest : public MergeTest {
 protected:
  // Every slot has been used, and the missing engine 0 has a call 1,024 slots after the newest one of the others.
  WrappedSlotsMergeTest() {
    churn_slots(static_cast<int>(get_table().get_slots().slot_count) - 3);
    advance_time(35s);
    churn_slots(1024);
    create_call(describe_call("held", 3000), 0);
    advance_time(35s);
    engines[0]->is_running = false;
    restart_relays();
    set_standbys({1});
    advance_time(35s);
  }

  // Returns whether one of `count` setups gets the slot of the missing call.
  bool allocates_held_slot(int count, bool has_adjacent_stream = false) {
    const LegSlot held_slot{3 + 1024};
    for (int index = 0; index < count; ++index) {
      if (has_adjacent_stream)
        get_active().events.emplace_back(dataplane::OrphanPacket{LegSlot{3 + 1025}, Ipv4Address{300}});
      EXPECT_EQ(execute_request(CreateCall{describe_call(std::to_string(index), 2000)}).outcome, Outcome::ok);
      if (get_rule(std::to_string(index)).get_first_slot() == held_slot) return true;
      submit_request(DeleteCall{std::to_string(index)});
    }
    return false;
  }
};

TEST_F(WrappedSlotsMergeTest, SetupsGetTheSpareSlotsFirst) {
  EXPECT_FALSE(allocates_held_slot(1000));
  resume_engine(0);
  EXPECT_TRUE(list_calls().contains("held"));
}

TEST_F(WrappedSlotsMergeTest, SecondMergeDoesNotAllocateTheSpareSlotsAgain) {
  create_call(describe_call("d", 3002), 1);
  const LegSlot slot = get_rule("d").get_first_slot();
  engines[1]->is_running = false;
  restart_relays();
  set_standbys({1});
  ASSERT_EQ(execute_request(CreateCall{describe_emergency_call("new", 3006)}).outcome, Outcome::ok);
  EXPECT_NE(get_rule("new").get_first_slot(), slot);
}

TEST_F(WrappedSlotsMergeTest, SetupsAvoidTheSlotsNextToAStream) {
  EXPECT_FALSE(allocates_held_slot(2000, /*has_adjacent_stream=*/true));
}

TEST_F(WrappedSlotsMergeTest, KnownIssueSetupBeyondTheSpareSlotsTakesThePortOfAMissingEnginesSilentCall) {
  const bool is_allocated = allocates_held_slot(2000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_allocated), "is_allocated");
}

TEST_F(MergeTest, KnownIssueNewSetupIsRefusedAfterAMergeThatLacksAnEngine) {
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  advance_time(5s);
  ASSERT_GT(get_active().controller.get_status().admissible_cost, 0U);
  const Outcome outcome = execute_request(CreateCall{describe_call("new", 2000)}).outcome;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Outcome::ok), "outcome");
}

TEST_F(MergeTest, OnlyNewEmergencyCallsAreAdmittedWhileAMissingEngineMayKnowASetup) {
  create_call(describe_emergency_call("deleted", 2000), 0);
  execute_request(DeleteCall{"deleted"});
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  advance_time(30s);
  EXPECT_TRUE(is_refusal(execute_request(CreateCall{describe_call("a", 1000)}).outcome));
  EXPECT_TRUE(is_refusal(execute_request(CreateCall{describe_emergency_call("deleted", 2000)}).outcome));
  EXPECT_EQ(execute_request(CreateCall{describe_emergency_call("new", 2002)}).outcome, Outcome::ok);
  advance_time(2s);
  EXPECT_EQ(execute_request(CreateCall{describe_call("ordinary", 2004)}).outcome, Outcome::ok);
}

TEST_F(MergeTest, TeardownTakesEffectButIsNotAcknowledgedWhileAllEnginesAreSilent) {
  for (const auto& engine : engines) engine->is_running = false;
  advance_time(500ms);
  EXPECT_TRUE(is_refusal(execute_request(UpdateCall{describe_call("b", 2000), get_rule("b").version}).outcome));
  EXPECT_TRUE(is_refusal(execute_request(DeleteCall{"a"}).outcome));
  EXPECT_THAT(list_calls(), ElementsAre("b", "c"));
  engines[1]->is_running = true;
  advance_time(500ms);
  EXPECT_EQ(execute_request(DeleteCall{"a"}).outcome, Outcome::not_found);
}

TEST_F(MergeTest, UpdateWithAFingerprintTakesEffectWhileAllEnginesAreSilent) {
  for (const auto& engine : engines) engine->is_running = false;
  advance_time(500ms);
  const UpdateCall update{
      describe_call("b", 2000), get_rule("b").version, {}, Fingerprint{7}, /*waits_for_drain=*/false};
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Response response = execute_request(update);
    EXPECT_EQ(response.outcome, Outcome::overloaded);
    ASSERT_EQ(response.calls.size(), 1);
    EXPECT_EQ(response.calls[0].version, update.expected_version + 1);
  }
  EXPECT_EQ(execute_request(UpdateCall{update.call, update.expected_version, {}, Fingerprint{8}}).outcome,
            Outcome::version_mismatch);
  for (const auto& engine : engines) engine->is_running = true;
  advance_time(500ms);
  restart_relays();
  EXPECT_EQ(get_rule("b").legs[0].remote.port, 2000);
}

TEST_F(MergeTest, TimeForLateCopiesStartsWithTheFirstEngine) {
  for (const auto& engine : engines) engine->is_running = false;
  restart_relays();
  advance_time(40s);
  for (const auto& engine : engines) engine->is_running = true;
  advance_time(200ms);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
}

TEST_F(MergeTest, SecondMergeAdoptsTheEnginesThatAMergeWithoutCopiesMissed) {
  restart_relays_without_engines();
  start_epoch(0, /*needs_merge=*/true);
  for (const auto& engine : engines) engine->is_running = true;
  wait_until_serving();
  advance_time(200ms);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
}

TEST_F(MergeTest, LateReportErasesADeletedCallThatASecondMergeRestored) {
  engines[0]->is_running = false;
  restart_relays();
  advance_time(500ms);
  execute_request(DeleteCall{"a"});
  get_active().engine_messages[0].clear();
  for (const auto& engine : engines) engine->is_running = !engine->is_running;
  restart_relays();
  ASSERT_THAT(list_calls(), ElementsAre("a"));
  resume_engine(1);
  resume_engine(2);
  EXPECT_THAT(list_calls(), ElementsAre("b", "c"));
}

TEST_F(MergeTest, LateReportKeepsACallThatReusesTheIdentifierOfADeletedOne) {
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  advance_time(500ms);
  execute_request(DeleteCall{"a", Fingerprint{1}});
  ASSERT_EQ(execute_request(CreateCall{describe_emergency_call("a", 3000), Fingerprint{2}}).outcome, Outcome::ok);
  engines[engines[1]->sessions.contains(get_rule("a").pin.token) ? 2 : 1]->is_running = false;
  restart_relays();
  for (const std::size_t index : {1, 2, 0}) resume_engine(index);
  EXPECT_EQ(get_leg("a").remote.port, 3000);
}

TEST_F(MergeTest, DuplicateReofferDoesNotReviveAnEmergencyCallOfAMissingEngine) {
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  advance_time(500ms);
  execute_request(DeleteCall{"a", Fingerprint{2}});
  const CreateCall reoffer{.call = describe_emergency_call("a", 1000), .fingerprint = Fingerprint{1}, .dialog_key = 1};
  EXPECT_TRUE(is_refusal(execute_request(reoffer).outcome));
  EXPECT_EQ(execute_request(CreateCall{reoffer.call, Fingerprint{3}}).outcome, Outcome::ok);
}

TEST_F(MergeTest, StandbyAnswersACopyRequestOfItsOwnEpochWithAnEmptyCopy) {
  proto::CopyMessage message;
  message.set_epoch(to_underlying(get_active().role.epoch));
  message.mutable_request();
  relays[1]->peer_messages[0].clear();
  ASSERT_TRUE(relays[1]->controller.handle_peer_message(kCopyMessagePrefix + message.SerializeAsString(), now));
  ASSERT_EQ(relays[1]->peer_messages[0].size(), 1U);
  ASSERT_TRUE(message.ParseFromString(relays[1]->peer_messages[0].front().substr(1)));
  EXPECT_TRUE(message.page().is_last_page());
  EXPECT_EQ(message.page().revision(), 0U);
  EXPECT_THAT(message.page().records(), IsEmpty());
}

TEST_F(MergeTest, TeardownOfAMissingEnginesCallTakesEffectButIsRefusedOnce) {
  engines[0]->is_running = false;
  restart_relays();
  EXPECT_EQ(execute_request(DeleteCall{"a"}).outcome, Outcome::overloaded);
  EXPECT_EQ(execute_request(DeleteCall{"a"}).outcome, Outcome::not_found);
  resume_engine(0);
  EXPECT_THAT(list_calls(), ElementsAre("b", "c"));
}

// See journal/bugs/teardown-of-missing-call-not-found.md.
TEST_F(MergeTest, KnownIssueTeardownGetsNotFoundWhileAMergeHasNoCopy) {
  restart_relays_without_engines();
  set_standbys({1});
  start_engine(1);
  advance_time(500ms);
  ASSERT_TRUE(get_table().has_live_engine());
  const Outcome outcome = execute_request(DeleteCall{"a"}).outcome;
  resume_engine(0);
  resume_engine(2);
  ASSERT_THAT(list_calls(), ElementsAre("c"));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, Outcome::not_found), "outcome");
}

// See journal/bugs/outage-and-dead-engine-refuse-updates.md.
TEST_F(MergeTest, KnownIssueCallOfALiveEngineIsRefusedAfterALongOutageWithADeadEngine) {
  create_call(describe_held_call("held", 2000), 1);
  for (const auto& relay : relays) relay->is_running = false;
  engines[0]->is_running = false;
  advance_time(2500ms);
  restart_relays();
  set_standbys({1});
  advance_time(40s);
  const Outcome read = execute_request(GetCall{"held"}).outcome;
  const Outcome update = execute_request(UpdateCall{describe_call("held", 2000), 1, {}, Fingerprint{1}}).outcome;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read, Outcome::ok), "read");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(update, Outcome::ok), "update");
}

// The merge sees the same reports as in the previous test.
TEST_F(MergeTest, ReinviteOfAnOutdatedCallLosesNoAcknowledgedUpdate) {
  engines[1]->is_running = false;
  isolate_engine(2);
  advance_time(2s);
  proto::Call recorded_call = describe_call("b", 1002);
  recorded_call.mutable_service()->set_record(true);
  ASSERT_EQ(execute_request(UpdateCall{recorded_call, 1, {}, Fingerprint{1}}).outcome, Outcome::ok);
  for (const auto& engine : engines) engine->is_running = !engine->is_running;
  restart_relays();
  set_standbys({1});
  advance_time(40s);
  const Outcome outcome = execute_request(UpdateCall{describe_call("b", 3000), 1, {}, Fingerprint{2}}).outcome;
  resume_engine(0);
  EXPECT_EQ(get_leg("b").remote.port, outcome == Outcome::ok ? 3000 : 1002);
  proto::Call call;
  ASSERT_TRUE(call.ParseFromString(execute_request(GetCall{"b"}).calls.at(0).description));
  EXPECT_TRUE(call.service().record());
}

class SharedHostMergeTest : public MergeTest {
 protected:
  SharedHostMergeTest() : MergeTest(/*shares_hosts=*/true) {}
};

TEST_F(SharedHostMergeTest, ActiveWithoutAStandbyKeepsItsOwnHostsCallsOnAnotherHost) {
  create_call(describe_call("deleted", 2000), 0);
  create_call(describe_call("unchanged", 2002), 0);
  set_standbys({});
  execute_request(DeleteCall{"deleted"});
  update_call("a", 3000);
  propose_mapping("a", 7);
  wait_until([&] { return !get_mapping("a").empty(); });
  start_engine(0);
  restart_relays();
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c", "unchanged"));
  EXPECT_EQ(get_leg("a").remote.port, 3000);
  EXPECT_THAT(get_mapping("a"), ElementsAre(7));
}

TEST_F(SharedHostMergeTest, ActiveWithoutAStandbyKeepsItsOwnHostsTombstonesOnAnotherHost) {
  ASSERT_EQ(execute_request(UpdateCall{describe_call("a", 3000), 1, {}, Fingerprint{1}}).outcome, Outcome::ok);
  set_standbys({});
  advance_time(100ms);
  start_engine(0);
  restart_relays();
  advance_time(500ms);
  EXPECT_EQ(execute_request(DeleteCall{"a", Fingerprint{1}}).outcome, Outcome::duplicate);
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c"));
}

TEST_F(SharedHostMergeTest, HostsWithOutdatedRecordsMayLackChangesOfTheActivesHost) {
  set_standbys({});
  engines[1]->is_running = false;
  isolate_engine(2);
  advance_time(4s);
  update_call("b", 3000);
  for (auto& messages : get_active().engine_messages) messages.clear();
  for (const auto& engine : engines) engine->is_running = !engine->is_running;
  replace_active(1);
  EXPECT_TRUE(is_refusal(execute_request(GetCall{"b"}).outcome));
  resume_engine(0);
  EXPECT_EQ(get_leg("b").remote.port, 3000);
}

TEST_F(SharedHostMergeTest, LossOfOnlyTheActivesHostCausesNoRefusal) {
  engines[0]->is_running = false;
  replace_active(1);
  set_standbys({2});
  advance_time(200ms);
  update_call("a", 3000);
  EXPECT_EQ(execute_request(CreateCall{describe_call("new", 2000)}).outcome, Outcome::ok);
}

}  // namespace
}  // namespace pomona::control
