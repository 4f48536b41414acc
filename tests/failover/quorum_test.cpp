// Which failures of voters, networks and the store each size of group survives.
#include <gtest/gtest-spi.h>

#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::ElementsAre;
using testing::Pair;
using ThreeRelaysTest = SizedGroupTest<3, 0>;
using TwoRelaysTest = SizedGroupTest<2, 0>;
using TwoRelaysTwoWitnessesTest = SizedGroupTest<2, 2>;

class TwoVoterLossTest : public GroupTest, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(TwoVoterLossTest, CostsAtMostOneTakeoverWhileTheStoreIsDown) {
  const auto [first, second] = GetParam();
  store.is_reachable = {};
  advance_time(200ms);
  kill_node(first);
  kill_node(second);
  EXPECT_LE(measure_outage(), is_running(0) ? 0ms : 16ms);
  EXPECT_FALSE(needs_merge(chosen_view.cause) && chosen_view.epoch != initial_view.epoch);
}

TEST_P(TwoVoterLossTest, CostsAtMostOneTakeoverTogetherWithTheStoresLeader) {
  const auto [first, second] = GetParam();
  store.is_reachable = {};
  schedule_task(220ms, [&] { store.is_reachable = {true, true, true}; });
  kill_node(first);
  kill_node(second);
  EXPECT_LE(measure_outage(), is_running(0) ? 0ms : 16ms);
}

INSTANTIATE_TEST_SUITE_P(Voters, TwoVoterLossTest,
                         testing::Values(std::tuple(0, 1), std::tuple(0, 2), std::tuple(0, 3), std::tuple(1, 2),
                                         std::tuple(1, 3), std::tuple(3, 4)));

class AnySizeTest : public testing::WithParamInterface<GroupSize>, public GroupTest {
 protected:
  AnySizeTest() : GroupTest(GetParam()) {}
};

TEST_P(AnySizeTest, LeaseOutlastsAnOutageOfTheControlNetwork) {
  is_appending = false;
  advance_time(10ms);
  store.is_reachable = {};
  visit_control_links([](Link& link) { link.is_cut = true; });
  EXPECT_EQ(measure_outage(5 * kAbsenceTimeout), 0ms);
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_P(AnySizeTest, SwitchoverNeedsNoWriteToTheStore) {
  store.refuses_writes = true;
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{1}, get_local_time(0)));
  EXPECT_LT(measure_outage(), 2ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
  EXPECT_TRUE(is_settled());
}

TEST_P(AnySizeTest, StallWhileTheStoreIsDownOrFullDoesNotFreezeTheGroup) {
  store.refuses_writes = true;
  for (const int index : {0, 1, 0, 1}) {
    pause_relay(index, 300ms);
    EXPECT_LT(measure_outage(), 310ms);
    EXPECT_TRUE(is_settled());
    if (index == 1) store.is_reachable = {};
  }
}

TEST_P(AnySizeTest, TakeoverSucceedsOnASlowStoreThatLosesResults) {
  store.max_delay = 100ms;
  store.unknown_probability = 0.5;
  kill_node(0);
  EXPECT_LT(measure_outage(), 500ms);
}

TEST_P(AnySizeTest, LastRelaySurvivesSuccessiveFailuresAndThenTheStore) {
  for (int index = get_node_count() - 1; index >= 0; --index) {
    if (index != 1) kill_node(index);
    EXPECT_LT(measure_outage(1200ms), 30ms) << "node " << index;
  }
  EXPECT_EQ(chosen_view.cause, EpochCause::active_silent);
  store.is_reachable = {};
  EXPECT_EQ(measure_outage(), 0ms);
}

TEST_P(AnySizeTest, StandbysThatShutDownTakeTheirVotesOutOfTheSetFirst) {
  for (int index = 1; index < size.relay_count; ++index) {
    get_coordinator(index).leave_group();
    ASSERT_LT(wait_until([&] { return get_coordinator(index).can_exit(); }), 20ms);
    kill_node(index);
  }
  EXPECT_EQ(measure_outage(), 0ms);
}

TEST_P(AnySizeTest, LastHolderOfTheTableKeepsItsLeaseIfAllRelaysLeaveAtOnce) {
  for (int index = 0; index < size.relay_count; ++index) get_coordinator(index).leave_group(ExitCondition::unlisted);
  for (int index = 1; index < size.relay_count; ++index) {
    ASSERT_LT(wait_until([&] { return get_coordinator(index).can_exit(); }), 20ms);
    kill_node(index);
  }
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
  EXPECT_FALSE(get_coordinator(0).can_exit());
  EXPECT_EQ(count_stored_voters(), 1 + size.witness_count);

  start_node(1);
  EXPECT_LT(wait_until([&] { return get_coordinator(0).can_exit(); }), 1100ms);
  EXPECT_TRUE(is_serving(1));
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
}

