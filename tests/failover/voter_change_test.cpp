// Voters that are added, removed, moved or replaced.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

class VoterChangeTest : public GroupTest {
 protected:
  explicit VoterChangeTest(GroupSize group_size = {}) : GroupTest(group_size) { allows_unknown_senders = true; }

  // Reloads the other relays, the active first.
  void configure_voters(const std::vector<int>& indexes, bool is_configured) {
    for (int relay_index = 0; relay_index < size.relay_count; ++relay_index) {
      if (std::ranges::count(indexes, relay_index) != 0) continue;
      for (const int index : indexes) set_voter_configured(relay_index, index, is_configured);
    }
  }

  // Each id then names a voter without a vote, while the previous voter of that id keeps running.
  void swap_witness_addresses(int relay_index) {
    std::vector<VoterAddress> voters = list_voters(relay_index);
    std::swap(voters.at(2).id, voters.at(3).id);
    ASSERT_TRUE(get_coordinator(relay_index).set_voters(voters));
  }
};

TEST_F(VoterChangeTest, SilenceRemovesNoVoter) {
  kill_node(2);
  kill_node(4);
  EXPECT_EQ(measure_outage(10s), 0ms);
  EXPECT_EQ(chosen_view.voters, initial_view.voters);
}

TEST_F(VoterChangeTest, VotersChangeOnlyOnceEveryRunningRelayAgrees) {
  for (const bool is_configured : {false, true}) {
    for (const int relay_index : {0, 2, 1}) {
      EXPECT_EQ(count_voters(), is_configured ? 4U : 5U);
      set_voter_configured(relay_index, 4, is_configured);
      EXPECT_EQ(measure_outage(50ms), 0ms);
    }
  }
  EXPECT_EQ(chosen_view.voters, initial_view.voters);
  EXPECT_THAT(trace, HasSubstr("voters=relay-0,relay-1,relay-2,witness-3,witness-4 "
                               "next_voters=relay-0,relay-1,relay-2,witness-3\n"));
}

// Without relay 2, the quorum of the old voters needs one witness's journal until the change ends.
TEST_F(VoterChangeTest, ViewThatRemovesAWitnessDoesNotListItsJournal) {
  kill_node(2);
  advance_time(500ms);
  for (const int relay_index : {0, 1}) {
    for (const int index : {3, 4}) set_voter_configured(relay_index, index, false);
  }
  ASSERT_LT(wait_until([&] { return count_voters() == 3; }), 1s);
  EXPECT_EQ(chosen_view.journals.size(), 2U);
}

TEST_F(VoterChangeTest, GroupShrinksToOneVoterWithoutInterruptingTheLease) {
  configure_voters({1, 2, 3, 4}, false);
  EXPECT_EQ(measure_outage(100ms), 0ms);
  EXPECT_EQ(count_voters(), 1U);
  EXPECT_TRUE(chosen_view.standbys.empty());
  for (const int index : {1, 2, 3, 4}) kill_node(index);
  EXPECT_EQ(measure_outage(), 0ms);
}

TEST_F(VoterChangeTest, RemovedVotersDoNotElectARemovedRelay) {
  configure_voters({2, 3, 4}, false);
  advance_time(100ms);
  ASSERT_EQ(count_voters(), 2U);
  kill_node(0);
  kill_node(1);
  EXPECT_EQ(wait_until([&] { return has_lease(2); }), Duration::max());
}

