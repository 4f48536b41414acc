// Takeovers, evictions and switchovers.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

TEST_F(GroupTest, TakeoverKeepsTheOtherStandbyAndTheGroupClock) {
  const GroupTime group_time = get_group_time(0);
  kill_relay(0);
  const Duration takeover_time = wait_until_takeover();
  EXPECT_LT(takeover_time, 33ms);
  EXPECT_EQ(get_stored_view().sequence, initial_view.sequence + 1);
  const Relay& active = get_relay(get_active_index());
  EXPECT_TRUE(active.replica.has_standby());
  EXPECT_EQ(active.assignment.cause, EpochCause::active_silent);
  EXPECT_GE(get_local_time(active.index) - active.assignment.previous_active_heard_at, 30ms);
  EXPECT_LT(abs(get_group_time(active.index) - group_time - takeover_time), 1ms);
  EXPECT_EQ(get_relay(1).machine.reset_count + get_relay(2).machine.reset_count, 0);
}

TEST(ShortTimers, TakeoverNeedsOnlyTheLeaseAndOneStoreRequest) {
  SimulatedGroup group(1, make_timers(1ms, 12ms));
  group.advance_time(200ms);
  group.kill_relay(0);
  EXPECT_LT(group.wait_until([&] { return group.is_settled(); }), 15ms);
  EXPECT_EQ(group.violation, "");
}

TEST_F(GroupTest, LastRelayTakesOverWithOneViewChange) {
  kill_relay(0);
  kill_relay(1);
  EXPECT_LT(wait_until_takeover(), 33ms);
  EXPECT_EQ(get_stored_view().sequence, initial_view.sequence + 1);
  EXPECT_FALSE(get_relay(2).replica.has_standby());
}

TEST_F(GroupTest, StandbyIsEvictedBeforeTheLeaseEnds) {
  kill_relay(1);
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(get_coordinator(0).get_status().counters.eviction_count, 1U);
}

TEST_F(GroupTest, PeerCanBeRemovedAndAddedAtRunTime) {
  EXPECT_FALSE(get_coordinator(0).set_peers({RelayId{0}}));
  ASSERT_TRUE(get_coordinator(0).set_peers({RelayId{1}}));
  EXPECT_FALSE(get_coordinator(0).handle_datagram(to_bytes(links[2][0].last_datagram), get_local_time(0)));
  links[2][0].is_cut = true;
  advance_time(10ms);
  EXPECT_EQ(get_stored_view().standbys, std::vector{get_relay(1).member});
  ASSERT_TRUE(get_coordinator(0).set_peers({RelayId{1}, RelayId{2}}));
  links[2][0].is_cut = false;
  EXPECT_LT(wait_until_settled(), 30ms);
}

TEST_F(GroupTest, ActiveThatRestartsFasterThanDetectionBecomesAStandby) {
  start_relay(0);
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
  EXPECT_EQ(get_stored_view().epoch, Epoch{2});
  EXPECT_EQ(get_relay(0).machine.reset_count, reset_count);
}

TEST_F(GroupTest, StallOfAllRelaysChangesNothing) {
  for (int index = 0; index < kRelayCount; ++index) {
    pause_relay(index, 200ms + index * 2ms);
  }
  advance_time(1s);
  EXPECT_EQ(get_stored_view(), initial_view);
}

TEST_F(GroupTest, StallDuringAStoreOutageDoesNotFreezeTheGroup) {
  store.is_reachable = {};
  for (const int index : {0, 1}) {
    pause_relay(index, 300ms);
    advance_time(310ms);
    const std::size_t acknowledged_count = acknowledged.size();
    EXPECT_FALSE(is_service_interrupted());
    EXPECT_GT(acknowledged.size(), acknowledged_count + 4900);
  }
}

TEST_F(GroupTest, TakeoverSucceedsOnASlowStoreThatLosesResults) {
  store.max_delay = 100ms;
  store.unknown_probability = 0.5;
  kill_relay(0);
  EXPECT_LT(wait_until_takeover(), 500ms);
}

TEST_F(GroupTest, StandbyReplacesAnActiveThatCannotEvict) {
  store.is_reachable[0] = false;
  kill_relay(2);
  EXPECT_LT(wait_until_takeover(), 180ms);
  EXPECT_EQ(get_stored_view().cause, EpochCause::active_without_lease);
}

TEST_F(GroupTest, OneWayCutEvictsTheStandbyOnce) {
  for (Link* link : {&links[0][1], &links[1][0]}) {
    const std::uint64_t sequence = get_stored_view().sequence;
    link->is_cut = true;
    EXPECT_FALSE(is_service_interrupted());
    EXPECT_EQ(get_stored_view().sequence, sequence + 1);
    link->is_cut = false;
    EXPECT_LT(wait_until_settled(), 100ms);
  }
}

TEST_F(GroupTest, LossDuplicationAndReorderingChangeNothing) {
  for (auto& outgoing_links : links) {
    for (Link& link : outgoing_links) {
      link.loss = 0.05;
      link.duplication = 0.2;
      link.jitter = 4ms;
    }
  }
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_EQ(get_stored_view(), initial_view);
}