TEST_P(AnySizeTest, UnlistedRelayReplacesAnActiveThatDiesSoonAfterItsStandbys) {
  for (int index = 1; index < size.relay_count; ++index) kill_node(index);
  advance_time(450ms);
  kill_node(0);
  reboot_node(1);
  for (int index = 2; index < size.relay_count; ++index) start_node(index);
  EXPECT_LT(measure_outage(), 400ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::recovery);
}

TEST_P(AnySizeTest, RestartOfAllRelaysNeedsNoWriteToTheStore) {
  store.refuses_writes = true;
  for (int index = 0; index < size.relay_count; ++index) start_node(index);
  EXPECT_LT(wait_until_settled(), 50ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  EXPECT_EQ(chosen_view.cause, EpochCause::recovery);
}

TEST_P(AnySizeTest, ColdStartWaitsOneMaximumLeaseAndSkipsTheReservedEpochs) {
  const Epoch epoch_limit = get_stored_record().epoch_limit;
  for (int index = 0; index < get_node_count(); ++index) reboot_node(index);
  EXPECT_LT(abs(wait_until_settled() - kMaxLeaseDuration - 15ms), 15ms);
  EXPECT_GT(chosen_view.epoch, epoch_limit);
}

INSTANTIATE_TEST_SUITE_P(Sizes, AnySizeTest,
                         testing::Values(GroupSize{3, 2}, GroupSize{3, 0}, GroupSize{2, 2}, GroupSize{2, 0}));

class ThreeVoterLossTest : public GroupTest, public testing::WithParamInterface<std::array<int, 3>> {};

TEST_P(ThreeVoterLossTest, CostsOneChallengeWhileTheStoreIsUp) {
  for (const int index : GetParam()) kill_node(index);
  EXPECT_LT(measure_outage(), kMaxLeaseDuration + 40ms);
}

INSTANTIATE_TEST_SUITE_P(Voters, ThreeVoterLossTest,
                         testing::Values(std::array{0, 1, 3}, std::array{0, 3, 4}, std::array{1, 2, 3},
                                         std::array{1, 3, 4}));

// Each host has a member of the store, so the third one takes its quorum.
TEST_F(GroupTest, ThirdHostCanFailTogetherWithTheStore) {
  for (const int index : {1, 2}) {
    kill_node(index);
    EXPECT_EQ(measure_outage(), 0ms);
  }
  store.is_reachable = {};
  kill_node(4);
  EXPECT_EQ(measure_outage(), 0ms);
}

TEST_F(GroupTest, LossOfTheActiveWithTheWholeStoreCostsOneTakeover) {
  store.is_reachable = {};
  kill_node(0);
  EXPECT_LE(measure_outage(), 16ms);
}

TEST_F(GroupTest, MajorityWithoutTheStoreStopsBeforeTwoVotersWithItTakeOver) {
  for (const int majority_node : {0, 1, 3}) {
    for (const int minority_node : {2, 4}) {
      set_cut(majority_node, minority_node, true);
      set_cut(minority_node, majority_node, true);
    }
  }
  store.is_reachable = {false, false, true};
  EXPECT_LT(measure_outage(), 50ms);
  EXPECT_EQ(get_active_index(), 2);
}

// The parameter is the relay that has both witnesses on its side, but not the store.
class LosingMajorityTest : public GroupTest, public testing::WithParamInterface<int> {};

TEST_P(LosingMajorityTest, ForwardsButCommitsNothing) {
  const int relay = GetParam();
  for (const int majority_node : {relay, 3, 4}) {
    for (const int minority_node : {(relay + 1) % 3, (relay + 2) % 3}) {
      set_cut(majority_node, minority_node, true);
      set_cut(minority_node, majority_node, true);
    }
  }
  store.is_reachable.at(relay) = false;
  advance_time(5ms);
  const std::size_t value_count = get_relay(0).machine.values.size();
  advance_time(150ms);
  EXPECT_TRUE(is_serving(relay));
  EXPECT_GT(get_relay(relay).machine.values.size(), value_count);
  EXPECT_LE(acknowledged.size(), value_count);
  advance_time(kMaxLeaseDuration);
  EXPECT_NE(get_active_index(), relay);
  EXPECT_TRUE(is_serving(get_active_index()));
}

INSTANTIATE_TEST_SUITE_P(Relays, LosingMajorityTest, testing::Values(0, 1));

class RebootTest : public AnySizeTest {};

TEST_P(RebootTest, EveryVoterCanRebootTwiceWhileTheStoreIsDown) {
  store.is_reachable = {};
  if (size.witness_count == 0) advance_time(200ms);
  for (int count = 0; count < 2 * get_node_count(); ++count) {
    const int index = count % get_node_count();
    const Duration limit = index == get_active_index() ? 20ms : 0ms;
    reboot_node(index);
    EXPECT_LE(measure_outage(kMaxLeaseDuration + 50ms), limit) << "reboot " << count;
  }
  store.is_reachable = {true, true, true};
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_EQ(get_stored_record().sets.back().voters.front().incarnation, get_relay(0).member.incarnation);
}

INSTANTIATE_TEST_SUITE_P(Sizes, RebootTest, testing::Values(GroupSize{3, 2}, GroupSize{3, 0}, GroupSize{2, 2}));

TEST_F(GroupTest, ActiveCrashDuringAnOutageOfTheControlNetworkCostsOneLease) {
  store.is_reachable = {};
  visit_control_links([](Link& link) { link.loss = 1; });
  advance_time(150ms);
  kill_node(0);
  EXPECT_LT(wait_until_takeover(), 16ms);
}

TEST_F(GroupTest, RebootedVotersWithoutAMajorityCountOnlyOnceASetNamesThem) {
  store.is_reachable = {};
  for (const int index : {3, 4}) reboot_node(index);
  kill_node(0);
  EXPECT_EQ(measure_outage(500ms), 500ms);
  EXPECT_EQ(get_coordinator(1).get_status().quorum.voters.at(3).stage, VoterStage::joining);
  store.is_reachable = {true, true, true};
  EXPECT_LT(wait_until_settled(), 100ms);
}

TEST_F(GroupTest, VotersCanRebootInTurnWithoutInterruptingTheLease) {
  for (int index = 1; index < get_node_count(); ++index) {
    reboot_node(index);
    EXPECT_EQ(measure_outage(30ms), 0ms);
  }
  EXPECT_EQ(get_coordinator(0).get_status().quorum.tolerated_voter_failure_count, 2U);
}

TEST_F(GroupTest, WitnessVotesOnlyWhileEveryRelayHasItsAddress) {
  set_cut(4, 2, true);
  advance_time(1ms);
  std::vector<VoterAddress> voters = list_voters(2);
  voters.pop_back();
  ASSERT_TRUE(get_coordinator(2).set_voters(voters));
  EXPECT_EQ(measure_outage(50ms), 0ms);
  EXPECT_EQ(count_stored_voters(), 4U);
  ASSERT_TRUE(get_coordinator(2).set_voters(list_voters(2)));
  EXPECT_EQ(measure_outage(50ms), 0ms);
  EXPECT_EQ(count_stored_voters(), 5U);
}

TEST_F(GroupTest, SwitchoversStopAtTheLastReservedEpochAndResumeWithTheStore) {
  store.is_reachable = {};
  const auto start_switchover = [&] {
    return get_coordinator(get_active_index()).start_switchover(std::nullopt, get_local_time(get_active_index()));
  };
  while (start_switchover()) advance_time(Config{}.min_switchover_interval + 15ms);
  EXPECT_EQ(chosen_view.epoch, get_stored_record().epoch_limit);
  store.is_reachable = {true, true, true};
  EXPECT_EQ(measure_outage(100ms), 0ms);
  EXPECT_TRUE(start_switchover());
}

// The two silent voters could be challenging the others; see journal/bugs/two-hosts-stop-etcd.md.
TEST_F(GroupTest, KnownIssueLeaseWaitsForAStoreThatFailsTogetherWithTwoRelays) {
  store.is_reachable = {};
  kill_node(1);
  kill_node(2);
  const Duration outage = measure_outage();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(outage, 500ms), "outage");
}

