// Takeovers, evictions and switchovers.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

TEST_F(GroupTest, TakeoverKeepsTheOtherStandbyAndTheGroupClock) {
  const GroupTime group_time = get_group_time(0);
  const int reset_count = get_relay(1).machine.reset_count + get_relay(2).machine.reset_count;
  kill_node(0);
  const Duration takeover_time = wait_until_takeover();
  EXPECT_LT(takeover_time, 16ms);
  EXPECT_EQ(chosen_view.sequence, initial_view.sequence + 1);
  const Relay& active = get_relay(get_active_index());
  EXPECT_TRUE(active.replica.has_standby());
  EXPECT_EQ(active.assignment.cause, EpochCause::active_silent);
  EXPECT_GE(get_local_time(active.index) - active.assignment.last_heartbeat_time, Timers{}.lease_duration);
  EXPECT_LT(abs(get_group_time(active.index) - group_time - takeover_time), 1ms);
  EXPECT_EQ(get_relay(1).machine.reset_count + get_relay(2).machine.reset_count, reset_count);
}

TEST_F(GroupTest, LastRelayTakesOverWithOneViewChange) {
  kill_node(0);
  kill_node(1);
  EXPECT_LT(wait_until_takeover(), 16ms);
  EXPECT_EQ(chosen_view.sequence, initial_view.sequence + 1);
  EXPECT_FALSE(get_relay(2).replica.has_standby());
}

TEST_F(GroupTest, StandbyIsEvictedBeforeTheLeaseEnds) {
  kill_node(1);
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(get_coordinator(0).get_status().counters.eviction_count, 1U);
}

TEST_F(GroupTest, PeerCanBeRemovedAndAddedAtRunTime) {
  EXPECT_FALSE(get_coordinator(0).set_voters(list_voters(1)));
  set_cut(2, 0, true);
  advance_time(1ms);
  for (const int index : {0, 1}) set_voter_configured(index, 2, false);
  allows_unknown_senders = true;
  advance_time(10ms);
  EXPECT_FALSE(get_coordinator(0).handle_datagram(to_bytes(links[2][0].last_datagram), {}, get_local_time(0)));
  EXPECT_EQ(chosen_view.standbys, std::vector{get_relay(1).member});
  EXPECT_EQ(count_voters(), 4U);
  for (const int index : {0, 1}) set_voter_configured(index, 2, true);
  set_cut(2, 0, false);
  EXPECT_LT(wait_until_settled(), 30ms);
}

TEST_F(GroupTest, ActiveThatRestartsFasterThanDetectionBecomesAStandby) {
  start_node(0);
  EXPECT_LT(wait_until_settled(), 50ms);
  EXPECT_NE(get_active_index(), 0);
  EXPECT_GT(acknowledged.size(), 500U);
}

