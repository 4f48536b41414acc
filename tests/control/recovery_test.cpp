// A relay that was no running standby becomes the active, while engines are silent, outdated or dead.
#include "continuity/mapping.hpp"
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using testing::ElementsAre;

// By call identifier.
using RemotePorts = std::map<std::string, std::uint16_t>;
const RemotePorts kInitialPorts{{"a", 1000}, {"b", 1002}, {"c", 1004}};

// Calls "a", "b" and "c" are on engines 0, 1 and 2.
class RecoveryTest : public ScriptedGroupTest {
 protected:
  RecoveryTest() {
    for (std::size_t engine = 0; const auto& [id, port] : kInitialPorts) create_call(describe_call(id, port), engine++);
  }

  void update_call(const std::string& id, std::uint16_t port) {
    ASSERT_EQ(execute_request(UpdateCall{describe_call(id, port), get_rule(id).version}).outcome, Outcome::ok);
  }

  Duration replace_active(std::size_t successor) {
    const TimePoint start_time = now;
    get_active().is_running = false;
    start_epoch(successor);
    wait_until_serving();
    return now - start_time;
  }

  static proto::Call describe_held_call(const std::string& id, std::uint16_t port) {
    proto::Call call = describe_call(id, port);
    call.mutable_legs(0)->set_direction(proto::RECVONLY);
    return call;
  }

  // Moves the allocation order on by `count` slots. Returns the slots that it was given.
  std::set<LegSlot> churn_slots(int count) {
    std::set<LegSlot> slots;
    for (int index = 0; index < count; ++index) {
      EXPECT_EQ(execute_request(CreateCall{describe_call(std::to_string(index), 2000)}).outcome, Outcome::ok);
      slots.insert(get_rule(std::to_string(index)).get_first_slot());
      submit_request(DeleteCall{std::to_string(index)});
    }
    return slots;
  }

  void stop_relays(Duration duration) {
    for (const auto& relay : relays) relay->is_running = false;
    advance_time(duration);
  }

  void restart_relays_without_engines() {
    for (const auto& engine : engines) engine->is_running = false;
    restart_relays();
  }

  // The engine never learns that it is down and that its calls have moved.
  void isolate_engine(std::size_t index) {
    engines[index]->is_running = false;
    advance_time(500ms);
    get_active().engine_messages[index].clear();
  }

  void swap_running_engines() {
    for (const auto& engine : engines) engine->is_running = !engine->is_running;
  }

  // The active has these calls and no others, answers for each, and sends to each at once.
  void expect_calls(const RemotePorts& expected_ports) {
    RemotePorts ports;
    for (const std::string& id : list_calls()) {
      ports[id] = get_leg(id).remote.port;
      EXPECT_FALSE(get_leg(id).awaits_source) << id;
      EXPECT_EQ(execute_request(GetCall{id}).outcome, Outcome::ok) << id;
    }
    EXPECT_EQ(ports, expected_ports);
    EXPECT_EQ(execute_request(GetCall{"unknown"}).outcome, Outcome::not_found);
  }

  // Lets all engines run. They must then have the table's calls in their present versions, and no others.
  void expect_reconciled_engines() {
    for (const auto& engine : engines) engine->is_running = engine->reads_messages = true;
    advance_time(2s);
    std::size_t session_count = 0;
    for (const auto& engine : engines) session_count += engine->sessions.size();
    EXPECT_EQ(session_count, get_table().get_call_count());
    for (const std::string& id : list_calls()) {
      const rules::Rule& rule = get_rule(id);
      const ScriptedEngine& engine = *engines[std::stoi(get_table().get_engine(rule.pin.engine).record.name())];
      proto::Call call = rules::parse_call(rule.call);
      call.clear_signaling_state();
      EXPECT_EQ(engine.sessions.at(rule.pin.token).SerializeAsString(), call.SerializeAsString()) << id;
    }
  }

  // The same calls exist before and after the silent engines return.
  void expect_recovery(const RemotePorts& expected_ports) {
    expect_calls(expected_ports);
    expect_reconciled_engines();
    expect_calls(expected_ports);
  }
};