TEST_F(VoterChangeTest, ActiveThatAPeersFileOmitsMakesASwitchover) {
  set_voter_configured(2, 0, false);
  EXPECT_LT(measure_outage(500ms), 2ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
  set_voter_configured(1, 0, false);
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  EXPECT_EQ(count_voters(), 4U);
}

TEST_F(VoterChangeTest, FilesThatOmitEachOtherDoNotMoveTheRole) {
  for (const int index : {0, 1, 2}) set_voter_configured(index, (index + 1) % 3, false);
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
}

TEST_F(VoterChangeTest, ActiveWhoseIdHasMovedToAnotherHostMakesASwitchover) {
  for (const int index : {1, 2}) {
    std::vector<VoterAddress> voters = list_voters(index);
    voters.front().control.address = voters.front().media->address = Ipv4Address{kMaxNodeCount - 1};
    ASSERT_TRUE(get_coordinator(index).set_voters(voters));
  }
  EXPECT_LT(measure_outage(500ms), 2ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
  EXPECT_EQ(get_relay(1).assignment.voters.front().control.address, Ipv4Address{kMaxNodeCount - 1});
}

TEST_F(VoterChangeTest, RemovedStandbyStaysUntilItsReplacementHasTheLog) {
  kill_node(2);
  configure_voters({2}, false);
  advance_time(500ms);
  ASSERT_EQ(count_voters(), 4U);
  set_voter_configured(0, 2, true);
  set_voter_configured(0, 1, false);
  advance_time(2s);
  EXPECT_EQ(count_voters(), 4U);
  EXPECT_TRUE(chosen_view.has_standby(get_relay(1).member));
  EXPECT_TRUE(get_coordinator(0).get_status().quorum.survives_active);
  EXPECT_TRUE(get_coordinator(0).get_status().quorum.voters.at(1).is_omitted);

  set_voter_configured(2, 1, false);
  start_node(2);
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_THAT(chosen_view.standbys, testing::ElementsAre(get_relay(2).member));
  EXPECT_FALSE(chosen_view.voters.contains(VoterId{1}));
}

// Relay 2 is to replace relay 1, and has not started.
class ReplacementTest : public VoterChangeTest {
 protected:
  ReplacementTest() : VoterChangeTest({3, 1}) {}

  void SetUp() override {
    GroupTest::SetUp();
    kill_node(2);
    configure_voters({2}, false);
    advance_time(500ms);
    set_voter_configured(0, 2, true);
    for (const int index : {0, 2}) set_voter_configured(index, 1, false);
    advance_time(500ms);
    ASSERT_EQ(count_voters(), 3U);
  }
};

TEST_F(ReplacementTest, CompletesAfterACrashOfTheActive) {
  kill_node(0);
  ASSERT_LT(wait_until_takeover(), 20ms);
  start_node(0);
  advance_time(500ms);
  EXPECT_TRUE(is_serving(0));
  start_node(2);
  advance_time(500ms);
  EXPECT_EQ(format_voter_names(chosen_view.voters.list_members()), "relay-0,relay-2,witness-3");
}

TEST_F(ReplacementTest, RestartedRelayFormsAMajorityWithAVoterThatItsFileOmits) {
  kill_node(3);
  advance_time(200ms);
  start_node(0);
  EXPECT_LT(measure_outage(), 100ms);
}

TEST_F(VoterChangeTest, SuccessorCompletesAChangeThatTheActiveHasBegun) {
  for (SimulatedDisk& disk : disks) disk.sync_delay = 5ms;
  configure_voters({3, 4}, false);
  ASSERT_LT(wait_until([&] { return disks[1].load_vote().view->voters.is_joint(); }), 100ms);
  kill_node(0);
  EXPECT_LT(measure_outage(), 50ms);
  EXPECT_EQ(count_voters(), 3U);
}

// Relay 2 keeps the only vote of the new voters, and its journal is behind.
TEST_F(VoterChangeTest, FoundingTakesTheLogOfAVoterThatIsBeingRemoved) {
  links[0][2].is_stream_stalled = true;
  advance_time(200ms);
  ASSERT_FALSE(has_listed_journal(2));
  for (SimulatedDisk& disk : disks) disk.sync_delay = 5ms;
  configure_voters({3, 4}, false);
  ASSERT_LT(wait_until([&] { return disks[2].load_vote().view->voters.is_joint(); }), 100ms);
  for (const int index : {0, 1}) replace_disk(index);
  links[0][2].is_stream_stalled = false;
  configure_voters({3, 4}, false);
  EXPECT_LT(wait_until([&] { return is_settled() && count_voters() == 3; }), 1s);
  EXPECT_GT(chosen_view.epoch, Epoch{256});
  EXPECT_EQ(lost_value_count, 0U);
}

TEST_F(VoterChangeTest, VotersWithNewDisksAreReplacedInTurnWithoutInterruptingTheLease) {
  for (int index = 1; index < get_node_count(); ++index) {
    replace_disk(index);
    EXPECT_EQ(measure_outage(30ms), 0ms);
  }
  EXPECT_EQ(get_coordinator(0).get_status().quorum.tolerated_voter_failure_count, 2U);
}

TEST_F(VoterChangeTest, MovedWitnessVotesOnlyOnceEveryRelayHasItsNewAddress) {
  for (const int index : {2, 0, 1}) {
    EXPECT_EQ(chosen_view.voters, initial_view.voters);
    swap_witness_addresses(index);
    EXPECT_EQ(measure_outage(1500ms), 0ms);
  }
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
  EXPECT_EQ(get_coordinator(1).get_status().quorum.tolerated_voter_failure_count, 2U);
}

TEST_F(VoterChangeTest, PartitionDuringAMoveLeavesOneActive) {
  for (const int index : {1, 2}) {
    swap_witness_addresses(index);
    set_cut(0, index, true);
    set_cut(index, 0, true);
  }
  advance_time(3s);
  EXPECT_TRUE(is_serving(0));
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
}

// The parameter is the generation that the earlier installation has reached.
class ReusedWitnessTest : public VoterChangeTest, public testing::WithParamInterface<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Generation, ReusedWitnessTest, testing::Values(0, 1, 2, 9000));

TEST_P(ReusedWitnessTest, JoinsARunningGroupWithoutATakeover) {
  configure_voters({3, 4}, false);
  advance_time(100ms);
  for (const int index : {3, 4}) {
    disks.at(index).replace_vote(make_unrelated_vote(GetParam()));
    start_node(index);
  }
  for (const int relay_index : {1, 2, 0}) {
    for (const int index : {3, 4}) set_voter_configured(relay_index, index, true);
    EXPECT_EQ(measure_outage(500ms), 0ms);
  }
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
  EXPECT_EQ(count_voters(), 5U);
  kill_node(0);
  kill_node(1);
  EXPECT_LT(wait_until_takeover(), 20ms);
}

class GrowthTest : public testing::Test, public SimulatedGroup {
 protected:
  GrowthTest() : SimulatedGroup(1, {2, 1}) {
    allows_unknown_senders = true;
    for (const int index : {1, 2}) {
      kill_node(index);
      set_voter_configured(0, index, false);
    }
    EXPECT_LT(wait_until([&] { return is_settled(); }), 30ms);
    advance_time(100ms);
    for (const int index : {1, 2}) set_voter_configured(0, index, true);
  }

  void TearDown() override { EXPECT_EQ(violation, "") << trace; }
};

TEST_F(GrowthTest, OneVoterGrowsToThreeAndNeverDependsOnJustOneOther) {
  start_node(1);
  advance_time(1s);
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(chosen_view.voters.list_members().size(), 1U);
  start_node(2);
  EXPECT_EQ(wait_until([&] { return !is_serving(0); }), Duration::max());
  EXPECT_EQ(chosen_view.voters.current.size(), 3U);
  kill_node(0);
  EXPECT_LT(wait_until([&] { return is_serving(1); }), 16ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::active_silent);
}

TEST_F(GrowthTest, NewRelayThatHasMissedTheChangeTakesOver) {
  start_node(1);
  advance_time(1s);
  disks[1].is_full = true;
  start_node(2);
  ASSERT_LT(wait_until([&] { return chosen_view.voters.current.size() == 3 && has_listed_journal(2); }), 50ms);
  kill_node(0);
  disks[1].is_full = false;
  reboot_node(1);
  EXPECT_LT(wait_until([&] { return is_serving(1); }), 100ms);
}

}  // namespace
}  // namespace pomona::failover