TEST_F(GroupTest, StatusSaysWhichFailuresTheGroupSurvives) {
  const auto list_failures = [&] { return get_coordinator(1).get_status().quorum.list_survived_failures(); };
  EXPECT_THAT(list_failures(), testing::Each(Pair(testing::_, true)));
  for (auto& outgoing_links : media_links) outgoing_links.fill({.is_cut = true});
  kill_node(3);
  kill_node(4);
  store.is_reachable = {};
  advance_time(500ms);
  EXPECT_THAT(list_failures(), testing::Each(Pair(testing::_, false)));
  store.is_reachable = {true, true, true};
  advance_time(600ms);
  EXPECT_THAT(list_failures(), ElementsAre(Pair("active", true), Pair("active_and_etcd", false), Pair("any_host", true),
                                           Pair("control_network", false)));
}

TEST_F(GroupTest, SurvivingAFailureNeedsARelayThatCanForward) {
  get_coordinator(1).set_health(Health::no_media);
  advance_time(100ms);
  EXPECT_TRUE(get_coordinator(0).get_status().quorum.survives_active);
  get_coordinator(2).set_health(Health::no_media);
  advance_time(100ms);
  for (const int index : {0, 1}) {
    EXPECT_THAT(
        get_coordinator(index).get_status().quorum.list_survived_failures(),
        ElementsAre(Pair("active", false), Pair("active_and_etcd", false), Pair("any_host", false), testing::_));
  }
}