TEST_F(RecoveryTest, RestartOfAllRelaysRestoresEveryCallAsItWas) {
  propose_mapping("b", 7);
  advance_time(5s);
  const CallRecord previous = execute_request(GetCall{"b"}).calls.at(0);
  const PinToken previous_token = get_leg("b").pin_token;
  const GroupClock previous_clock = get_active().clock;

  EXPECT_LT(restart_relays(), 10ms);
  const CallRecord call = execute_request(GetCall{"b"}).calls.at(0);
  EXPECT_EQ(call.description, previous.description);
  EXPECT_EQ(call.legs[0].local, previous.legs[0].local);
  EXPECT_EQ(call.legs[0].ssrc, previous.legs[0].ssrc);
  EXPECT_EQ(get_leg("b").pin_token, previous_token);
  EXPECT_THAT(get_mapping("b"), ElementsAre(7));
  EXPECT_EQ(get_active().clock, previous_clock);
  expect_recovery(kInitialPorts);
}

TEST_F(RecoveryTest, AnchorThatOnlyANewActiveHasUsedSurvives) {
  engines[1]->reads_messages = false;
  propose_mapping("b", 7);
  advance_time(10ms);
  get_active().is_running = false;
  start_epoch(1, {2});
  wait_until_serving();
  ASSERT_THAT(get_mapping("b"), ElementsAre(7));
  engines[1]->reads_messages = true;
  restart_relays();
  EXPECT_THAT(get_mapping("b"), ElementsAre(7));
}

TEST_F(RecoveryTest, NewestAnchorSurvivesItsEngineAndAnActiveWithoutStandbys) {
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
  EXPECT_GT(get_sequence_limit(), mapping.anchor.first_sequence);
}

TEST_F(RecoveryTest, TombstonesAndTheQuarantineSurviveTheRestart) {
  const LegSlot released_slot = get_rule("b").get_first_slot();
  execute_request(DeleteCall{"b"});
  execute_request(DeleteCall{"overtaken"});
  execute_request(CreateCall{describe_call("ng", 2000), Fingerprint{1}});
  execute_request(DeleteCall{"ng", Fingerprint{2}, /*waits_for_drain=*/false});
  start_engine(1);
  advance_time(500ms);
  restart_relays();
  EXPECT_EQ(execute_request(CreateCall{describe_call("b", 2000)}).outcome, Outcome::deleted);
  EXPECT_EQ(execute_request(CreateCall{describe_call("overtaken", 2000)}).outcome, Outcome::deleted);
  EXPECT_EQ(execute_request(CreateCall{describe_call("ng", 2000), Fingerprint{1}}).outcome, Outcome::duplicate);
  create_call(describe_call("d", 2000), 0);
  EXPECT_NE(get_rule("d").get_first_slot(), released_slot);
  expect_recovery({{"a", 1000}, {"c", 1004}, {"d", 2000}});
}