TEST_F(GroupTest, GroupSettlesWhenTheRoundTripExceedsTheLease) {
  for (auto& outgoing_links : links) {
    for (Link& link : outgoing_links) {
      link.delay = 25ms;
    }
  }
  advance_time(1s);
  EXPECT_EQ(wait_until([&] { return !is_settled(); }), Duration::max());
}

TEST_F(GroupTest, StandbyOnASlowLinkIsListedOnlyWithoutAFasterOne) {
  links[0][1].delay = links[1][0].delay = 55ms;
  advance_time(3s);
  EXPECT_EQ(get_stored_view().standbys, std::vector{get_relay(2).member});
  EXPECT_EQ(get_stored_view().sequence, initial_view.sequence + 1);
  kill_relay(2);
  advance_time(1s);
  EXPECT_EQ(get_stored_view().standbys, std::vector{get_relay(1).member});
}

TEST_F(GroupTest, StandbyWhoseLogLagsIsEvicted) {
  links[0][1].is_stream_stalled = true;
  advance_time(1s);
  EXPECT_THAT(trace, HasSubstr("event=eviction relay=1 cause=log_lag"));
  EXPECT_EQ(get_stored_view().sequence, initial_view.sequence + 1);
  EXPECT_GT(acknowledged.size(), 1490U);
}

TEST_F(GroupTest, LagTimeoutIsShortUnlessAllStandbysLag) {
  links[0][1].is_stream_stalled = links[0][2].is_stream_stalled = true;
  advance_time(200ms);
  EXPECT_EQ(get_stored_view(), initial_view);
  links[0][1].is_stream_stalled = links[0][2].is_stream_stalled = false;
  advance_time(200ms);
  links[0][1].is_stream_stalled = true;
  EXPECT_LT(wait_until([&] { return get_stored_view().standbys == std::vector{get_relay(2).member}; }), 70ms);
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
  EXPECT_FALSE(get_stored_view().has_standby(get_relay(1).member));
}

TEST_F(GroupTest, FollowerStaysRequiredWhileItsListingHasAnUnknownOutcome) {
  make_active_sole_member();
  store.max_delay = 20ms;
  start_relay(1);
  const std::uint64_t swap_count = store.requested_swap_count;
  ASSERT_LT(wait_until([&] { return store.requested_swap_count > swap_count; }), 100ms);
  set_isolated(0, true);
  store.is_reachable[1] = false;
  advance_time(500ms);
  EXPECT_TRUE(get_stored_view().has_standby(get_relay(1).member));
  EXPECT_FALSE(has_lease(0));
}

TEST_F(GroupTest, RejoinDelayDoublesWhileAStandbyFlaps) {
  for (const Duration backoff : {0ms, 50ms, 100ms, 200ms, 400ms}) {
    pause_relay(1, 35ms);
    advance_time(35ms);
    EXPECT_LT(abs(wait_until_settled() - backoff), 15ms);
    advance_time(10ms);
  }
}

TEST_F(GroupTest, UnhealthyActiveHandsOverWithoutItsControlThread) {
  get_relay(0).control_thread.paused_until = TimePoint::max();
  get_coordinator(0).set_health(Health::stalled);
  get_coordinator(1).set_health(Health::no_media);
  EXPECT_LT(wait_until_takeover(), 60ms);
  EXPECT_EQ(get_active_index(), 2);
  EXPECT_EQ(get_stored_view().cause, EpochCause::active_unhealthy);
}

TEST_F(GroupTest, RepeatedHandoverIsDelayedUnlessTheActiveIsStalled) {
  get_coordinator(0).set_health(Health::no_media);
  ASSERT_LT(wait_until([&] { return is_serving(1); }), 60ms);
  get_coordinator(1).set_health(Health::no_media);
  advance_time(230ms);
  EXPECT_TRUE(is_serving(1));
  get_coordinator(1).set_health(Health::stalled);
  EXPECT_LT(wait_until([&] { return is_serving(2); }), 10ms);
}

TEST_F(GroupTest, SuccessorWithAFailedLinkHandsOverWithinThePromisedGap) {
  get_coordinator(0).set_health(Health::no_media);
  ASSERT_LT(wait_until([&] { return is_serving(1); }), 60ms);
  get_coordinator(1).set_health(Health::no_media);
  EXPECT_LT(wait_until([&] { return is_serving(2); }), 260ms);
}

TEST_F(GroupTest, UnhealthyActiveLosesAPartition) {
  get_coordinator(0).set_health(Health::no_media);
  set_isolated(0, true);
  store.is_reachable[0] = true;
  EXPECT_LT(wait_until_takeover(), 33ms);
}

TEST_F(GroupTest, UnhealthyStandbyTakesOverOnlyIfNoOtherDoes) {
  get_coordinator(1).set_health(Health::no_media);
  kill_relay(0);
  EXPECT_LT(wait_until_takeover(), 33ms);
  EXPECT_EQ(get_active_index(), 2);
  kill_relay(2);
  EXPECT_LT(wait_until_takeover(), 190ms);
}

