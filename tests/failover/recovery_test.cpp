// The loss of most voters or of the stored record, and the upgrade from a stored view.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

constexpr const char* kVersion1View =
    R"({"version":1,"epoch":41,"sequence":90,"cause":"switchover","active":{"relay":2,"incarnation":"00000000000000ab"},)"
    R"("standbys":[{"relay":0,"incarnation":"ffffffffffffffff"}],"origin":"77d0b6a2e41c09f3"})";

TEST(Upgrade, Version1ViewIsReplacedOnlyOnceAllItsMembersRunThisRelease) {
  SimulatedGroup group(1);
  group.store.value = kVersion1View;
  group.kill_node(2);
  group.advance_time(3s);
  EXPECT_EQ(group.store.value, kVersion1View);
  EXPECT_EQ(group.chosen_view.epoch, Epoch{});
  EXPECT_THAT(group.trace, HasSubstr("event=waiting_for_upgrade relay=2"));
  Coordinator& coordinator = group.get_relay(0).coordinator;
  const std::string version_1_heartbeat = HeartbeatCodec("secret").append_tag("\x08\x01");
  EXPECT_FALSE(coordinator.handle_datagram(to_bytes(version_1_heartbeat), {}, group.get_local_time(0)));
  EXPECT_FALSE(coordinator.get_status().is_waiting_for_voters);
  EXPECT_THAT(coordinator.recover_group(group.get_local_time(0)).error(), HasSubstr("another protocol version"));
  group.start_node(2);
  EXPECT_LT(group.wait_until([&] { return group.is_settled(); }), 50ms);
  EXPECT_EQ(group.chosen_view.epoch, Epoch{42});
  EXPECT_EQ(group.chosen_view.cause, EpochCause::recovery);
  EXPECT_THAT(decode_version_1_view(*group.store.value).error(), HasSubstr("version is 2"));
}

TEST_F(GroupTest, VotesFromBeforeADowngradeElectNobodyBesideAVersion1Active) {
  for (int index = 0; index < size.relay_count; ++index) kill_node(index);
  restore_store(kVersion1View);
  start_node(0);
  start_node(1);
  EXPECT_EQ(measure_outage(3s), 3s);
  EXPECT_EQ(store.value, kVersion1View);
}

TEST_F(GroupTest, EvictedStandbyTakesOverIfTheActiveDiesFirst) {
  pause_relay(1, 100ms);
  pause_relay(2, 100ms);
  advance_time(60ms);
  ASSERT_TRUE(chosen_view.standbys.empty());
  kill_node(0);
  EXPECT_LT(measure_outage(), 60ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::recovery);
}

TEST_F(GroupTest, ListedStandbyGoesBeforeARestartedRelay) {
  kill_node(0);
  start_node(1);
  pause_relay(2, 10ms);
  wait_until_takeover();
  EXPECT_EQ(get_active_index(), 2);
  EXPECT_EQ(chosen_view.cause, EpochCause::active_silent);
}

TEST_F(GroupTest, OperatorRecoversAGroupThatHasLostMostVotersForGood) {
  for (const int index : {0, 2, 3, 4}) kill_node(index);
  advance_time(100ms);
  EXPECT_FALSE(get_coordinator(1).recover_group(get_local_time(1)));
  EXPECT_EQ(measure_outage(), 2s);
  EXPECT_TRUE(get_coordinator(1).get_status().is_waiting_for_voters);
  ASSERT_TRUE(get_coordinator(1).recover_group(get_local_time(1)));
  EXPECT_LT(wait_until_takeover(), kAbsenceTimeout + 10ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::operator_recovery);
  EXPECT_THAT(trace, HasSubstr("recovery: success"));
}

TEST_F(GroupTest, RecoveryIsRefusedForAStoreOutageButNotForOneLateAnswer) {
  for (const int index : {0, 2, 3, 4}) kill_node(index);
  store.is_reachable[1] = false;
  advance_time(2s);
  EXPECT_EQ(get_coordinator(1).recover_group(get_local_time(1)).error(), "etcd has not answered");
  store.is_reachable[1] = true;
  advance_time(500ms);
  store.answer_delays[1] = 300ms;
  advance_time(200ms);
  store.answer_delays[1] = 0ms;
  ASSERT_FALSE(get_coordinator(1).get_status().is_store_reachable);
  ASSERT_TRUE(get_coordinator(1).recover_group(get_local_time(1)));
  EXPECT_LT(wait_until_takeover(), kAbsenceTimeout + 10ms);
  EXPECT_THAT(trace, HasSubstr("recovery: success"));
}