TEST_F(RecoveryTest, RestartsNeitherMultiplyNorProlongTombstones) {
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

TEST_F(RecoveryTest, StaleRelayLearnsOfLaterChangesEvenAfterTheTombstonesExpired) {
  set_standbys({1});
  create_call(describe_call("d", 2000), 0);
  update_call("a", 3000);
  execute_request(DeleteCall{"b"});
  advance_time(40s);
  relays[1]->is_running = engines[0]->is_running = false;
  EXPECT_LT(replace_active(2), 20ms);
  expect_recovery({{"a", 3000}, {"c", 1004}, {"d", 2000}});
}

TEST_F(RecoveryTest, EmptyRelayGetsTheCallsOfADeadEngine) {
  set_standbys({});
  engines[0]->is_running = false;
  start_relay_with_empty_disk(1);
  advance_time(1ms);
  get_active().is_running = false;
  advance_time(1s);
  EXPECT_LT(replace_active(1), 10ms);
  advance_time(300ms);
  EXPECT_NE(get_table().get_engine(get_rule("a").pin.engine).record.name(), "0");
  expect_recovery(kInitialPorts);
}

TEST_F(RecoveryTest, InterruptedSnapshotLosesNoCall) {
  start_relay_with_empty_disk(2);
  set_standbys({1}, /*joining_relay=*/2);
  wait_until([&] { return !relays[2]->controller.get_table().get_engines().empty(); });
  ASSERT_EQ(relays[2]->controller.get_table().get_call_count(), 0U);
  get_active().peer_messages[2].clear();
  engines[0]->is_running = false;
  replace_active(2);
  expect_recovery(kInitialPorts);
}

TEST_F(RecoveryTest, EngineThatMissedItsFailureRevivesNoCall) {
  create_call(describe_call("d", 2000), 0);
  isolate_engine(0);
  execute_request(DeleteCall{"a"});
  advance_time(40s);
  const PinToken pin_token = get_rule("d").pin.token;
  engines[0]->is_running = true;
  restart_relays();
  expect_recovery({{"b", 1002}, {"c", 1004}, {"d", 2000}});
  EXPECT_EQ(get_rule("d").pin.token, pin_token);
}

TEST_F(RecoveryTest, MinorityOfTheEnginesThatMissedItsFailureUndoesNoChange) {
  isolate_engine(0);
  update_call("a", 3000);
  create_call(describe_call("d", 1000), 1);
  swap_running_engines();
  restart_relays();
  expect_recovery({{"a", 3000}, {"b", 1002}, {"c", 1004}, {"d", 1000}});
}

TEST_F(RecoveryTest, MajorityOfTheEnginesThatMissedItsFailureUndoesNoChange) {
  engines[0]->is_running = false;
  isolate_engine(1);
  update_call("a", 3000);
  swap_running_engines();
  restart_relays();
  expect_recovery({{"a", 3000}, {"b", 1002}, {"c", 1004}});
}

TEST_F(RecoveryTest, RelayAndEngineThatWereCutOffTogetherUndoNoChange) {
  set_standbys({2});
  isolate_engine(1);
  update_call("b", 3000);
  create_call(describe_call("d", 1002), 2);
  get_active().engine_messages[1].clear();
  swap_running_engines();
  relays[2]->is_running = false;
  replace_active(1);
  expect_recovery({{"a", 1000}, {"b", 3000}, {"c", 1004}, {"d", 1002}});
}

TEST_F(RecoveryTest, MoveThatReachedOnlyTheOldEngineLosesNoCall) {
  engines[1]->reads_messages = engines[2]->reads_messages = false;
  submit_request(SetEngineDraining{"0"});
  wait_until([&] { return engines[0]->sessions.empty(); });
  engines[1]->reads_messages = engines[2]->reads_messages = true;
  restart_relays();
  expect_recovery(kInitialPorts);
}

TEST_F(RecoveryTest, RepinThatReachedNoEngineLosesNoCall) {
  set_standbys({});
  for (const auto& engine : engines) engine->reads_messages = false;
  engines[0]->is_running = false;
  const rules::Pin pin = get_rule("a").pin;
  wait_until([&] { return get_rule("a").pin != pin; });
  for (auto& messages : get_active().engine_messages) messages.clear();
  for (const auto& engine : engines) engine->reads_messages = true;
  start_relay_with_empty_disk(1);
  start_relay_with_empty_disk(2);
  replace_active(1);
  expect_recovery(kInitialPorts);
}

TEST_F(RecoveryTest, UnpinnedCallSurvivesTheRestart) {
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

TEST_F(RecoveryTest, NewerCallKeepsAnEndpointWhoseOldHoldersEngineIsSilent) {
  engines[0]->reads_messages = false;
  submit_request(UpdateCall{describe_call("b", 1000), 1});
  advance_time(10ms);
  engines[0]->reads_messages = true;
  restart_relays();
  expect_calls({{"a", 0}, {"b", 1000}, {"c", 1004}});
  execute_request(DeleteCall{"b"});
  restart_relays();
  expect_recovery({{"a", 0}, {"c", 1004}});
}

TEST_F(RecoveryTest, ChangesThatTheirEngineMissedSurvive) {
  create_call(describe_call("d", 2000), 0);
  engines[0]->reads_messages = false;
  submit_request(DeleteCall{"a", Fingerprint{1}});
  submit_request(UpdateCall{describe_call("d", 3000), 1});
  advance_time(10ms);
  engines[0]->reads_messages = true;
  restart_relays();
  EXPECT_EQ(execute_request(DeleteCall{"a", Fingerprint{1}}).outcome, Outcome::duplicate);
  expect_recovery({{"b", 1002}, {"c", 1004}, {"d", 3000}});
}

TEST_F(RecoveryTest, SetupIsAdmittedWhileAnEngineIsSilent) {
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  EXPECT_EQ(execute_request(CreateCall{describe_call("new", 2000)}).outcome, Outcome::ok);
  advance_time(5s);
  EXPECT_EQ(execute_request(CreateCall{describe_call("later", 2002)}).outcome, Outcome::ok);
}

TEST_F(RecoveryTest, NoSetupTakesThePortOfASilentEnginesSilentCall) {
  churn_slots(static_cast<int>(get_table().get_slots().slot_count) - 3);
  advance_time(35s);
  churn_slots(1024);
  create_call(describe_call("held", 3000), 0);
  const LegSlot held_slot = get_rule("held").get_first_slot();
  advance_time(35s);
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  advance_time(35s);
  EXPECT_FALSE(churn_slots(2000).contains(held_slot));
  EXPECT_EQ(get_rule("held").get_first_slot(), held_slot);
}

TEST_F(RecoveryTest, HeldLegResumesAlthoughAnEngineHasRestarted) {
  create_call(describe_held_call("held", 2000), 1);
  engines[0]->is_running = false;
  restart_relays();
  start_engine(0);
  advance_time(1s);
  expect_recovery({{"a", 1000}, {"b", 1002}, {"c", 1004}, {"held", 2000}});
}

TEST_F(RecoveryTest, TeardownFindsItsCallWhileEveryEngineIsSilentOrNew) {
  restart_relays_without_engines();
  set_standbys({1});
  start_engine(1);
  advance_time(500ms);
  ASSERT_TRUE(get_table().has_live_engine());
  EXPECT_EQ(execute_request(DeleteCall{"a"}).outcome, Outcome::ok);
  expect_recovery({{"b", 1002}, {"c", 1004}});
}

TEST_F(RecoveryTest, UpdatesAndTeardownsSucceedWhileAllEnginesAreSilent) {
  set_standbys({});
  for (const auto& engine : engines) engine->is_running = false;
  advance_time(500ms);
  update_call("b", 2000);
  EXPECT_EQ(execute_request(DeleteCall{"a"}).outcome, Outcome::ok);
  replace_active(1);
  advance_time(40s);
  expect_recovery({{"b", 2000}, {"c", 1004}});
}

TEST_F(RecoveryTest, CallOfALiveEngineIsServedAfterAnOutageWithADeadEngine) {
  create_call(describe_held_call("held", 2000), 1);
  engines[0]->is_running = false;
  stop_relays(2500ms);
  restart_relays();
  set_standbys({1});
  advance_time(40s);
  EXPECT_EQ(execute_request(GetCall{"held"}).outcome, Outcome::ok);
  EXPECT_EQ(execute_request(UpdateCall{describe_call("held", 2000), 1, {}, Fingerprint{1}}).outcome, Outcome::ok);
}

TEST_F(RecoveryTest, SilentTwoWayLegResumesAfterAnOutageBelowTheIdleTimeout) {
  for (const Duration duration : {Duration(2100ms), Duration(Config{}.idle_timeout - 2s)}) {
    stop_relays(duration);
    restart_relays();
    advance_time(1s);
    expect_calls(kInitialPorts);
  }
}

TEST_F(RecoveryTest, IdleLogIsNoOutage) {
  advance_time(Config{}.idle_timeout + 2s);
  replace_active(1);
  expect_calls(kInitialPorts);
}

TEST_F(RecoveryTest, OnlySendingLegsWaitForTheirSourcesAfterAnOutageAboveTheIdleTimeout) {
  create_call(describe_held_call("held", 2000), 0);
  stop_relays(Config{}.idle_timeout + 1s);
  restart_relays();
  for (const std::string id : {"a", "b", "c"}) EXPECT_TRUE(get_leg(id).awaits_source) << id;
  EXPECT_FALSE(get_leg("held").awaits_source);

  get_active().events.emplace_back(dataplane::SourceConfirmed{get_leg("a").slot, get_leg("a").ssrc});
  advance_time(10ms);
  replace_active(1);
  EXPECT_FALSE(get_leg("a").awaits_source);
  EXPECT_TRUE(get_leg("b").awaits_source);
}

TEST_F(RecoveryTest, LegsWaitForTheirSourcesAfterALongLapseOfTheLease) {
  get_active().holds_lease = false;
  advance_time(Config{}.idle_timeout - 1s);
  EXPECT_FALSE(get_leg("a").awaits_source);
  advance_time(2s);
  EXPECT_TRUE(get_leg("a").awaits_source);
}

TEST_F(RecoveryTest, PowerLossKeepsAcknowledgedChangesAndMutesNoLeg) {
  create_call(describe_held_call("held", 2000), 0);
  ASSERT_EQ(execute_request(DeleteCall{"a"}).outcome, Outcome::ok);
  lose_power();
  EXPECT_THAT(list_calls(), ElementsAre("b", "c", "held"));
  for (const std::string id : {"b", "c", "held"}) EXPECT_FALSE(get_leg(id).awaits_source) << id;
}

TEST_F(RecoveryTest, EveryLegWaitsForItsSourceAfterAStartFromDamagedDisks) {
  create_call(describe_held_call("held", 2000), 0);
  limit_disk_copies();
  ASSERT_EQ(execute_request(DeleteCall{"held"}).outcome, Outcome::ok);
  update_call("b", 3000);
  create_call(describe_call("lost", 2000), 0);
  lose_power();
  for (const std::string id : {"a", "b", "c", "held"}) {
    EXPECT_TRUE(get_active().legs_at_role_change.at(get_leg(id).slot).awaits_source) << id;
    EXPECT_TRUE(get_leg(id).awaits_source) << id;
  }
  EXPECT_THAT(list_calls(), ElementsAre("a", "b", "c", "held"));
  expect_reconciled_engines();
}

// The revert of a tentative setup may attach it again.
TEST_F(RecoveryTest, DetachedLegWaitsForItsSourceAfterAStartFromDamagedDisks) {
  create_call(describe_call("newer", kInitialPorts.at("a")), 0);
  limit_disk_copies();
  lose_power();
  EXPECT_TRUE(get_rule("a").legs[0].is_detached);
  EXPECT_TRUE(get_rule("a").legs[0].is_unconfirmed);
}

TEST_F(RecoveryTest, UpdateWithTheVersionOfALostOneReachesItsEngine) {
  limit_disk_copies();
  update_call("b", 3000);
  lose_power();
  ASSERT_EQ(get_rule("b").version, 1U);
  update_call("b", 4000);
  expect_reconciled_engines();
}

TEST_F(RecoveryTest, GroupTimeDoesNotStepBackWithTheWallClock) {
  advance_time(10s);
  // Packets are sent until just before the next entry.
  wait_until([&, entry_time = get_table().get_entry_time()] { return get_table().get_entry_time() > entry_time; });
  advance_time(OutageMonitor::kMaxEntryInterval - 10ms);
  const GroupTime last_time = get_active().clock.to_group_time(now);
  lose_power(/*clock_step=*/-1h);
  EXPECT_GT(get_active().clock.to_group_time(now), last_time);
  EXPECT_LT(get_active().clock.to_group_time(now), last_time + OutageMonitor::kMaxUnloggedTime);
  const GroupClock clock = get_active().clock;
  replace_active(1);
  EXPECT_EQ(get_active().clock, clock);
}

// Each step of the group time would add to the timestamp step of a stream that has been silent since the first.
TEST_F(RecoveryTest, QuickStartsFromDiskKeepTheGroupTimeAndDelayTheMedia) {
  advance_time(10s);
  const GroupClock clock = get_active().clock;
  for (int count = 0; count < 3; ++count) {
    const GroupTime entry_time = get_table().get_entry_time();
    advance_time(20ms);
    lose_power();
    EXPECT_EQ(get_active().clock, clock);
    EXPECT_GE(clock.to_group_time(get_active().role.election_time), entry_time + OutageMonitor::kMaxUnloggedTime);
    EXPECT_GE(now, get_active().role.election_time);
  }
}

TEST_F(RecoveryTest, WallClockThatIsFarAheadEndsNoTombstoneAndCountsAsALongOutage) {
  create_call(describe_held_call("held", 2000), 0);
  ASSERT_EQ(execute_request(DeleteCall{"a"}).outcome, Outcome::ok);
  const GroupTime last_time = get_active().clock.to_group_time(now);
  lose_power(/*clock_step=*/1h);
  EXPECT_NEAR(get_active().clock.to_group_time(now) / 1ms, last_time / 1ms, 250);
  EXPECT_TRUE(get_leg("b").awaits_source);
  EXPECT_FALSE(get_leg("held").awaits_source);
  advance_time(6s);
  replace_active(1);
  EXPECT_EQ(execute_request(CreateCall{describe_call("a", 1000)}).outcome, Outcome::deleted);
}

TEST_F(RecoveryTest, RequestWaitsForTheLogAndIsRefusedWithoutIt) {
  witness->is_running = get_active().is_running = false;
  start_relay_with_empty_disk(1);
  EXPECT_THROW(start_epoch(1), std::runtime_error);
  const RequestId read = submit_request(GetCall{"a"});
  advance_time(Config{}.admission_timeout - 1ms);
  EXPECT_FALSE(is_answered(read));
  EXPECT_EQ(wait_for_response(read).outcome, Outcome::overloaded);
}

}  // namespace
}  // namespace pomona::control