TEST_F(GroupTest, DeposedActiveWithAnIntactTableRejoinsWithoutASnapshot) {
  is_appending = false;
  const int reset_count = get_relay(0).machine.reset_count;
  pause_relay(0, 3s);
  advance_time(3s);
  EXPECT_LT(wait_until_settled(), 20ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  EXPECT_EQ(get_relay(0).machine.reset_count, reset_count);
}

TEST_F(GroupTest, StallOfAllRelaysChangesNothing) {
  for (int index = 0; index < size.relay_count; ++index) {
    pause_relay(index, 200ms + index * 2ms);
  }
  advance_time(1s);
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_F(GroupTest, OneWayCutEvictsTheStandbyOnce) {
  for (const int source : {0, 1}) {
    const std::uint64_t sequence = chosen_view.sequence;
    set_cut(source, 1 - source, true);
    EXPECT_FALSE(is_service_interrupted());
    EXPECT_EQ(chosen_view.sequence, sequence + 1);
    set_cut(source, 1 - source, false);
    EXPECT_LT(wait_until_settled(), 100ms);
  }
}

TEST_F(GroupTest, LossDuplicationAndReorderingChangeNothing) {
  visit_control_links([](Link& link) {
    link.loss = 0.05;
    link.duplication = 0.2;
    link.jitter = 4ms;
  });
  media_links = links;
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_F(GroupTest, GroupSettlesWhenTheRoundTripExceedsTheLease) {
  visit_control_links([](Link& link) { link.delay = 25ms; });
  media_links = links;
  advance_time(1s);
  EXPECT_EQ(wait_until([&] { return !is_settled(); }), Duration::max());
}

TEST_F(GroupTest, StandbyOnASlowLinkIsListedOnlyWithoutAFasterOne) {
  links[0][1].delay = links[1][0].delay = 55ms;
  advance_time(3s);
  EXPECT_EQ(chosen_view.standbys, std::vector{get_relay(2).member});
  EXPECT_EQ(chosen_view.sequence, initial_view.sequence + 1);
  kill_node(2);
  advance_time(1s);
  EXPECT_EQ(chosen_view.standbys, std::vector{get_relay(1).member});
}

TEST_F(GroupTest, StandbyWhoseLogLagsIsEvicted) {
  links[0][1].is_stream_stalled = true;
  advance_time(1s);
  EXPECT_THAT(trace, HasSubstr("event=eviction relay=1 cause=log_lag"));
  EXPECT_EQ(chosen_view.sequence, initial_view.sequence + 1);
  EXPECT_GT(acknowledged.size(), 1490U);
}

TEST_F(GroupTest, LagTimeoutIsShortUnlessAllStandbysLag) {
  links[0][1].is_stream_stalled = links[0][2].is_stream_stalled = true;
  advance_time(200ms);
  EXPECT_EQ(chosen_view, initial_view);
  links[0][1].is_stream_stalled = links[0][2].is_stream_stalled = false;
  advance_time(200ms);
  links[0][1].is_stream_stalled = true;
  EXPECT_LT(wait_until([&] { return chosen_view.standbys == std::vector{get_relay(2).member}; }), 70ms);
}

TEST_F(GroupTest, ProgressOfAnOlderAssignmentListsNoStandby) {
  links[0][1].is_stream_stalled = true;
  advance_time(1s);
  get_relay(0).control_thread.paused_until = TimePoint::max();
  advance_time(1ms);
  for (int repetition = 0; repetition < 100; ++repetition) {
    get_coordinator(0).handle_progress(
        {.assignment_version = get_relay(0).assignment.version - 1,
         .followers = {{.member = get_relay(1).member, .is_streaming = true, .is_confirmed = true}}});
    advance_time(1ms);
  }
  EXPECT_FALSE(chosen_view.has_standby(get_relay(1).member));
}

TEST_F(GroupTest, FollowerStaysRequiredWhileItsListingHasAnUnknownOutcome) {
  make_active_sole_member();
  for (const int witness : {3, 4}) set_cut(witness, 0, true);
  start_node(1);
  const std::vector<FollowerProgress>& followers = get_relay(0).progress.followers;
  ASSERT_LT(wait_until([&] { return std::ranges::any_of(followers, &FollowerProgress::is_confirmed); }), 100ms);
  advance_time(2ms);
  set_isolated(0, true);
  ASSERT_TRUE(chosen_view.standbys.empty());
  EXPECT_LT(wait_until_takeover(), 40ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::active_silent);
  advance_time(500ms);
  EXPECT_EQ(get_relay(0).assignment.followers.at(0).stage, FollowerStage::required);
}

TEST_F(GroupTest, RejoinDelayDoublesWhileAStandbyFlaps) {
  for (const Duration backoff : {0ms, 50ms, 100ms, 200ms, 400ms}) {
    // Too long to count as noise. The back-off counts from the eviction, 24 ms into the pause.
    pause_relay(1, 60ms);
    advance_time(60ms);
    EXPECT_LT(abs(wait_until_settled() - std::max(backoff - 36ms, 0ns)), 15ms);
    advance_time(10ms);
  }
}

TEST_F(GroupTest, UnhealthyActiveHandsOverWithoutItsControlThread) {
  get_relay(0).control_thread.paused_until = TimePoint::max();
  get_coordinator(0).set_health(Health::stalled);
  get_coordinator(1).set_health(Health::no_media);
  EXPECT_LT(wait_until_takeover(), 60ms);
  EXPECT_EQ(get_active_index(), 2);
  EXPECT_EQ(chosen_view.cause, EpochCause::active_unhealthy);
}

TEST_F(GroupTest, UnhealthyActiveForwardsFramesToItsSuccessor) {
  get_coordinator(0).set_health(Health::no_media);
  wait_until_takeover();
  get_coordinator(0).set_health(Health::healthy);
  advance_time(2s);
  EXPECT_EQ(get_relay(0).assignment.switchover_phase, SwitchoverPhase::forwarding);
  EXPECT_EQ(get_relay(0).assignment.successor, chosen_view.active.relay);
}

TEST_F(GroupTest, LastRelayKeepsItsLeaseOnAFullDiskAndReportsIt) {
  disks[0].is_full = true;
  kill_node(1);
  kill_node(2);
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_THAT(get_coordinator(0).get_status().disk_error, HasSubstr("no space left"));
}

TEST_F(GroupTest, RepeatedHandoverIsDelayedUnlessTheActiveIsStalled) {
  const int first = to_underlying(initial_view.standbys.front().relay);
  get_coordinator(0).set_health(Health::no_media);
  ASSERT_LT(wait_until([&] { return is_serving(first); }), 60ms);
  get_coordinator(first).set_health(Health::no_media);
  advance_time(230ms);
  EXPECT_TRUE(is_serving(first));
  get_coordinator(first).set_health(Health::stalled);
  EXPECT_LT(wait_until([&] { return is_serving(3 - first); }), 10ms);
}

TEST_F(GroupTest, SuccessorWithAFailedLinkHandsOverWithinThePromisedGap) {
  const int first = to_underlying(initial_view.standbys.front().relay);
  get_coordinator(0).set_health(Health::no_media);
  ASSERT_LT(wait_until([&] { return is_serving(first); }), 60ms);
  get_coordinator(first).set_health(Health::no_media);
  EXPECT_LT(wait_until([&] { return is_serving(3 - first); }), 260ms);
}

TEST_F(GroupTest, UnhealthyActiveLosesAPartition) {
  get_coordinator(0).set_health(Health::no_media);
  set_isolated(0, true);
  EXPECT_LT(wait_until_takeover(), 16ms);
}

TEST_F(GroupTest, UnhealthyStandbyTakesOverOnlyIfNoOtherDoes) {
  get_coordinator(1).set_health(Health::no_media);
  kill_node(0);
  EXPECT_LT(wait_until_takeover(), 16ms);
  EXPECT_EQ(get_active_index(), 2);
  kill_node(2);
  EXPECT_LT(wait_until_takeover(), 190ms);
}

TEST_F(GroupTest, EquallyUnhealthyRelaysKeepTheirRoles) {
  for (int index = 0; index < size.relay_count; ++index) {
    get_coordinator(index).set_health(Health::no_media);
    advance_time(10ms);
  }
  EXPECT_FALSE(is_service_interrupted());
}

TEST_F(GroupTest, StandbyThatIsSecondToRecoverFromACommonLagStaysListed) {
  links[0][1].is_stream_stalled = links[0][2].is_stream_stalled = true;
  advance_time(100ms);
  links[0][1].is_stream_stalled = false;
  advance_time(15ms);
  links[0][2].is_stream_stalled = false;
  advance_time(100ms);
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_F(GroupTest, SwitchoverPreparesTheSuccessorFirstAndKeepsBothStandbys) {
  const auto get_phase = [&](int index) { return get_relay(index).assignment.switchover_phase; };
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{2}, get_local_time(0)));
  ASSERT_LT(wait_until([&] { return get_phase(0) == SwitchoverPhase::draining; }), 10ms);
  EXPECT_EQ(get_phase(2), SwitchoverPhase::receiving);
  EXPECT_LT(wait_until_takeover(), 3ms);
  EXPECT_EQ(get_phase(0), SwitchoverPhase::forwarding);
  EXPECT_EQ(get_relay(0).assignment.successor_mac, (MacAddress{2, 0, 0, 0, 0, 2}));
  advance_time(1100ms);
  EXPECT_EQ(get_phase(0), SwitchoverPhase::forwarding);
  EXPECT_TRUE(is_settled());
  // The first view only tests the voters' disks.
  EXPECT_EQ(chosen_view.sequence, initial_view.sequence + 2);
}

TEST_F(GroupTest, SwitchoverWaitsForTheMinimumIntervalUnlessTheActiveIsLeaving) {
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{1}, get_local_time(0)));
  ASSERT_LT(wait_until([&] { return is_serving(1); }), 13ms);
  ASSERT_TRUE(get_coordinator(1).start_switchover(RelayId{2}, get_local_time(1)));
  EXPECT_EQ(measure_outage(245ms), 0ms);
  EXPECT_TRUE(get_relay(1).replica.can_append());
  ASSERT_LT(wait_until([&] { return is_serving(2); }), 20ms);
  get_coordinator(2).leave_group();
  EXPECT_LT(wait_until([&] { return get_active_index() != 2; }), 13ms);
}

