// Stalls and one-way faults, which a short lease must tell from crashes.
#include <set>

#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

class DetectorTest : public GroupTest {
 protected:
  Duration measure_takeover() {
    kill_node(get_active_index());
    return wait_until_settled();
  }
};

TEST_F(DetectorTest, TakeoverTakesLessThanOnePacketTime) { EXPECT_LT(measure_takeover(), 16ms); }

TEST_F(DetectorTest, LateHeartbeatThreadCostsNoLeaseOrEvictionAndRaisesNoTimeout) {
  for (const int index : {0, 1}) {
    get_relay(index).heartbeat_thread.paused_until = get_time() + 70ms;
    EXPECT_EQ(measure_outage(170ms), 0ms);
  }
  EXPECT_EQ(chosen_view, initial_view);
  EXPECT_LT(measure_takeover(), 16ms);
}

TEST_F(DetectorTest, RenewalThreadDoesNotHideAHungHeartbeatThread) {
  get_relay(1).heartbeat_thread.paused_until = get_time() + 91ms;
  advance_time(90ms);
  EXPECT_EQ(chosen_view.standbys, std::vector{get_relay(2).member});
  advance_time(100ms);
  EXPECT_EQ(get_active_index(), 0);
  get_relay(0).heartbeat_thread.paused_until = TimePoint::max();
  EXPECT_LT(wait_until_takeover(), 160ms);
}

TEST_F(DetectorTest, ReplayedRequestsDoNotDelayATakeover) {
  kill_node(0);
  for (int count = 0; count < 16; ++count) {
    for (int index = 1; index < get_node_count(); ++index)
      replay_datagram(0, index, std::string(links[0][index].last_datagram));
    advance_time(1ms);
  }
  EXPECT_TRUE(is_settled());
}

TEST_F(DetectorTest, ReplayedHeartbeatsOfAnEarlierIncarnationDoNotReplaceTheCurrentOne) {
  // Requests and replies.
  std::set<std::string> old_datagrams;
  for (int count = 0; count < 300; ++count) {
    old_datagrams.insert(links[1][0].last_datagram);
    advance_time(100us);
  }
  replace_disk(1);
  advance_time(500ms);
  const View view = chosen_view;
  for (const std::string& datagram : old_datagrams) {
    replay_datagram(1, 0, datagram);
    advance_time(200us);
    EXPECT_EQ(get_coordinator(0).get_status().peers.at(0).member, get_relay(1).member);
  }
  EXPECT_EQ(measure_outage(100ms), 0ms);
  EXPECT_EQ(chosen_view, view);
}

TEST_F(DetectorTest, ActiveThatCannotReceiveIsReplaced) {
  for (int index = 1; index < get_node_count(); ++index) set_cut(index, 0, true);
  EXPECT_LT(wait_until_takeover(), 30ms);
}

TEST_F(DetectorTest, StandbyThatAloneMissesTheActiveIsEvicted) {
  set_cut(0, 1, true);
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
  EXPECT_EQ(chosen_view.standbys, std::vector{get_relay(2).member});
  EXPECT_EQ(count_voters(), 5U);
}

TEST_F(DetectorTest, ActiveThatReachesOnlyWitnessesHandsOverAndEvictsNobody) {
  for (const int index : {1, 2}) set_cut(0, index, true);
  EXPECT_LT(wait_until_takeover(), 30ms);
  EXPECT_EQ(chosen_view.standbys.size(), 1U);
  EXPECT_EQ(get_coordinator(0).get_status().counters.eviction_count, 0U);
}

