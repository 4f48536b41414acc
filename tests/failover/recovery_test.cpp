// The loss of the rule table or of the stored view.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

TEST_F(GroupTest, GroupStartsEmptyOnlyOnceEveryMemberHasRestarted) {
  start_relay(0);
  start_relay(1);
  kill_relay(2);
  advance_time(3s);
  EXPECT_EQ(get_stored_view(), initial_view);
  EXPECT_TRUE(get_coordinator(0).get_status().is_waiting_for_table);
  start_relay(2);
  EXPECT_LT(wait_until_settled(), 50ms);
  EXPECT_THAT(trace, HasSubstr("event=all_calls_lost epoch=2 cause=table_lost"));
}

TEST_F(GroupTest, ReplayedHeartbeatDoesNotDeclareAPausedSoleActiveEnded) {
  // The datagram is from an earlier incarnation of relay 0, and echoes the current incarnation of relay 1.
  const std::string old_datagram = links[0][1].last_datagram;
  kill_relay(2);
  start_relay(0);
  advance_time(200ms);
  ASSERT_TRUE(get_coordinator(1).start_switchover(RelayId{0}, get_local_time(1)));
  advance_time(100ms);
  links[1][0].is_cut = true;
  advance_time(100ms);
  const View view = get_stored_view();
  ASSERT_EQ(view.get_members(), std::vector{get_relay(0).member});
  pause_relay(0, 3s);
  advance_time(10ms);
  EXPECT_TRUE(get_coordinator(1).handle_datagram(to_bytes(old_datagram), get_local_time(1)));
  advance_time(2s);
  EXPECT_EQ(get_coordinator(1).get_status().peers.at(0).member, view.active);
  EXPECT_EQ(get_stored_view(), view);
}

TEST_F(GroupTest, OperatorRecoversAGroupWhoseSoleActiveIsDead) {
  make_active_sole_member();
  kill_relay(0);
  start_relay(1);
  advance_time(100ms);
  EXPECT_THAT(get_coordinator(1).recover_group(get_local_time(1)).error(), HasSubstr("bootstrap_delay"));
  advance_time(1s);
  ASSERT_TRUE(get_coordinator(1).recover_group(get_local_time(1)));
  EXPECT_LT(wait_until_takeover(), 10ms);
  EXPECT_TRUE(get_relay(1).assignment.starts_empty);
  EXPECT_EQ(get_stored_view().epoch, Epoch{2});
}

TEST_F(GroupTest, LiveGroupRepairsARestoredOrEmptiedStore) {
  const std::optional<std::string> backup = store.value;
  kill_relay(0);
  ASSERT_LT(wait_until_settled(), 50ms);
  for (const std::optional<std::string>& value : {backup, std::optional<std::string>()}) {
    store.value = value;
    start_relay(0);
    EXPECT_LT(wait_until_settled(), 150ms);
    EXPECT_EQ(get_stored_view().epoch, Epoch{2});
  }
  EXPECT_GT(acknowledged.size(), 500U);
}

TEST_F(GroupTest, LiveGroupKeepsItsTableWhenAnUnrelatedBackupIsRestored) {
  restore_store(make_unrelated_backup());
  start_relay(2);
  EXPECT_LT(wait_until_settled(), 150ms);
  EXPECT_EQ(get_stored_view().active, initial_view.active);
  EXPECT_GT(acknowledged.size(), 500U);
}

TEST_F(GroupTest, UnrelatedViewIsLeftAloneWhileOneOfItsMembersMayRun) {
  kill_relay(2);
  ASSERT_LT(wait_until_settled(), 35ms);
  restore_store(make_unrelated_backup());
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_EQ(store.value, make_unrelated_backup());
  EXPECT_THAT(get_coordinator(0).get_status().store_error, HasSubstr("another origin"));
  start_relay(2);
  EXPECT_LT(wait_until_settled(), 150ms);
  EXPECT_EQ(get_stored_view().active, initial_view.active);
}

TEST_F(GroupTest, StandbyTakesOverFromAnEmptiedStore) {
  store.value.reset();
  kill_relay(0);
  EXPECT_LT(wait_until_takeover(), 400ms);
  EXPECT_EQ(get_stored_view().epoch, Epoch{2});
}

TEST_F(GroupTest, EpochRisesAboveTheOneThatTheNetworkKnows) {
  for (int index = 0; index < kRelayCount; ++index) {
    get_coordinator(index).handle_epoch_hint(Epoch{7}, get_local_time(index));
  }
  EXPECT_EQ(get_coordinator(0).get_status().has_lease, false);
  advance_time(400ms);
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(get_stored_view().epoch, Epoch{8});
  EXPECT_GT(acknowledged.size(), 500U);
}

TEST_F(GroupTest, StaleRelaysWaitForTheOperatorIfTheStoreHasLostALaterEpoch) {
  const std::optional<std::string> backup = store.value;
  set_isolated(0, true);
  set_isolated(1, true);
  advance_time(100ms);
  kill_relay(2);
  advance_time(10ms);
  store.value = backup;
  for (const int index : {0, 1}) {
    get_coordinator(index).handle_epoch_hint(Epoch{2}, get_local_time(index));
  }
  links[0][1].is_cut = links[1][0].is_cut = false;
  store.is_reachable = {true, true, true};
  EXPECT_EQ(wait_until([&] { return has_lease(0) || has_lease(1); }), Duration::max());
  EXPECT_TRUE(get_coordinator(0).get_status().is_waiting_for_table);
  ASSERT_TRUE(get_coordinator(0).recover_group(get_local_time(0)));
  EXPECT_LT(wait_until_settled(), 50ms);
  EXPECT_EQ(get_stored_view().epoch, Epoch{3});
}

TEST_F(GroupTest, UndecodableStoredValueIsReportedAndLeftAlone) {
  store.value = R"({"version": 2})";
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_EQ(store.value, R"({"version": 2})");
  EXPECT_THAT(get_coordinator(0).get_status().store_error, HasSubstr("version is 2"));
}

}  // namespace
}  // namespace pomona::failover