TEST_F(GroupTest, SwitchoverWaitsForASuccessorThatIsBrieflySilent) {
  set_isolated(2, true);
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{2}, get_local_time(0)));
  advance_time(60ms);
  EXPECT_TRUE(is_serving(0));
  set_isolated(2, false);
  EXPECT_LT(wait_until([&] { return is_serving(2); }), 200ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
}

TEST_F(GroupTest, SwitchoverIsCancelledIfTheSuccessorNeverBecomesReady) {
  get_relay(2).control_thread.paused_until = TimePoint::max();
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{2}, get_local_time(0)));
  EXPECT_EQ(wait_until([&] { return !is_serving(0) || !get_relay(0).replica.can_append(); }), Duration::max());
  EXPECT_FALSE(get_coordinator(0).get_status().is_switchover_in_progress);
}

TEST_F(GroupTest, CancelledSwitchoverForEnginesIsRepeatedOnlyAfterTenSeconds) {
  const auto wait_for_attempt = [&] {
    return wait_until([&] { return get_coordinator(0).get_status().is_switchover_in_progress; });
  };
  // Without new entries, the paused standby does not lag, and stays listed.
  is_appending = false;
  advance_time(10ms);
  get_relay(2).control_thread.paused_until = get_time() + 2s;
  get_coordinator(2).set_media_measurement({.reachable_engine_count = 1, .confirmed_engine_count = 1});
  ASSERT_LT(wait_for_attempt(), 600ms);
  advance_time(kSwitchoverTimeout + 10ms);
  ASSERT_EQ(wait_for_attempt(), Duration::max());
  EXPECT_TRUE(is_serving(0));
  EXPECT_THAT(wait_for_attempt(), testing::AllOf(testing::Gt(4s), testing::Lt(5s)));
  EXPECT_LT(wait_until([&] { return is_serving(2); }), 20ms);
}

