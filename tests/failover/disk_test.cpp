// Slow and full disks, and power loss.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

class SlowDiskTest : public GroupTest, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    GroupTest::SetUp();
    for (SimulatedDisk& disk : disks) disk.sync_delay = GetParam();
  }
};

INSTANTIATE_TEST_SUITE_P(SyncDelay, SlowDiskTest, testing::Values(4ms, 30ms, 200ms, 1500ms));

TEST_P(SlowDiskTest, TakeoverCostsTwoSyncs) {
  kill_node(0);
  EXPECT_LT(wait_until_takeover(), 16ms + 2 * (GetParam() + std::min<Duration>(GetParam() / 8, 3ms)));
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  EXPECT_EQ(chosen_view.cause, EpochCause::active_silent);
}

TEST_P(SlowDiskTest, ShutdownOfTheActiveCostsOneSync) {
  get_coordinator(0).leave_group();
  EXPECT_LT(measure_outage(500ms + 3 * GetParam()), 5ms + GetParam() + std::min<Duration>(GetParam() / 8, 3ms));
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
}

TEST_P(SlowDiskTest, OperatorsSwitchoverCostsOneSyncOrIsCancelled) {
  const bool outlasts_held_frames = GetParam() >= 200ms;
  // The role returns under the same ballot.
  for (const int successor : {1, 0}) {
    const int active = get_active_index();
    ASSERT_TRUE(get_coordinator(active).start_switchover(static_cast<RelayId>(successor), get_local_time(active)));
    const Duration outage = measure_outage();
    if (outlasts_held_frames) {
      EXPECT_EQ(outage, 0ms);
      EXPECT_THAT(trace, HasSubstr("cause=votes_not_synced"));
      return;
    }
    EXPECT_LT(outage, 5ms + GetParam() + std::min<Duration>(GetParam() / 8, 3ms));
    EXPECT_EQ(get_active_index(), successor);
  }
}

TEST_P(SlowDiskTest, ChangesOfStandbysAndVotersDoNotInterruptTheLease) {
  replace_disk(2);
  EXPECT_EQ(measure_outage(500ms + 8 * GetParam()), 0ms);
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(count_voters(), 5U);
}

TEST_F(GroupTest, RenewalsDoNotSync) {
  const std::uint64_t sync_count = disks[3].sync_count;
  advance_time(5s);
  EXPECT_EQ(disks[3].sync_count, sync_count);
}

TEST_F(GroupTest, HungDisksOfAMinorityDelayNothingAndAreReported) {
  disks[1].sync_delay = disks[3].sync_delay = 1h;
  start_node(0);
  EXPECT_LT(measure_outage(6s), 35ms);
  EXPECT_TRUE(is_settled());
  const Status status = get_coordinator(1).get_status();
  EXPECT_THAT(status.disk_error, HasSubstr("has not finished in 5 s"));
  EXPECT_EQ(status.quorum.voters.at(3).stage, VoterStage::disk_failed);
  EXPECT_EQ(status.quorum.tolerated_voter_failure_count, 0U);
}

TEST_F(GroupTest, FullDisksOfAMinorityDoNotDelayATakeover) {
  disks[1].is_full = true;
  kill_node(0);
  EXPECT_LT(wait_until_takeover(), 16ms);
  EXPECT_THAT(get_coordinator(1).get_status().disk_error, HasSubstr("no space left"));
  EXPECT_GT(get_coordinator(1).get_status().counters.vote_write_failure_count, 0U);
  disks[1].is_full = false;
  advance_time(150ms);
  EXPECT_EQ(get_coordinator(1).get_status().disk_error, "");
  EXPECT_EQ(disks[1].load_vote().view, chosen_view);
}

TEST_F(GroupTest, FullDisksOfAMajorityKeepTheLeaseButChooseNoView) {
  for (SimulatedDisk& disk : disks) disk.is_full = true;
  kill_node(2);
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_EQ(chosen_view, initial_view);
  EXPECT_THAT(get_coordinator(0).start_switchover(std::nullopt, get_local_time(0)).error(), HasSubstr("vote files"));
  for (SimulatedDisk& disk : disks) disk.is_full = false;
  EXPECT_LT(wait_until_settled(), 150ms);
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
}

// The successor's view has reached every cache, and no disk.
TEST_F(GroupTest, ViewThatAPowerLossErasesHasNotBeenUsed) {
  for (SimulatedDisk& disk : disks) disk.sync_delay = 20ms;
  kill_node(0);
  ASSERT_LT(wait_until([&] { return disks[3].load_vote().view->epoch == Epoch{2}; }), 100ms);
  advance_time(15ms);
  EXPECT_EQ(chosen_view, initial_view);
  for (int index = 0; index < get_node_count(); ++index) reboot_node(index);
  EXPECT_LT(wait_until_settled(), 300ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
}

}  // namespace
}  // namespace pomona::failover
