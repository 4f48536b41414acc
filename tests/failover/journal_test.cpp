// Which journals the view lists, and where the winner of an epoch gets the log.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;
using testing::Not;

class JournalTest : public GroupTest {
 protected:
  explicit JournalTest(GroupSize group_size = {}) : GroupTest(group_size) {}

  void SetUp() override {
    GroupTest::SetUp();
    clock_origin_ = get_time() - get_group_time(0);
  }

  // Runs for `duration`, and returns the longest time in which no entry was acknowledged.
  Duration measure_commit_stall(Duration duration = 1s) {
    Duration longest{};
    for (Duration stall{}; duration > 0s; duration -= 1ms) {
      const std::size_t count = acknowledged.size();
      advance_time(1ms);
      stall = acknowledged.size() > count ? Duration::zero() : stall + 1ms;
      longest = std::max(longest, stall);
    }
    return longest;
  }

  Duration wait_until_serving() {
    return wait_until([&] { return chosen_view.epoch > initial_view.epoch && is_serving(get_active_index()); });
  }

  const Assignment& get_active_assignment() { return get_relay(get_active_index()).assignment; }
  Duration get_clock_error() { return abs(get_time() - get_group_time(get_active_index()) - clock_origin_); }
  void set_stream_stalled(int index, bool is_stalled) {
    for (int peer = 0; peer < get_node_count(); ++peer) links[peer][index].is_stream_stalled = is_stalled;
  }

 private:
  TimePoint clock_origin_;
};

TEST_F(JournalTest, EveryVoterIsListedAndHasTheLog) {
  is_appending = false;
  advance_time(5ms);
  for (int index = 0; index < get_node_count(); ++index) {
    EXPECT_TRUE(has_listed_journal(index));
    EXPECT_TRUE(get_coordinator(1).get_status().quorum.voters.at(index).is_listed);
    EXPECT_EQ(find_machine(index)->values, acknowledged);
  }
  EXPECT_TRUE(get_active_assignment().commits_to_journals);
  EXPECT_EQ(get_active_assignment().sync_voters, chosen_view.voters);
}

TEST_F(JournalTest, RestartOfEveryProcessKeepsTheJournalsAndTheGroupClock) {
  for (int index = 0; index < get_node_count(); ++index) kill_node(index);
  advance_time(3s);
  for (int index = 1; index < get_node_count(); ++index) start_node(index);
  EXPECT_LT(wait_until_serving(), 35ms);
  EXPECT_THAT(trace, Not(HasSubstr("event=log_source")));
  EXPECT_FALSE(get_active_assignment().may_lack_changes);
  EXPECT_EQ(chosen_view.journals.at(get_voter_id(1)), initial_view.journals.at(get_voter_id(1)));
  EXPECT_LT(get_clock_error(), 2ms);
}

TEST_F(JournalTest, RelayWithAnEmptyDiskFetchesTheLogAndTheClockFromAWitness) {
  for (const int index : {0, 1, 2}) kill_node(index);
  replace_disk(1);
  reboot_node(2);
  get_coordinator(2).set_health(Health::no_media);
  EXPECT_LT(wait_until_serving(), 50ms);
  EXPECT_EQ(get_active_index(), 1);
  EXPECT_THAT(trace, HasSubstr("event=log_source epoch=2 voter=witness-3 may_lack_changes=false"));
  EXPECT_LT(get_clock_error(), 2ms);
  EXPECT_LT(wait_until_settled(), 20ms);
  EXPECT_LT(abs(get_group_time(2) - get_group_time(1)), 1ms);
}

TEST_F(JournalTest, RelayWithAListedJournalGoesBeforeOneThatMustFetch) {
  kill_node(0);
  reboot_node(1);
  start_node(2);
  EXPECT_LT(wait_until_serving(), 35ms);
  EXPECT_EQ(get_active_index(), 2);
}