TEST_F(GroupTest, SwitchoverThatBeginsToDrainJustBeforeItsTimeoutCompletes) {
  is_appending = false;
  advance_time(10ms);
  get_relay(2).control_thread.paused_until = get_time() + 485ms;
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{2}, get_local_time(0)));
  advance_time(480ms);
  is_appending = links[0][1].is_stream_stalled = links[0][2].is_stream_stalled = true;
  advance_time(15ms);
  ASSERT_EQ(get_relay(0).assignment.switchover_phase, SwitchoverPhase::draining);
  advance_time(20ms);
  links[0][1].is_stream_stalled = links[0][2].is_stream_stalled = false;
  EXPECT_LT(wait_until([&] { return is_serving(2); }), 20ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
}

TEST_F(GroupTest, OperatorCommandsSayWhyTheyAreRefused) {
  EXPECT_EQ(get_coordinator(1).start_switchover(std::nullopt, get_local_time(1)).error(), "relay 1 is not active");
  EXPECT_EQ(get_coordinator(0).start_switchover(RelayId{7}, get_local_time(0)).error(),
            "successor 7 is not a reachable standby");
  EXPECT_THAT(get_coordinator(1).recover_group(get_local_time(1)).error(), HasSubstr("has an active"));
}

TEST_F(GroupTest, RollingRestartAlwaysLeavesAStandby) {
  for (int index = 0; index < size.relay_count; ++index) {
    const Duration limit = index == get_active_index() ? 1020ms : 10ms;
    get_coordinator(index).leave_group();
    EXPECT_FALSE(get_coordinator(index).can_exit());
    EXPECT_LT(wait_until([&] { return get_coordinator(index).can_exit() || chosen_view.standbys.empty(); }), limit);
    kill_node(index);
    EXPECT_TRUE(is_settled());
    start_node(index);
    EXPECT_LT(wait_until_settled(), 50ms);
    advance_time(10ms);
  }
}

TEST_F(GroupTest, AlteredOrMisdirectedHeartbeatIsRefused) {
  const std::string datagram = links[0][1].last_datagram;
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    std::string altered = datagram;
    altered[index] ^= 1;
    EXPECT_FALSE(get_coordinator(1).handle_datagram(to_bytes(altered), {}, get_local_time(1)));
    EXPECT_FALSE(get_coordinator(1).handle_datagram(to_bytes(datagram).first(index), {}, get_local_time(1)));
  }
  EXPECT_EQ(get_coordinator(1).get_status().counters.invalid_heartbeat_count, 2 * datagram.size());
  EXPECT_THAT(get_coordinator(2).handle_datagram(to_bytes(datagram), {}, get_local_time(2)).error(),
              HasSubstr("from relay-0 to relay-1"));
}

}  // namespace
}  // namespace pomona::failover