TEST_F(GroupTest, SurvivingAFailureNeedsARelayThatReachesAsManyEnginesAsTheActive) {
  for (const int index : {0, 1}) get_coordinator(index).set_reachable_engine_count(3);
  get_coordinator(2).set_reachable_engine_count(1);
  advance_time(100ms);
  EXPECT_THAT(get_coordinator(0).get_status().quorum.list_survived_failures(), testing::Each(Pair(testing::_, true)));
  get_coordinator(1).set_reachable_engine_count(1);
  advance_time(100ms);
  for (const int index : {0, 1}) {
    EXPECT_THAT(get_coordinator(index).get_status().quorum.list_survived_failures(),
                ElementsAre(Pair("active", false), Pair("active_and_etcd", false), Pair("any_host", false),
                            Pair("control_network", true)));
  }
}

TEST(QuorumStatus, LossOfAFurtherHostMayStopAStoreThatRunsBesideTheVoters) {
  struct Case {
    GroupSize size;
    std::vector<int> dead_nodes;
    bool expected_survival;
  };
  for (const auto& [size, dead_nodes, expected_survival] : std::vector<Case>{{{3, 0}, {}, true},
                                                                             {{3, 0}, {2}, false},
                                                                             {{3, 2}, {2}, true},
                                                                             {{3, 2}, {2, 4}, true},
                                                                             {{3, 2}, {3, 4}, false}}) {
    SimulatedGroup group(1, size);
    group.edit_config = [](Config& config) { config.store_addresses = {config.control_address}; };
    group.start_node(1);
    group.advance_time(1s);
    for (const int index : dead_nodes) group.kill_node(index);
    group.advance_time(1500ms);
    SCOPED_TRACE(fmt::format("witness_count={} dead_node_count={}", size.witness_count, dead_nodes.size()));
    EXPECT_EQ(group.get_relay(1).coordinator.get_status().quorum.survives_any_host, expected_survival);
    EXPECT_TRUE(group.get_relay(0).coordinator.get_status().quorum.survives_any_host) << "a store on other hosts";
  }
}

TEST_F(ThreeRelaysTest, LossOfAHostWithTheStoresLeaderCostsNoMoreThanThatOfItsRelay) {
  for (const int index : {2, 0}) {
    store.is_reachable = {};
    schedule_task(220ms, [&] { store.is_reachable = {true, true, true}; });
    kill_node(index);
    EXPECT_LE(measure_outage(), index == 0 ? 16ms : 0ms);
    reboot_node(index);
    advance_time(500ms);
  }
}

TEST_F(ThreeRelaysTest, SuccessorWithoutTheStoreKeepsItsLeaseThroughTheReadsOfAPeer) {
  store.is_reachable[1] = false;
  advance_time(500ms);
  kill_node(0);
  EXPECT_LT(measure_outage(), 16ms);
}

TEST_F(ThreeRelaysTest, ActiveWithoutTheStoreSurvivesTheLossOfAStandby) {
  store.is_reachable[0] = false;
  advance_time(500ms);
  kill_node(2);
  EXPECT_EQ(measure_outage(), 0ms);
}

// The silent relay may be the one that reaches the store; see journal/bugs/audio-waits-for-etcd.md.
TEST_F(ThreeRelaysTest, KnownIssueLeaseWaitsForAStoreThatFailsTogetherWithARelay) {
  store.is_reachable = {};
  kill_node(0);
  const Duration outage = measure_outage();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(outage, 500ms), "outage");
}

// The active alone is a minority, so it regains its lease only through a challenge.
TEST_F(ThreeRelaysTest, KnownIssueLossOfBothStandbysInterruptsTheActive) {
  kill_node(1);
  kill_node(2);
  const Duration outage = measure_outage();
  EXPECT_LT(outage, 500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(outage, 100ms), "outage");
}