TEST_F(GroupTest, EquallyUnhealthyRelaysKeepTheirRoles) {
  for (int index = 0; index < kRelayCount; ++index) {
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
  EXPECT_EQ(get_stored_view(), initial_view);
}

TEST_F(GroupTest, SwitchoverPreparesTheSuccessorFirstAndKeepsBothStandbys) {
  const auto get_phase = [&](int index) { return get_relay(index).assignment.switchover_phase; };
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{2}, get_local_time(0)));
  ASSERT_LT(wait_until([&] { return get_phase(0) == SwitchoverPhase::draining; }), 10ms);
  EXPECT_EQ(get_phase(2), SwitchoverPhase::receiving);
  EXPECT_LT(wait_until_takeover(), 3ms);
  EXPECT_EQ(get_phase(0), SwitchoverPhase::passing_on);
  EXPECT_EQ(get_relay(0).assignment.successor_mac, (MacAddress{2, 0, 0, 0, 0, 2}));
  advance_time(1100ms);
  EXPECT_EQ(get_phase(0), SwitchoverPhase::passing_on);
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(get_stored_view().sequence, initial_view.sequence + 1);
}

TEST_F(GroupTest, SwitchoverWaitsForASuccessorThatIsBrieflySilent) {
  set_isolated(2, true);
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{2}, get_local_time(0)));
  advance_time(60ms);
  EXPECT_TRUE(is_serving(0));
  set_isolated(2, false);
  EXPECT_LT(wait_until([&] { return is_serving(2); }), 200ms);
  EXPECT_EQ(get_stored_view().cause, EpochCause::switchover);
}

TEST_F(GroupTest, SwitchoverIsCancelledWhileTheStoreIsDown) {
  store.is_reachable = {};
  ASSERT_TRUE(get_coordinator(0).start_switchover(std::nullopt, get_local_time(0)));
  EXPECT_EQ(wait_until([&] { return !is_serving(0) || !get_relay(0).replica.can_append(); }), Duration::max());
  EXPECT_FALSE(get_coordinator(0).get_status().is_switchover_in_progress);
}

TEST_F(GroupTest, SwitchoverThatBeginsToDrainJustBeforeItsTimeoutCompletes) {
  store.is_reachable = {};
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{2}, get_local_time(0)));
  advance_time(Timers{}.switchover_timeout - 100ms);
  links[0][1].is_stream_stalled = links[0][2].is_stream_stalled = true;
  advance_time(5ms);
  store.is_reachable = {true, true, true};
  advance_time(90ms);
  ASSERT_EQ(get_relay(0).assignment.switchover_phase, SwitchoverPhase::draining);
  advance_time(20ms);
  links[0][1].is_stream_stalled = links[0][2].is_stream_stalled = false;
  EXPECT_LT(wait_until([&] { return is_serving(2); }), 20ms);
  EXPECT_EQ(get_stored_view().cause, EpochCause::switchover);
}

TEST_F(GroupTest, OperatorCommandsSayWhyTheyAreRefused) {
  EXPECT_EQ(get_coordinator(1).start_switchover(std::nullopt, get_local_time(1)).error(), "relay 1 is not active");
  EXPECT_EQ(get_coordinator(0).start_switchover(RelayId{7}, get_local_time(0)).error(),
            "successor 7 is not a reachable standby");
  EXPECT_THAT(get_coordinator(1).recover_group(get_local_time(1)).error(), HasSubstr("holds the table"));
}

TEST_F(GroupTest, RollingRestartAlwaysLeavesAStandby) {
  for (int index = 0; index < kRelayCount; ++index) {
    const Duration limit = index == get_active_index() ? 1020ms : 10ms;
    get_coordinator(index).leave_group();
    EXPECT_FALSE(get_coordinator(index).can_exit());
    EXPECT_LT(wait_until([&] { return get_coordinator(index).can_exit() || get_stored_view().standbys.empty(); }),
              limit);
    kill_relay(index);
    EXPECT_TRUE(is_settled());
    start_relay(index);
    EXPECT_LT(wait_until_settled(), 50ms);
    advance_time(10ms);
  }
}

TEST_F(GroupTest, AlteredOrMisdirectedHeartbeatIsRefused) {
  const std::string datagram = links[0][1].last_datagram;
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    std::string altered = datagram;
    altered[index] ^= 1;
    EXPECT_FALSE(get_coordinator(1).handle_datagram(to_bytes(altered), get_local_time(1)));
    EXPECT_FALSE(get_coordinator(1).handle_datagram(to_bytes(datagram).first(index), get_local_time(1)));
  }
  EXPECT_EQ(get_coordinator(1).get_status().counters.invalid_heartbeat_count, 2 * datagram.size());
  EXPECT_THAT(get_coordinator(2).handle_datagram(to_bytes(datagram), get_local_time(2)).error(),
              HasSubstr("from relay 0 to relay 1"));
}

}  // namespace
}  // namespace pomona::failover