TEST_F(DetectorTest, ActiveWithALossyControlLinkHandsOverAndEvictsNobody) {
  for (int index = 1; index < get_node_count(); ++index) {
    links[0][index].loss = links[index][0].loss = 0.5;
    links[0][index].is_stream_stalled = true;
  }
  EXPECT_LT(measure_outage(), 5ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  EXPECT_EQ(chosen_view.standbys.size(), 1U);
  EXPECT_EQ(get_coordinator(0).get_status().counters.eviction_count, 0U);
}

TEST_F(DetectorTest, ActiveWithALossyControlLinkSwitchesOverIfItCanStillCommit) {
  for (int index = 1; index < get_node_count(); ++index) links[0][index].loss = links[index][0].loss = 0.5;
  EXPECT_LT(measure_outage(), 10ms);
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  EXPECT_EQ(chosen_view.cause, EpochCause::switchover);
}

// The average of the loss lasts for seconds.
TEST_F(DetectorTest, MediaLossDelaysAnEvictionOnlyWhileItLasts) {
  const auto measure_eviction = [&](bool is_loss_recent) {
    get_coordinator(0).set_media_measurement({.loss = {is_loss_recent ? 0.1 : 0, 0.1}});
    advance_time(10ms);
    const std::size_t standby_count = chosen_view.standbys.size();
    pause_relay(static_cast<int>(standby_count), 1s);
    return wait_until([&] { return chosen_view.standbys.size() < standby_count; });
  };
  EXPECT_LT(measure_eviction(/*is_loss_recent=*/false), 30ms);
  EXPECT_GE(measure_eviction(/*is_loss_recent=*/true), kYieldDelay);
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
}

TEST_F(DetectorTest, EndedMediaLossDoesNotHideALossyControlLink) {
  get_coordinator(0).set_media_measurement({.loss = {0, 0.1}});
  for (int index = 1; index < get_node_count(); ++index) {
    links[0][index].loss = links[index][0].loss = 0.5;
  }
  wait_until([&] { return get_coordinator(0).get_status().delivery.score < 0.7; });
  pause_relay(1, 1s);
  EXPECT_GT(wait_until([&] { return chosen_view.standbys.size() < 2; }), 100ms);
}

TEST_F(DetectorTest, JitterIsNotTakenForLoss) {
  for (int index = 1; index < get_node_count(); ++index) links[0][index].jitter = links[index][0].jitter = 15ms;
  EXPECT_EQ(measure_outage(5s), 0ms);
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_F(DetectorTest, StandbyThatKeepsStallingBrieflyIsEvictedOnlyOnce) {
  for (int count = 0; count < 10; ++count) {
    pause_relay(1, 35ms);
    advance_time(300ms);
  }
  EXPECT_EQ(get_coordinator(0).get_status().counters.eviction_count, 1U);
}

TEST_F(DetectorTest, ActiveMayResumeLastAfterAStallOfAllRelays) {
  pause_relay(0, 108ms);
  pause_relay(1, 100ms);
  pause_relay(2, 100ms);
  advance_time(1s);
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_F(DetectorTest, ActiveKeepsItsRoleAfterAnOutageOfBothNetworks) {
  for (const bool is_isolated : {true, false}) {
    for (int index = 0; index < get_node_count(); ++index) set_isolated(index, is_isolated);
    advance_time(200ms);
  }
  EXPECT_EQ(chosen_view, initial_view);
  EXPECT_TRUE(is_settled());
}

TEST_F(DetectorTest, ActiveMayResumeLastAfterAShortOutageOfBothNetworks) {
  for (int index = 0; index < get_node_count(); ++index) set_isolated(index, true);
  advance_time(20ms);
  for (int index = 1; index < get_node_count(); ++index) set_isolated(index, false);
  set_isolated(0, true);
  advance_time(6ms);
  set_isolated(0, false);
  advance_time(200ms);
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_F(DetectorTest, LeaseOutlastsAStallOfABusyWorkerWhileTheControlNetworkIsDown) {
  for (Link& link : media_links[0]) link.jitter = 5ms;
  is_appending = false;
  advance_time(10ms);
  visit_control_links([](Link& link) { link.is_cut = true; });
  advance_time(200ms);
  set_isolated(0, true);
  schedule_task(50ms, [&] {
    for (int index = 1; index < get_node_count(); ++index) media_links[0][index] = media_links[index][0] = {};
  });
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_F(DetectorTest, RepeatedStallsOfOtherVotersProtectTheActiveFromALongerOne) {
  is_appending = false;
  visit_control_links([](Link& link) { link.jitter = {}; });
  for (const int index : {1, 2, 1}) {
    pause_relay(index, 30ms);
    advance_time(5s);
  }
  pause_relay(0, 70ms);
  advance_time(1s);
  EXPECT_EQ(chosen_view, initial_view);
  EXPECT_LT(measure_takeover(), kMaxAdaptedLeaseDuration);
}

TEST(LeaseEstimatorTest, LengthensTheLeaseOnlyWhileStallsRepeat) {
  const Timers timers;
  LeaseEstimator estimator(timers);
  for (const Duration time : {0ms, 10ms, 20ms, 60'000ms}) estimator.record_reply_delay(20ms, RunningTime(time));
  estimator.record_reply_delay(2s, RunningTime(90s));
  EXPECT_EQ(estimator.get_lease_duration(RunningTime(100s)), timers.lease_duration);
  estimator.record_reply_delay(12ms, RunningTime(120s));
  EXPECT_EQ(estimator.get_lease_duration(RunningTime(9min)), 60ms);
  EXPECT_EQ(estimator.get_lease_duration(RunningTime(10min)), timers.lease_duration);
  estimator.record_reply_delay(140ms, RunningTime(10min));
  EXPECT_EQ(estimator.get_lease_duration(RunningTime(10min)), kMaxAdaptedLeaseDuration);
}

TEST_F(DetectorTest, TimeoutRisesAfterAFalseTakeoverAndDecays) {
  for (int count = 0; count < 5; ++count) {
    pause_relay(get_active_index(), 18ms);
    advance_time(200ms);
  }
  EXPECT_EQ(chosen_view.epoch, Epoch{2});
  is_appending = false;
  advance_time(30s);
  EXPECT_LT(measure_takeover(), 16ms);
}

}  // namespace
}  // namespace pomona::failover