TEST_F(GroupTest, LiveGroupVetoesTheRecoveryOfAnIsolatedRelay) {
  set_isolated(2, true);
  store.is_reachable[2] = true;
  advance_time(2s);
  ASSERT_TRUE(get_coordinator(2).recover_group(get_local_time(2)));
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_THAT(trace, HasSubstr("recovery: a running relay maintains the group's record"));
}

TEST_F(GroupTest, RecoveryFailsIfTheStoreRefusesWrites) {
  for (const int index : {0, 2, 3, 4}) kill_node(index);
  store.refuses_writes = true;
  advance_time(2s);
  ASSERT_TRUE(get_coordinator(1).recover_group(get_local_time(1)));
  advance_time(3100ms);
  EXPECT_THAT(trace, HasSubstr("recovery: etcd has not confirmed a write"));
}

TEST_F(GroupTest, LiveGroupRepairsARestoredEmptiedOrUnrelatedStore) {
  const std::optional<std::string> backup = store.value;
  for (const auto& value : {backup, {}, {make_unrelated_backup()}, {kVersion1View}, backup}) {
    restore_store(value);
    reboot_node(2);
    EXPECT_EQ(measure_outage(150ms), 0ms);
    EXPECT_TRUE(is_settled() && is_store_current());
    EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
  }
  EXPECT_GE(get_coordinator(0).get_status().counters.store_regression_count, 4U);
}

TEST(Restore, IsolatedRelayDoesNotTakeOverThroughABackupThatListsIt) {
  SimulatedGroup group(1, {3, 0});
  group.advance_time(500ms);
  const std::optional<std::string> backup = group.store.value;
  group.set_isolated(2, true);
  group.advance_time(1500ms);
  ASSERT_NE(group.store.value, backup);
  group.restore_store(backup);
  group.store.is_reachable[2] = true;
  group.advance_time(1s);
  EXPECT_EQ(group.chosen_view.epoch, Epoch{1}) << group.trace;
  EXPECT_EQ(group.violation, "");
}

TEST_F(GroupTest, StandbyTakesOverFromAnEmptiedStore) {
  store.value.reset();
  kill_node(0);
  EXPECT_LT(wait_until_takeover(), 16ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
}

TEST_F(GroupTest, IsolatedRelayDoesNotMistakeAnEmptiedStoreForANewGroup) {
  set_isolated(2, true);
  store.is_reachable = {false, false, true};
  restore_store(std::nullopt);
  reboot_node(2);
  EXPECT_EQ(wait_until([&] { return has_lease(2) || !has_lease(0); }), Duration::max());
}

TEST_F(GroupTest, MinorityDoesNotWriteItsOutdatedRecordIntoAnEmptiedStore) {
  set_isolated(2, true);
  set_isolated(4, true);
  set_cut(2, 4, false);
  set_cut(4, 2, false);
  advance_time(3s);
  store.is_reachable = {false, false, true};
  restore_store(std::nullopt);
  EXPECT_EQ(wait_until([&] { return has_lease(2) || !has_lease(0); }), Duration::max());

  // If the others are really gone, the operator can say so.
  for (const int index : {0, 1, 3}) kill_node(index);
  ASSERT_TRUE(get_coordinator(2).recover_group(get_local_time(2)));
  EXPECT_LT(wait_until([&] { return has_lease(2); }), 2s);
}

TEST_F(GroupTest, EpochRisesAboveTheOneThatTheNetworkKnows) {
  for (int index = 0; index < size.relay_count; ++index) {
    get_coordinator(index).handle_epoch_hint(Epoch{7000}, get_local_time(index));
  }
  EXPECT_FALSE(get_coordinator(0).get_status().has_lease);
  advance_time(100ms);
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(chosen_view.epoch, Epoch{7001});
  EXPECT_EQ(chosen_view.cause, EpochCause::recovery);
  EXPECT_GT(get_stored_record().epoch_limit, chosen_view.epoch);
}

TEST_F(GroupTest, UndecodableStoredValueIsReportedAndOverwrittenByTheActive) {
  store.value = R"({"version": 3})";
  store.refuses_writes = true;
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_THAT(get_coordinator(0).get_status().store_error, HasSubstr("version is 3"));
  EXPECT_FALSE(get_coordinator(0).get_status().is_store_usable());
  store.refuses_writes = false;
  EXPECT_LT(wait_until([&] { return is_store_current(); }), 100ms);
}

TEST(ColdStart, UndecodableStoredValueIsReplacedOnceAllRelaysAnswer) {
  SimulatedGroup group(1);
  group.store.value = "not a record";
  group.kill_node(2);
  group.advance_time(3s);
  EXPECT_EQ(group.store.value, "not a record");
  group.start_node(2);
  EXPECT_LT(group.wait_until([&] { return group.is_settled(); }), kAbsenceTimeout + 100ms);
}

}  // namespace
}  // namespace pomona::failover