TEST_F(JournalTest, FetchGoesOnFromAnotherVoterIfItsSourceDoesNotSend) {
  links[3][1].is_stream_stalled = links[3][2].is_stream_stalled = true;
  kill_node(0);
  for (const int index : {1, 2}) reboot_node(index);
  EXPECT_LT(wait_until([&] { return trace.find("voter=witness-4 may_lack_changes=false") != std::string::npos; }),
            kGroupFaultDelay + 35ms);
  EXPECT_LT(wait_until_serving(), 100ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
}

TEST_F(JournalTest, WinnerThatReceivesNoLogHandsOver) {
  set_stream_stalled(1, true);
  kill_node(0);
  for (const int index : {1, 2}) reboot_node(index);
  EXPECT_LT(wait_until_serving(), kAbsenceTimeout + 100ms);
  EXPECT_EQ(get_active_index(), 2);
  EXPECT_THAT(trace, HasSubstr("relay 1: event=handover cause=log_unavailable"));
}

TEST_F(JournalTest, PowerLossOfEveryVoterStartsFromTheNewestDiskCopy) {
  for (const int index : {0, 1, 2, 3}) journals.at(index).sync_error = "no space left on device";
  advance_time(1050ms);
  for (int index = 0; index < get_node_count(); ++index) reboot_node(index);
  EXPECT_LT(wait_until_serving(), 50ms);
  EXPECT_THAT(trace, HasSubstr("voter=witness-4 may_lack_changes=false"));
  EXPECT_TRUE(get_active_assignment().may_lack_commits);
  EXPECT_EQ(lost_value_count, 0U);
  EXPECT_LT(get_clock_error(), 2ms);
}

TEST_F(JournalTest, GroupTimeSurvivesATakeoverAfterABootWithAWallClockThatIsYearsBehind) {
  for (int index = 0; index < get_node_count(); ++index) kill_node(index);
  wall_clock_step = -std::chrono::years(50);
  for (int index = 0; index < get_node_count(); ++index) reboot_node(index);
  wait_until_serving();
  advance_time(1s);
  const int index = get_active_index();
  const GroupTime time = get_group_time(index);
  kill_node(index);
  wait_until([&] { return get_active_index() != index && is_serving(get_active_index()); });
  EXPECT_LT(abs(get_group_time(get_active_index()) - time), 500ms);
}

// Witness 4 may have synced an acknowledged entry together with the two voters whose copies are damaged.
TEST_F(JournalTest, UnlistedVoterIsAwaitedOnlyWithoutAQuorumOfIntactDiskCopies) {
  for (const int damaged_count : {1, 2}) {
    set_isolated(4, true);
    wait_until([&] { return !has_listed_journal(4); });
    for (const int index : {0, 1, 2, 3}) kill_node(index);
    for (int index = 0; index < damaged_count; ++index) journals.at(index).disk_copy.pop_back();
    for (const int index : {0, 1, 2, 3}) reboot_node(index);
    advance_time(2s);
    EXPECT_EQ(is_serving(get_active_index()), damaged_count == 1);
    set_isolated(4, false);
    wait_until([&] { return is_serving(get_active_index()) && has_listed_journal(4); });
    EXPECT_FALSE(get_active_assignment().may_lack_changes);
  }
}

TEST_F(JournalTest, JournalThatHasLostSyncedEntriesIsNotIntactAfterAFurtherPowerLoss) {
  for (int index = 0; index < get_node_count(); ++index) {
    kill_node(index);
    if (index < 3) journals.at(index).disk_copy.pop_back();
  }
  // Alone, each replaces its disk copy by an undamaged one.
  for (const int index : {0, 1, 2}) {
    reboot_node(index);
    advance_time(500ms);
    kill_node(index);
  }
  for (int index = 0; index < get_node_count(); ++index) reboot_node(index);
  wait_until_serving();
  EXPECT_TRUE(get_active_assignment().may_lack_changes);
}

TEST_F(JournalTest, IncreaseOfAddressCountLacksNoChange) {
  advance_time(500ms);
  for (int index = 0; index < get_node_count(); ++index) kill_node(index);
  edit_config = [](Config& config) { ++config.virtual_endpoints.address_count; };
  allows_witness_refusals = true;
  for (int index = 0; index < get_node_count(); ++index)
    index < size.relay_count ? start_node(index) : replace_disk(index);
  ASSERT_LT(wait_until_serving(), 5s);
  EXPECT_THAT(trace, HasSubstr("event=vote_discarded"));
  EXPECT_FALSE(get_active_assignment().may_lack_changes);
}

TEST_F(JournalTest, JointViewLastsUntilAQuorumOfTheNewVotersHasSynced) {
  for (const int index : {1, 2}) journals.at(index).sync_error = "Input/output error";
  for (const int index : {0, 1, 2}) {
    for (const int witness : {3, 4}) set_voter_configured(index, witness, false);
  }
  advance_time(500ms);
  EXPECT_TRUE(chosen_view.voters.is_joint());
  journals.at(1).sync_error.clear();
  advance_time(200ms);
  EXPECT_FALSE(chosen_view.voters.is_joint());
  EXPECT_EQ(chosen_view.voters.current.size(), 3U);
}

TEST_F(JournalTest, JointViewGetsTheSyncsOfUnlistedVotersThatAreBeingRemoved) {
  for (const int index : {1, 2}) journals.at(index).sync_error = "Input/output error";
  for (const int index : {0, 1, 2}) {
    for (const int witness : {3, 4}) set_voter_configured(index, witness, false);
  }
  advance_time(500ms);
  ASSERT_TRUE(chosen_view.voters.is_joint());
  // Their new journals are not listed, and the old ones are evicted.
  for (const int witness : {3, 4}) reboot_node(witness);
  advance_time(500ms);
  journals.at(1).sync_error.clear();
  advance_time(500ms);
  EXPECT_FALSE(chosen_view.voters.is_joint());
}

class SilentJournalTest : public JournalTest {
 protected:
  // Witness 4 has the only journal that remains.
  void SetUp() override {
    JournalTest::SetUp();
    set_isolated(4, true);
    for (const int index : {0, 1, 2, 3}) reboot_node(index);
    ASSERT_EQ(measure_outage(10s), 10s);
    ASSERT_TRUE(get_coordinator(get_active_index()).get_status().is_waiting_for_voters);
    ASSERT_THAT(trace, HasSubstr("event=waiting_for_journals missing=witness-4\n"));
  }
};

TEST_F(SilentJournalTest, IsAwaitedAndLosesNothing) {
  set_isolated(4, false);
  EXPECT_LT(wait_until_serving(), 30ms);
  EXPECT_FALSE(get_active_assignment().may_lack_changes);
  EXPECT_FALSE(get_coordinator(get_active_index()).get_status().is_waiting_for_voters);
}

TEST_F(SilentJournalTest, IsGivenUpOnTheOperatorsWord) {
  allows_loss = true;
  const int index = get_active_index();
  ASSERT_TRUE(get_coordinator(index).recover_group(get_local_time(index)));
  EXPECT_LT(wait_until_serving(), 10ms);
  EXPECT_THAT(trace, HasSubstr("recovery: success"));
  EXPECT_TRUE(get_active_assignment().may_lack_changes);
  EXPECT_EQ(chosen_view.voters, initial_view.voters);
  set_isolated(4, false);
  EXPECT_LT(wait_until([&] { return has_listed_journal(4); }), 50ms);
}

TEST_F(JournalTest, LostVotesOfAMajorityLoseNoEntryWhileOneJournalRemains) {
  for (const int index : {0, 1, 2, 3}) replace_disk(index);
  EXPECT_LT(wait_until_serving(), kMaxLeaseDuration + 50ms);
  EXPECT_THAT(trace, HasSubstr("voter=witness-4 may_lack_changes=true"));
  EXPECT_EQ(lost_value_count, 0U);
}

// The witnesses load their journals only after the founding has begun, and the relays have none.
TEST_F(JournalTest, GroupThatHasLostEveryVoteServesOnlyAboveTheEpochOfItsJournals) {
  for (int round = 0; round < 2; ++round) {
    const Epoch previous_epoch = chosen_view.epoch;
    for (const int index : {3, 4}) {
      disks.at(index).replace_vote({});
      start_node(index);
    }
    witness_load_delay = 50ms;
    for (const int index : {0, 1, 2}) replace_disk(index);
    ASSERT_LT(wait_until_settled(), 200ms);
    EXPECT_GT(to_underlying(chosen_view.epoch), to_underlying(previous_epoch) + 256);
    EXPECT_EQ(lost_value_count, 0U);
    advance_time(20ms);
  }
}

TEST_F(JournalTest, DeadWitnessDelaysCommitsNoLongerThanADeadStandby) {
  kill_node(2);
  const Duration standby_stall = measure_commit_stall();
  kill_node(3);
  EXPECT_LE(measure_commit_stall(), standby_stall + Timers{}.heartbeat_interval);
  EXPECT_LT(standby_stall, 26ms);
  EXPECT_THAT(trace, HasSubstr("event=eviction witness=3 cause=silent"));
}

TEST_F(JournalTest, UnhealthyActiveEvictsADeadWitnessAtOnce) {
  for (const int index : {0, 1, 2}) get_coordinator(index).set_health(Health::no_media);
  advance_time(20ms);
  kill_node(3);
  EXPECT_LT(measure_commit_stall(), 26ms);
}

TEST_F(JournalTest, WitnessOnASlowLinkIsListedOnlyWhileAQuorumNeedsIt) {
  links[0][3].delay = links[3][0].delay = 55ms;
  advance_time(3s);
  EXPECT_FALSE(has_listed_journal(3));
  EXPECT_EQ(chosen_view.sequence, initial_view.sequence + 1);
  kill_node(2);
  kill_node(4);
  advance_time(3s);
  EXPECT_TRUE(has_listed_journal(3));
  EXPECT_LT(measure_commit_stall(), 5ms);
}

TEST_F(JournalTest, GroupWhoseWitnessesGetNoLogDoesNotClaimToSurviveAFailure) {
  for (const int index : {3, 4}) set_stream_stalled(index, true);
  EXPECT_LT(measure_commit_stall(), 70ms);
  EXPECT_EQ(chosen_view.journals.size(), 3U);
  EXPECT_FALSE(get_coordinator(0).get_status().quorum.survives_active);
}

TEST_F(JournalTest, VoterWithAFullJournalIsEvictedAndReturns) {
  for (const int index : {2, 3}) journals.at(index).capacity = 0;
  EXPECT_LT(measure_commit_stall(), 10ms);
  EXPECT_THAT(trace, HasSubstr("event=eviction witness=3 cause=journal_failed"));
  EXPECT_EQ(chosen_view.standbys, std::vector{get_relay(1).member});
  EXPECT_EQ(get_coordinator(0).get_status().quorum.voters.at(3).stage, VoterStage::disk_failed);
  for (const int index : {2, 3}) journals.at(index).capacity = SIZE_MAX;
  EXPECT_LT(wait_until([&] { return is_settled() && has_listed_journal(3); }), 300ms);
}

TEST_F(JournalTest, ActiveWithAFullJournalMakesASwitchover) {
  journals[0].capacity = 0;
  EXPECT_LT(wait_until_takeover(), 15ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
  EXPECT_LT(measure_commit_stall(), 5ms);
  EXPECT_FALSE(has_listed_journal(0));
}

TEST_F(JournalTest, NewVotersJoinOnlyOnceAQuorumOfThemIsListed) {
  allows_unknown_senders = true;
  const auto configure_witnesses = [&](bool is_configured) {
    for (const int index : {3, 4}) set_voter_configured(0, index, is_configured);
  };
  configure_witnesses(false);
  for (const int index : {1, 2}) set_voter_configured(0, index, false);
  advance_time(100ms);
  ASSERT_EQ(count_voters(), 1U);
  EXPECT_EQ(get_active_assignment().sync_voters.value().current.size(), 1U);
  for (const int index : {1, 2}) kill_node(index);
  for (const int index : {3, 4}) set_stream_stalled(index, true);
  configure_witnesses(true);
  EXPECT_LT(measure_commit_stall(), 2ms);
  EXPECT_EQ(count_voters(), 1U);
  set_stream_stalled(3, false);
  EXPECT_LT(measure_commit_stall(), 2ms);
  EXPECT_EQ(count_voters(), 3U);
  EXPECT_EQ(get_active_assignment().sync_voters, chosen_view.voters);
}

class ThreeJournalsTest : public JournalTest {
 protected:
  ThreeJournalsTest() : JournalTest({2, 1}) {}
};

TEST_F(ThreeJournalsTest, DeadVoterStaysListedUntilAnotherHasCaughtUp) {
  set_stream_stalled(2, true);
  advance_time(1s);
  ASSERT_FALSE(has_listed_journal(2));
  kill_node(1);
  advance_time(1ms);
  EXPECT_EQ(measure_commit_stall(1100ms), 1100ms);
  EXPECT_THAT(trace, HasSubstr("event=commits_blocked"));
  EXPECT_TRUE(has_listed_journal(1));
  EXPECT_TRUE(chosen_view.standbys.empty());
  set_stream_stalled(2, false);
  EXPECT_LT(measure_commit_stall(), 30ms);
  EXPECT_FALSE(has_listed_journal(1));
}

TEST_F(ThreeJournalsTest, VoterThatAQuorumNeedsStaysListedAcrossARestart) {
  kill_node(2);
  advance_time(100ms);
  const std::map<VoterId, JournalId> listed = chosen_view.journals;
  start_node(1);
  EXPECT_LT(measure_commit_stall(), 40ms);
  EXPECT_EQ(chosen_view.journals, listed);
  EXPECT_TRUE(is_settled());
}

TEST_F(ThreeJournalsTest, EvictedStandbyFetchesWhatItHasMissedAndReplacesTheActive) {
  links[0][1].is_stream_stalled = true;
  advance_time(100ms);
  ASSERT_FALSE(has_listed_journal(1));
  const int reset_count = get_relay(1).machine.reset_count;
  kill_node(0);
  EXPECT_LT(wait_until_serving(), 20ms);
  EXPECT_EQ(get_relay(1).machine.reset_count, reset_count);
}

TEST(FeatureLevel, JournalsAreListedOnlyOnceItHasRisen) {
  SimulatedGroup group(1);
  group.edit_config = [](Config& config) { config.feature_level = FeatureLevel::release_0_2; };
  group.start_node(2);
  group.advance_time(500ms);
  ASSERT_TRUE(group.is_settled());
  EXPECT_THAT(group.chosen_view.journals, testing::IsEmpty());
  EXPECT_FALSE(group.get_relay(0).assignment.commits_to_journals);

  // No commit waits for a witness.
  group.links[0][3].is_stream_stalled = true;
  const std::size_t count = group.acknowledged.size();
  group.advance_time(20ms);
  EXPECT_GE(group.acknowledged.size(), count + 19);

  group.links[0][3].is_stream_stalled = false;
  group.edit_config = nullptr;
  group.start_node(2);
  group.advance_time(100ms);
  EXPECT_EQ(group.chosen_view.journals.size(), 5U);
  EXPECT_EQ(group.violation, "");
}

}  // namespace
}  // namespace pomona::failover