TEST(LongLease, StandbyThatStallsForLessThanTheLeaseStaysListed) {
  SimulatedGroup group(1, {3, 0}, {.lease_duration = 300ms});
  group.advance_time(1s);
  ASSERT_TRUE(group.is_settled());
  group.pause_relay((group.get_active_index() + 1) % 3, 120ms);
  group.advance_time(500ms);
  EXPECT_THAT(group.trace, testing::Not(testing::HasSubstr("event=eviction")));
}

TEST_F(ThreeRelaysTest, TakeoverNeedsNoStoreOnceItsOutageHasBeenNoticed) {
  store.is_reachable = {};
  advance_time(200ms);
  kill_node(0);
  EXPECT_LT(measure_outage(), 16ms);
}

TEST_F(ThreeRelaysTest, LastRelayTakesOverThroughTheStoreAlsoAfterAnEarlierOutageOfIt) {
  store.is_reachable = {};
  advance_time(500ms);
  store.is_reachable = {true, true, true};
  advance_time(200ms);
  kill_node(0);
  kill_node(1);
  EXPECT_LT(measure_outage(), kMaxLeaseDuration + 40ms);
}

TEST_F(ThreeRelaysTest, LastRelayTakesOverOnceAStoreThatFailedWithTheOthersReturns) {
  store.is_reachable = {};
  kill_node(0);
  kill_node(1);
  advance_time(2s);
  store.is_reachable = {true, true, true};
  EXPECT_LT(measure_outage(), kMaxLeaseDuration + 140ms);
}

TEST_F(ThreeRelaysTest, IsolatedRelayThatReachesTheStoreDisturbsNobody) {
  set_isolated(2, true);
  store.is_reachable[2] = true;
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
}

TEST_F(ThreeRelaysTest, MajorityWithoutTheStoreStopsBeforeAChallengerTakesOver) {
  set_isolated(2, true);
  store.is_reachable = {false, false, true};
  EXPECT_LT(measure_outage(), 50ms);
  EXPECT_EQ(get_active_index(), 2);
}

TEST_F(TwoRelaysTest, EitherRelayContinuesWithOneWriteToTheStore) {
  for (const int index : {1, 0}) {
    kill_node(index);
    EXPECT_LT(measure_outage(), index == 0 ? 19ms : 8ms);
    reboot_node(index);
    EXPECT_EQ(measure_outage(), 0ms);
  }
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  EXPECT_EQ(chosen_view.cause, EpochCause::active_silent);
}

TEST_F(TwoRelaysTest, RebootedChallengerDoesNotVouchForTheSetThatItHasReplaced) {
  set_isolated(1, true);
  advance_time(100ms);
  kill_node(0);
  set_isolated(1, false);
  ASSERT_LT(wait_until_takeover(), 500ms);
  store.is_reachable = {};
  reboot_node(1);
  start_node(0);
  EXPECT_EQ(measure_outage(), 2s);
}

TEST_F(TwoRelaysTest, GroupStartsAfterAnyNumberOfInterruptedColdStarts) {
  for (std::size_t count = 0; count < 2 * kMaxSetCount; ++count) {
    for (const int index : {0, 1}) reboot_node(index);
    const std::uint64_t generation = get_stored_record().id.generation;
    ASSERT_LT(wait_until([&] { return get_stored_record().sets.back().generation > generation; }), 500ms);
  }
  EXPECT_EQ(get_stored_record().sets.size(), kMaxSetCount);
  EXPECT_LT(wait_until_settled(), 20ms);
}

TEST_F(TwoRelaysTest, RelayTakesOverIfTheActiveDiesWhileRestoringItsVote) {
  kill_node(1);
  advance_time(100ms);
  store.is_reachable[1] = false;
  start_node(1);
  ASSERT_LT(wait_until([&] { return count_stored_voters() == 2; }), 10ms);
  kill_node(0);
  store.is_reachable[1] = true;
  EXPECT_LT(measure_outage(), 450ms);
}

TEST_F(TwoRelaysTest, PartitionLeavesOneActive) {
  set_isolated(1, true);
  store.is_reachable[1] = true;
  EXPECT_LT(measure_outage(3s), 19ms);
  EXPECT_LE(chosen_view.epoch, Epoch{2});
}

TEST_F(TwoRelaysTwoWitnessesTest, HalfOfTheVotersContinueWithOneWriteToTheStore) {
  kill_node(0);
  kill_node(2);
  EXPECT_LT(measure_outage(), 19ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::active_silent);
}

}  // namespace
}  // namespace pomona::failover
