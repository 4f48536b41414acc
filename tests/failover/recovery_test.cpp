// The first start, and the loss of most voters or of their disks.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

TEST(FirstStart, NeedsEveryVoter) {
  SimulatedGroup group(1);
  group.kill_node(4);
  group.advance_time(3s);
  EXPECT_EQ(group.chosen_view.epoch, Epoch{});
  EXPECT_THAT(group.trace, HasSubstr("event=waiting_for_voters missing=witness-4 "));
  group.start_node(4);
  EXPECT_LT(group.wait_until([&] { return group.is_settled(); }), 50ms);
  EXPECT_EQ(group.chosen_view.epoch, Epoch{1});
  EXPECT_EQ(group.chosen_view.cause, EpochCause::bootstrap);
}

TEST(FirstStart, NeedsRelaysThatAgreeOnTheVoters) {
  SimulatedGroup group(1);
  group.set_voter_configured(2, 4, false);
  group.advance_time(3s);
  EXPECT_EQ(group.chosen_view.epoch, Epoch{});
  EXPECT_THAT(group.trace, HasSubstr("configurations_agree=false"));
  group.set_voter_configured(2, 4, true);
  EXPECT_LT(group.wait_until([&] { return group.is_settled(); }), 50ms);
}

TEST(FirstStart, ContinuesAboveTheEpochThatOneRelayHasImported) {
  SimulatedGroup group(1);
  group.disks[2].replace_vote({.min_epoch = Epoch{4100}});
  group.start_node(2);
  EXPECT_LT(group.wait_until([&] { return group.is_settled(); }), 50ms);
  EXPECT_GT(group.chosen_view.epoch, Epoch{4100});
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
  EXPECT_LT(wait_until_takeover(), 50ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::operator_recovery);
  EXPECT_THAT(trace, HasSubstr("recovery: success"));
  EXPECT_EQ(count_voters(), 1U);
}

TEST_F(GroupTest, VotersThatReturnAfterARecoveryJoinItsHistoryAlthoughTheyHaveLaterVotes) {
  set_isolated(2, true);
  for (const int index : {0, 1, 0}) {
    start_node(index);
    advance_time(500ms);
  }
  for (const int index : {0, 1, 3, 4}) kill_node(index);
  set_isolated(2, false);
  allows_loss = true;
  ASSERT_TRUE(get_coordinator(2).recover_group(get_local_time(2)));
  ASSERT_LT(wait_until([&] { return is_serving(2); }), 50ms);
  const Epoch epoch = chosen_view.epoch;
  for (const int index : {0, 1, 3, 4}) start_node(index);
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(chosen_view.epoch, epoch);
  EXPECT_EQ(count_voters(), 5U);
}

TEST_F(GroupTest, RecoveryFailsWhileAVoterGrantsALease) {
  for (const int index : {0, 1, 3}) {
    set_cut(2, index, true);
    set_cut(index, 2, true);
  }
  advance_time(2s);
  ASSERT_TRUE(get_coordinator(2).recover_group(get_local_time(2)));
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_THAT(trace, HasSubstr("a voter still grants a lease to another relay"));
}

TEST_F(GroupTest, RecoveryFailsWhileAVoterWithAFailedDiskGrantsALease) {
  disks[4].is_full = true;
  for (const int index : {0, 1, 3}) set_partitioned(2, index);
  advance_time(2s);
  ASSERT_EQ(get_coordinator(2).get_status().quorum.voters.at(4).stage, VoterStage::disk_failed);
  ASSERT_TRUE(get_coordinator(2).recover_group(get_local_time(2)));
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_THAT(trace, HasSubstr("a voter still grants a lease to another relay"));
}

TEST_F(GroupTest, RecoveryIsRefusedWhileThePeersHeartbeatsAreRefused) {
  edit_config = [](Config& config) { config.virtual_endpoints.first_port = 8192; };
  allows_witness_refusals = true;
  start_node(2);
  advance_time(2s);
  const Result<> result = get_coordinator(2).recover_group(get_local_time(2));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error(), HasSubstr("another relay is still running"));
  for (const int index : {0, 1}) kill_node(index);
  advance_time(kAbsenceTimeout + 10ms);
  EXPECT_TRUE(get_coordinator(2).recover_group(get_local_time(2)));
}

