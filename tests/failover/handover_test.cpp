// Handovers that the delivery score decides.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

constexpr MediaMeasurement kIntactMedia{
    .reachable_engine_count = 2, .responsive_engine_count = 2, .confirmed_engine_count = 2, .probed_leg_fraction = 1};

class HandoverTest : public GroupTest {
 protected:
  // The measurement of the active, and that of the standbys.
  void set_media(const MediaMeasurement& active, const MediaMeasurement& standby = kIntactMedia) {
    for (int index = 0; index < size.relay_count; ++index) {
      get_coordinator(index).set_media_measurement(index == get_active_index() ? active : standby);
    }
  }

  // Returns Duration::max() if there is none within 5 s.
  Duration wait_until_handover() {
    return wait_until([&, view = chosen_view] { return chosen_view.active != view.active; });
  }

  static MediaMeasurement make_lossy_media(double loss) {
    MediaMeasurement media = kIntactMedia;
    media.loss = {loss, loss};
    return media;
  }

  static MediaMeasurement make_silent_media() {
    MediaMeasurement media = kIntactMedia;
    media.silent_leg_fraction = media.unconfirmed_leg_fraction = 0.5;
    return media;
  }

  void switch_over_repeatedly(int count) {
    for (int index = 0; index < count; ++index) {
      set_media(kIntactMedia);
      advance_time(1s);
      ASSERT_TRUE(
          get_coordinator(get_active_index()).start_switchover(std::nullopt, get_local_time(get_active_index())));
      ASSERT_LT(wait_until_handover(), 1s);
    }
    advance_time(500ms);
  }

  int count_new_epochs() const { return to_underlying(chosen_view.epoch) - to_underlying(initial_view.epoch); }
};

TEST_F(HandoverTest, ActiveLeavesSilentEnginesOnlyOnceAStandbyHasConfirmedThem) {
  MediaMeasurement unconfirmed = kIntactMedia;
  unconfirmed.confirmed_engine_count = 0;
  MediaMeasurement silent = unconfirmed;
  silent.responsive_engine_count = 0;
  silent.paths[kEnginePath].unanswered_duration = 40ms;
  set_media(silent, unconfirmed);
  ASSERT_EQ(wait_until_handover(), Duration::max());
  set_media(silent);
  EXPECT_LT(wait_until_handover(), 50ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::active_unhealthy);
  EXPECT_LT(measure_outage(), 2ms);
}

TEST_F(HandoverTest, ActiveLeavesASilentGatewayOnlyOnceAStandbyHasConfirmedIt) {
  MediaMeasurement unconfirmed = kIntactMedia;
  unconfirmed.is_gateway_confirmed = false;
  MediaMeasurement silent = unconfirmed;
  silent.is_gateway_silent = true;
  set_media(silent, unconfirmed);
  ASSERT_EQ(wait_until_handover(), Duration::max());
  set_media(silent);
  EXPECT_LT(wait_until_handover(), 80ms);
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
}

TEST_F(HandoverTest, DecisionHasOneLogLineAndIsCounted) {
  set_media(make_lossy_media(0.1));
  EXPECT_LT(abs(wait_until_handover() - 430ms), 20ms);
  EXPECT_THAT(trace,
              testing::HasSubstr("event=handover cause=lossy_media successor=1 score=0.900 successor_score=1.000"));
  EXPECT_EQ(get_coordinator(0).get_status().counters.handover_count, 1U);
}

TEST_F(HandoverTest, LossOfAStandbyCountsFourTimes) {
  set_media(make_lossy_media(0.1), make_lossy_media(0.03));
  ASSERT_EQ(wait_until_handover(), Duration::max());
  set_media(make_lossy_media(0.1), make_lossy_media(0.01));
  EXPECT_LT(wait_until_handover(), 1s);
}

TEST_F(HandoverTest, LossyActiveAvoidsAStandbyThatItsSbcHasNeverAnswered) {
  MediaMeasurement unanswered = kIntactMedia;
  unanswered.probed_leg_fraction = 0.5;
  set_media(make_lossy_media(0.1), unanswered);
  EXPECT_EQ(wait_until_handover(), Duration::max());
}

TEST_F(HandoverTest, StandbyThatTheSilentSbcHasNeverAnsweredGetsNoHandover) {
  MediaMeasurement silent = kIntactMedia;
  silent.silent_leg_fraction = silent.unconfirmed_leg_fraction = 0.5;
  MediaMeasurement unanswered = kIntactMedia;
  unanswered.probed_leg_fraction = 0.5;
  set_media(kIntactMedia, unanswered);
  advance_time(100ms);
  set_media(silent, unanswered);
  EXPECT_EQ(wait_until_handover(), Duration::max());
}

TEST_F(HandoverTest, SaturatedWorkerCausesNoHandover) {
  MediaMeasurement saturated = make_lossy_media(0.5);
  saturated.check_time = get_local_time(0);
  set_media(saturated);
  EXPECT_EQ(wait_until_handover(), Duration::max());
}

TEST_F(HandoverTest, LossThatFollowsTheActiveRoleMovesItOnlyFourTimesInThreeMinutes) {
  is_appending = false;
  for (int count = 0; count < 1800; ++count) {
    set_media(make_lossy_media(0.2));
    advance_time(100ms);
  }
  EXPECT_EQ(to_underlying(chosen_view.epoch), to_underlying(initial_view.epoch) + 4);
  // A failure needs no budget.
  get_coordinator(get_active_index()).set_health(Health::no_media);
  EXPECT_LT(wait_until_handover(), 60ms);
}

TEST_F(HandoverTest, PlannedSwitchoversDoNotDelayLeavingASilentSbc) {
  ASSERT_NO_FATAL_FAILURE(switch_over_repeatedly(4));
  set_media(make_silent_media());
  EXPECT_LT(wait_until_handover(), 100ms);
}

TEST_F(HandoverTest, PlannedSwitchoversDoNotDelayLeavingALossyLink) {
  ASSERT_NO_FATAL_FAILURE(switch_over_repeatedly(4));
  set_media(make_lossy_media(0.1));
  EXPECT_LT(wait_until_handover(), 500ms);
}

TEST_F(HandoverTest, EachNewSilenceMovesTheRoleWithinTheDeadline) {
  for (int count = 0; count < 8; ++count) {
    set_media(make_silent_media());
    ASSERT_LT(wait_until_handover(), 280ms) << "count=" << count;
    set_media(kIntactMedia);
    advance_time(3s);
  }
}

TEST_F(HandoverTest, SilenceThatFollowsTheActiveRoleTriesEachRelayOnceAndThenUsesTheBudget) {
  is_appending = false;
  std::set<int> active_indexes;
  for (int count = 0; count < 1800; ++count) {
    active_indexes.insert(get_active_index());
    set_media(make_silent_media());
    advance_time(100ms);
    if (count != 20) continue;
    EXPECT_EQ(std::ssize(active_indexes), size.relay_count);
    EXPECT_EQ(count_new_epochs(), size.relay_count - 1);
  }
  EXPECT_EQ(count_new_epochs(), 4);
}

TEST_F(HandoverTest, ShortSilencesOfAnSbcUseTheBudget) {
  is_appending = false;
  for (int count = 0; count < 20; ++count) {
    set_media(make_silent_media());
    advance_time(200ms);
    set_media(kIntactMedia);
    advance_time(2300ms);
  }
  EXPECT_EQ(count_new_epochs(), 3);
}

}  // namespace
}  // namespace pomona::failover
