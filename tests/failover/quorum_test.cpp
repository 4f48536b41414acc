// Which failures of voters and networks each size of group survives.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::ElementsAre;
using testing::Pair;
using ThreeRelaysTest = SizedGroupTest<3, 0>;
using TwoRelaysTest = SizedGroupTest<2, 0>;
using OneRelayTest = SizedGroupTest<1, 0>;

class TwoVoterLossTest : public GroupTest, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(TwoVoterLossTest, CostsAtMostOneTakeover) {
  const auto [first, second] = GetParam();
  kill_node(first);
  kill_node(second);
  EXPECT_LE(measure_outage(), is_running(0) ? 0ms : 16ms);
  EXPECT_FALSE(is_recovery(chosen_view.cause) && chosen_view.epoch != initial_view.epoch);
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
  visit_control_links([](Link& link) { link.is_cut = true; });
  EXPECT_EQ(measure_outage(5 * kAbsenceTimeout), 0ms);
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_P(AnySizeTest, StallDoesNotFreezeTheGroup) {
  for (const int index : {0, 1, 0, 1}) {
    pause_relay(index, 300ms);
    EXPECT_LT(measure_outage(), 310ms);
    EXPECT_TRUE(is_settled());
  }
}

TEST_P(AnySizeTest, LastHolderOfTheTableStaysIfAllRelaysLeaveAtOnce) {
  for (int index = 0; index < size.relay_count; ++index) get_coordinator(index).leave_group(ExitCondition::unlisted);
  for (int index = 1; index < size.relay_count; ++index) {
    ASSERT_LT(wait_until([&] { return get_coordinator(index).can_exit(); }), 20ms);
    kill_node(index);
  }
  EXPECT_EQ(measure_outage() == 0ms, size.witness_count > 0) << "the lease needs a majority";
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
  EXPECT_FALSE(get_coordinator(0).can_exit());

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

TEST_P(AnySizeTest, RestartOfAllRelaysCostsOneEpoch) {
  for (int index = 0; index < size.relay_count; ++index) start_node(index);
  EXPECT_LT(wait_until_settled(), 50ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  EXPECT_EQ(chosen_view.cause, EpochCause::recovery);
}

TEST_P(AnySizeTest, PowerLossOfAllVotersCostsOneEpoch) {
  for (int index = 0; index < get_node_count(); ++index) reboot_node(index);
  EXPECT_LT(wait_until_settled(), 50ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  EXPECT_EQ(chosen_view.voters, initial_view.voters);
}

TEST_P(AnySizeTest, EveryVoterCanRebootOrLoseItsDiskTwice) {
  for (int count = 0; count < 4 * get_node_count(); ++count) {
    const int index = count % get_node_count();
    const Duration limit = index == get_active_index() ? 20ms : 0ms;
    count < 2 * get_node_count() ? reboot_node(index) : replace_disk(index);
    EXPECT_LE(measure_outage(kMaxLeaseDuration + 50ms), limit) << "restart " << count;
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, AnySizeTest,
                         testing::Values(GroupSize{3, 2}, GroupSize{3, 0}, GroupSize{2, 2}, GroupSize{2, 1}));

class ThreeVoterLossTest : public GroupTest, public testing::WithParamInterface<std::array<int, 3>> {};

// The three could as well be running behind a partition, where they are the majority.
TEST_P(ThreeVoterLossTest, StopsTheGroupUntilOneReturns) {
  for (const int index : GetParam()) kill_node(index);
  EXPECT_GT(measure_outage(), 2s - 15ms);
  reboot_node(GetParam().back());
  EXPECT_LT(measure_outage(), 60ms);
}

INSTANTIATE_TEST_SUITE_P(Voters, ThreeVoterLossTest,
                         testing::Values(std::array{0, 1, 3}, std::array{0, 3, 4}, std::array{1, 2, 3},
                                         std::array{1, 3, 4}));

// The parameter is the relay that has both witnesses on its side.
class PartitionTest : public GroupTest, public testing::WithParamInterface<int> {};

TEST_P(PartitionTest, SideWithTheMajorityForwardsAndCommits) {
  const int relay = GetParam();
  for (const int majority_node : {relay, 3, 4}) {
    for (const int minority_node : {(relay + 1) % 3, (relay + 2) % 3}) {
      set_cut(majority_node, minority_node, true);
      set_cut(minority_node, majority_node, true);
    }
  }
  const std::size_t acknowledged_count = acknowledged.size();
  EXPECT_LE(measure_outage(), 16ms);
  EXPECT_EQ(get_active_index(), relay);
  EXPECT_GT(acknowledged.size(), acknowledged_count + 1900);
}

INSTANTIATE_TEST_SUITE_P(Relays, PartitionTest, testing::Values(0, 1));

TEST_F(GroupTest, ActiveCrashDuringAnOutageOfTheControlNetworkCostsOneLease) {
  visit_control_links([](Link& link) { link.loss = 1; });
  advance_time(150ms);
  kill_node(0);
  EXPECT_LT(wait_until_takeover(), 16ms);
}

TEST_F(GroupTest, StatusSaysWhichFailuresTheGroupSurvives) {
  const auto list_failures = [&] { return get_coordinator(1).get_status().quorum.list_survived_failures(); };
  EXPECT_THAT(list_failures(), testing::Each(Pair(testing::_, true)));
  for (auto& outgoing_links : media_links) outgoing_links.fill({.is_cut = true});
  kill_node(3);
  advance_time(500ms);
  EXPECT_THAT(list_failures(),
              ElementsAre(Pair("active", true), Pair("any_host", true), Pair("control_network", false)));
  kill_node(4);
  advance_time(500ms);
  EXPECT_THAT(list_failures(), testing::Each(Pair(testing::_, false)));
}

TEST_F(GroupTest, SurvivingAFailureNeedsARelayThatCanForward) {
  get_coordinator(1).set_health(Health::no_media);
  advance_time(100ms);
  EXPECT_TRUE(get_coordinator(0).get_status().quorum.survives_active);
  get_coordinator(2).set_health(Health::no_media);
  advance_time(100ms);
  for (const int index : {0, 1}) {
    EXPECT_THAT(get_coordinator(index).get_status().quorum.list_survived_failures(),
                ElementsAre(Pair("active", false), Pair("any_host", false), testing::_));
  }
}

TEST_F(GroupTest, SurvivingAFailureNeedsARelayThatReachesAsManyEnginesAsTheActive) {
  for (const int index : {0, 1}) get_coordinator(index).set_media_measurement({.reachable_engine_count = 3});
  get_coordinator(2).set_media_measurement({.reachable_engine_count = 1});
  advance_time(100ms);
  EXPECT_THAT(get_coordinator(0).get_status().quorum.list_survived_failures(), testing::Each(Pair(testing::_, true)));
  get_coordinator(1).set_media_measurement({.reachable_engine_count = 1});
  advance_time(100ms);
  for (const int index : {0, 1}) {
    EXPECT_THAT(get_coordinator(index).get_status().quorum.list_survived_failures(),
                ElementsAre(Pair("active", false), Pair("any_host", false), Pair("control_network", true)));
  }
}

TEST_F(ThreeRelaysTest, LossOfAnyRelayCostsAtMostOneTakeover) {
  for (const int index : {2, 0}) {
    kill_node(index);
    EXPECT_LE(measure_outage(), index == 0 ? 16ms : 0ms);
    reboot_node(index);
    advance_time(500ms);
  }
}

// To the active, this is a partition behind which the standbys have taken over.
TEST_F(ThreeRelaysTest, LossOfBothStandbysStopsTheActiveUntilOneReturns) {
  kill_node(1);
  kill_node(2);
  EXPECT_GT(measure_outage(), 2s - 15ms);
  start_node(2);
  EXPECT_LT(measure_outage(), 50ms);
  EXPECT_EQ(get_active_index(), 0);
  EXPECT_EQ(chosen_view.cause, EpochCause::active_without_lease);
}

TEST(LongLease, StandbyThatStallsForLessThanTheLeaseStaysListed) {
  SimulatedGroup group(1, {3, 0}, {.lease_duration = 300ms});
  group.advance_time(1s);
  ASSERT_TRUE(group.is_settled());
  group.pause_relay((group.get_active_index() + 1) % 3, 120ms);
  group.advance_time(500ms);
  EXPECT_THAT(group.trace, testing::Not(testing::HasSubstr("event=eviction")));
}

TEST_F(ThreeRelaysTest, IsolatedRelayDisturbsNobody) {
  set_isolated(2, true);
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
}

TEST_F(TwoRelaysTest, GroupStartsAfterAnyNumberOfInterruptedFoundings) {
  for (Duration delay{}; delay < 2ms; delay += 100us) {
    replace_disk(delay / 100us % 2);
    advance_time(kMaxLeaseDuration + delay);
  }
  EXPECT_LT(wait_until_settled(), 400ms);
}

TEST_F(TwoRelaysTest, PartitionLeavesNoActiveUntilItEnds) {
  set_isolated(1, true);
  EXPECT_GT(measure_outage(3s), 3s - 15ms);
  set_isolated(1, false);
  EXPECT_LT(wait_until_settled(), 100ms);
  EXPECT_FALSE(is_recovery(chosen_view.cause));
}

TEST_F(OneRelayTest, KeepsItsLeaseAndContinuesItsEpochsAfterAPowerLoss) {
  EXPECT_EQ(measure_outage(), 0ms);
  reboot_node(0);
  EXPECT_LT(wait_until_settled(), 35ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
}

}  // namespace
}  // namespace pomona::failover