TEST_F(GroupTest, RecoveryIsRefusedOnAFullDisk) {
  for (const int index : {0, 2, 3, 4}) kill_node(index);
  disks[1].is_full = true;
  start_node(1);
  advance_time(2s);
  EXPECT_THAT(get_coordinator(1).recover_group(get_local_time(1)).error(), HasSubstr("no space left"));
}

TEST_F(GroupTest, IsolatedRelayDoesNotMistakeAnEmptyDiskForANewGroup) {
  set_isolated(2, true);
  replace_disk(2);
  EXPECT_EQ(wait_until([&] { return has_lease(2) || !has_lease(0); }), Duration::max());
}

// The parameter is true for a backup, and false for an empty disk.
class LostVoteTest : public GroupTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    GroupTest::SetUp();
    if (GetParam()) std::ranges::transform(disks, backups_.begin(), &SimulatedDisk::load_vote);
  }

  void lose_vote(int index) { replace_disk(index, backups_.at(index)); }

 private:
  std::array<Vote, kMaxNodeCount> backups_;
};

INSTANTIATE_TEST_SUITE_P(HasBackup, LostVoteTest, testing::Bool());

// Relay 2 has missed its eviction, and is still listed in the backups.
TEST_P(LostVoteTest, DoesNotHelpAnOutdatedRelayToAMajority) {
  set_isolated(2, true);
  advance_time(200ms);
  kill_node(0);
  kill_node(1);
  for (const int index : {3, 4}) lose_vote(index);
  set_isolated(2, false);
  EXPECT_EQ(measure_outage(), 2s);
  EXPECT_EQ(get_coordinator(2).get_status().quorum.voters.at(3).stage, VoterStage::joining);
  start_node(0);
  start_node(1);
  EXPECT_LT(wait_until_settled(), 100ms);
}

TEST_P(LostVoteTest, OfAMajorityNeedsEveryVoterAndSkipsEpochs) {
  for (const int index : {1, 0}) {
    ASSERT_TRUE(
        get_coordinator(get_active_index()).start_switchover(static_cast<RelayId>(index), get_local_time(1 - index)));
    advance_time(500ms);
  }
  kill_node(4);
  for (const int index : {0, 1, 2}) lose_vote(index);
  EXPECT_EQ(measure_outage(), 2s);
  start_node(4);
  EXPECT_LT(wait_until_settled(), 100ms);
  EXPECT_GT(chosen_view.epoch, Epoch{256});
  EXPECT_EQ(chosen_view.cause, EpochCause::recovery);
}

TEST_P(LostVoteTest, OfAMajorityWaitsForTheGrantsThatItHasForgotten) {
  for (const int index : {2, 3, 4}) lose_vote(index);
  EXPECT_LT(abs(measure_outage() - kMaxLeaseDuration), 30ms);
  EXPECT_TRUE(is_settled());
}

// The backups are of an installation with other relays.
TEST_F(GroupTest, RelaysStartAfterEveryDiskIsRestoredFromAnUnrelatedBackup) {
  for (int index = 0; index < get_node_count(); ++index) replace_disk(index, make_unrelated_vote(9000));
  EXPECT_LT(wait_until_settled(), 1s);
}

// As after a rollback of a virtual machine, which no file shows.
TEST_F(GroupTest, UndetectedOldVoteIsOutvotedAndCatchesUp) {
  const Vote old_vote = disks[3].load_vote();
  set_isolated(2, true);
  advance_time(200ms);
  disks[3].replace_vote(old_vote);
  kill_node(0);
  kill_node(4);
  start_node(3);
  set_isolated(2, false);
  EXPECT_LT(wait_until_takeover(), 100ms);
  EXPECT_EQ(get_active_index(), 1);
  EXPECT_EQ(chosen_view.cause, EpochCause::active_silent);
  EXPECT_EQ(disks[3].load_vote().view->epoch, chosen_view.epoch);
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
}

}  // namespace
}  // namespace pomona::failover
