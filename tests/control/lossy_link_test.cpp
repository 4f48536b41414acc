// Media links that lose a share of their packets, or flap.
#include "relay/status_report.hpp"
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

class LossyLinkTest : public ClusterTest {
 protected:
  LossyLinkTest() : ClusterTest({.engine_capacities = {10, 10, 10, 10}, .has_guard = false}) {}

  void SetUp() override {
    ClusterTest::SetUp();
    start_calls(8);
    scheduler.advance_time(100ms);
    active = cluster.get_active_host();
    ASSERT_GT(count_engine_calls(), 0U);
  }

  void start_calls(int call_count) {
    while (call_count-- > 0) ASSERT_EQ(start_call(border.describe_call(1)).outcome, Outcome::ok);
  }

  void set_loss(HostIndex host, double fraction) { environment.network.losses[{Plane::media, host}] = fraction; }

  // Each outage is shorter than every failure timeout.
  void flap_link(HostIndex host) {
    for (int count = 0; count < 10; ++count) {
      faults.isolate_host(host, Plane::media, 25ms);
      scheduler.advance_time(200ms);
    }
  }

  // Leaves `host` a path to engine-0 only.
  void cut_engine_paths(HostIndex host) {
    for (const std::size_t index : {1, 2, 3}) {
      faults.cut_link({Plane::media, host, environment.topology.get_engine_host(index)}, 60s);
    }
    scheduler.advance_time(1s);
  }

  std::uint32_t count_engine_calls() {
    const std::vector<control::EngineStatus> engines = get_status().engines;
    return std::ranges::find(engines, "engine-0", &control::EngineStatus::name)->call_count;
  }

  // `ctl wait` uses the result of the active, and /healthz that of the standby itself.
  bool is_standby_healthy(HostIndex reporting_host, HostIndex standby) {
    const RelayProcess& reporter = cluster.get_relay(reporting_host);
    return relay::is_standby_healthy(reporter.get_failover_status(), reporter.get_member(),
                                     cluster.get_relay(standby).get_member());
  }

  const HostIndex engine_host = environment.topology.get_engine_host(0);
  HostIndex active = 0;
};

TEST_F(LossyLinkTest, LossyActiveHandsOver) {
  set_loss(active, 0.1);
  scheduler.advance_time(800ms);
  const HostIndex successor = cluster.get_active_host();
  EXPECT_NE(successor, active);
  scheduler.advance_time(12s);
  EXPECT_EQ(cluster.get_active_host(), successor);
  EXPECT_EQ(cluster.get_relay(active).get_status().counters.repinned_call_count, 0U);
}

TEST_F(LossyLinkTest, FlappingActiveHandsOver) {
  flap_link(active);
  EXPECT_NE(cluster.get_active_host(), active);
}

TEST_F(LossyLinkTest, ActiveStaysIfItsLossEndsBeforeTheSwitchoverIsDue) {
  set_loss(active, 0.3);
  scheduler.advance_time(40ms);
  ASSERT_GT(cluster.get_relay(active).get_failover_status().delivery.loss, 0.02);
  set_loss(active, 0);
  scheduler.advance_time(3s);
  EXPECT_EQ(cluster.get_active_host(), active);
}

TEST_F(LossyLinkTest, LossThatHasEndedCausesNoLaterHandover) {
  // The last durations cause one at once, which ends the test.
  for (Duration duration = 100ms; cluster.get_active_host() == active; duration += 10ms) {
    ASSERT_LT(duration, 1s);
    set_loss(active, 0.15);
    scheduler.advance_time(duration);
    set_loss(active, 0);
    scheduler.advance_time(150ms);
    const HostIndex host = cluster.get_active_host();
    scheduler.advance_time(10s);
    ASSERT_EQ(cluster.get_active_host(), host) << "after a loss of " << duration / 1ms << " ms";
  }
}

TEST_F(LossyLinkTest, EngineKeepsItsCallsIfABetterOneAppearsAfterItsLossHasEnded) {
  const auto set_other_engines_draining = [&](bool is_draining) {
    for (const char* name : {"engine-1", "engine-2", "engine-3"}) {
      ASSERT_EQ(execute_request(control::SetEngineDraining{name, is_draining}).outcome, Outcome::ok);
    }
  };
  set_other_engines_draining(true);
  set_loss(engine_host, 0.1);
  scheduler.advance_time(2s);
  set_loss(engine_host, 0);
  scheduler.advance_time(200ms);
  ASSERT_EQ(count_engine_calls(), 8U);
  set_other_engines_draining(false);
  scheduler.advance_time(2s);
  EXPECT_EQ(count_engine_calls(), 8U);
}

TEST_F(LossyLinkTest, SwitchoverAvoidsALossyStandby) {
  const HostIndex lossy_standby = cluster.list_standby_hosts().front();
  set_loss(lossy_standby, 0.1);
  scheduler.advance_time(2s);
  for (int count = 0; count < 3; ++count) {
    active = cluster.get_active_host();
    cluster.get_relay(active).request_switchover();
    scheduler.advance_time(500ms);
    EXPECT_THAT(cluster.get_active_host(), testing::Not(testing::AnyOf(active, lossy_standby)));
  }
}

TEST_F(LossyLinkTest, LossyActiveSelectsTheStandbyThatReachesAllEngines) {
  const std::vector<HostIndex> standbys = cluster.list_standby_hosts();
  cut_engine_paths(standbys.front());
  set_loss(active, 0.1);
  scheduler.advance_time(4s);
  EXPECT_EQ(cluster.get_active_host(), standbys.back());
}

TEST_F(LossyLinkTest, SwitchoverSelectsTheStandbyThatReachesAllEngines) {
  const std::vector<HostIndex> standbys = cluster.list_standby_hosts();
  cut_engine_paths(standbys.front());
  cluster.get_relay(active).request_switchover();
  scheduler.advance_time(1s);
  EXPECT_EQ(cluster.get_active_host(), standbys.back());
}

TEST_F(LossyLinkTest, StandbyThatReachesAllEnginesWinsAfterACrash) {
  const std::vector<HostIndex> standbys = cluster.list_standby_hosts();
  cut_engine_paths(std::ranges::min(standbys));
  faults.restart_host(active, 2s);
  scheduler.advance_time(1s);
  EXPECT_EQ(cluster.get_active_host(), std::ranges::max(standbys));
}

TEST_F(LossyLinkTest, ForwardingActiveStaysIfEveryStandbyReachesFewerEngines) {
  for (const HostIndex standby : cluster.list_standby_hosts()) cut_engine_paths(standby);
  cluster.get_relay(active).request_switchover();
  scheduler.advance_time(1s);
  ASSERT_EQ(cluster.get_active_host(), active);
  set_loss(active, 0.1);
  scheduler.advance_time(4s);
  ASSERT_EQ(cluster.get_active_host(), active);
  faults.isolate_host(active, Plane::media, 2s);
  scheduler.advance_time(500ms);
  EXPECT_NE(cluster.get_active_host(), active);
}

TEST_F(LossyLinkTest, UnreachableEngineBlocksASwitchoverOnlyUntilItIsDrained) {
  for (const HostIndex standby : cluster.list_standby_hosts()) {
    faults.cut_link({Plane::media, standby, engine_host}, 60s);
  }
  execute_request(control::SetEngineDraining{"engine-0"});
  scheduler.advance_time(1s);
  for (const bool is_draining : {false, true}) {
    ASSERT_EQ(execute_request(control::SetEngineDraining{"engine-0", is_draining}).outcome, Outcome::ok);
    scheduler.advance_time(1s);
    cluster.get_relay(active).request_switchover();
    scheduler.advance_time(1s);
    ASSERT_EQ(cluster.get_active_host() != active, is_draining);
  }
}

TEST_F(LossyLinkTest, LossyActiveHandsOverToAStandbyThatCannotReachADrainedEngine) {
  execute_request(control::SetEngineDraining{"engine-0"});
  for (const HostIndex standby : cluster.list_standby_hosts()) {
    faults.cut_link({Plane::media, standby, engine_host}, 60s);
  }
  scheduler.advance_time(1s);
  set_loss(active, 0.1);
  scheduler.advance_time(4s);
  EXPECT_NE(cluster.get_active_host(), active);
}

TEST_F(LossyLinkTest, UnreachableEngineBlocksASwitchoverWhileItsDrainIsIncomplete) {
  for (const HostIndex standby : cluster.list_standby_hosts()) {
    faults.cut_link({Plane::media, standby, engine_host}, 60s);
  }
  for (const char* name : {"engine-3", "engine-2", "engine-1", "engine-0"}) {
    execute_request(control::SetEngineDraining{name});
  }
  scheduler.advance_time(1s);
  ASSERT_GT(count_engine_calls(), 0U);
  cluster.get_relay(active).request_switchover();
  scheduler.advance_time(1s);
  EXPECT_EQ(cluster.get_active_host(), active);
}

TEST_F(LossyLinkTest, ActiveThatReachesOnlySomeEnginesHandsOver) {
  start_calls(8);
  cut_engine_paths(active);
  scheduler.advance_time(3s);
  const HostIndex successor = cluster.get_active_host();
  EXPECT_NE(successor, active);
  EXPECT_EQ(get_status().unpinned_call_count, 0U);
  scheduler.advance_time(12s);
  EXPECT_EQ(cluster.get_active_host(), successor);
}

TEST_F(LossyLinkTest, ActiveThatMissesAnEngineStaysWhileEveryCallHasOne) {
  // A switchover would silence every call.
  for (const HostIndex standby : cluster.list_standby_hosts()) {
    faults.cut_link({Plane::media, standby, environment.topology.get_border_host(0)}, 60s);
  }
  faults.cut_link({Plane::media, active, engine_host}, 60s);
  scheduler.advance_time(12s);
  EXPECT_EQ(cluster.get_active_host(), active);
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

TEST_F(LossyLinkTest, ActiveThatMissesAnEngineHandsOverOnceItRefusesASetup) {
  faults.cut_link({Plane::media, active, engine_host}, 60s);
  scheduler.advance_time(2s);
  start_calls(12);
  ASSERT_EQ(cluster.get_active_host(), active);
  start_call(border.describe_call(1));
  scheduler.advance_time(300ms);
  EXPECT_NE(cluster.get_active_host(), active);
  start_calls(1);
}

TEST_F(LossyLinkTest, ActiveThatMissesAnEngineKeepsTheDeadlineOfAnEngineCrash) {
  start_calls(16);
  faults.cut_link({Plane::media, active, engine_host}, 60s);
  scheduler.advance_time(3s);
  ASSERT_EQ(cluster.get_active_host(), active);
  faults.restart_host(environment.topology.get_engine_host(3), 60s);
  scheduler.advance_time(300ms - kPtime);
  EXPECT_NE(cluster.get_active_host(), active);
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

TEST_F(LossyLinkTest, ActiveThatReachesOnlyADrainingEngineHandsOver) {
  cut_engine_paths(active);
  scheduler.advance_time(2s);
  ASSERT_EQ(execute_request(control::SetEngineDraining{"engine-0"}).outcome, Outcome::ok);
  scheduler.advance_time(1s);
  EXPECT_NE(cluster.get_active_host(), active);
  EXPECT_EQ(count_engine_calls(), 0U);
}

TEST_F(LossyLinkTest, ActiveStaysIfNoStandbyReachesMoreEngines) {
  for (const HostIndex standby : cluster.list_standby_hosts()) cut_engine_paths(standby);
  cut_engine_paths(active);
  faults.restart_host(engine_host, 1s);
  scheduler.advance_time(5s);
  EXPECT_EQ(cluster.get_active_host(), active);
}

TEST_F(LossyLinkTest, StandbyThatReachesOnlySomeEnginesIsUnhealthy) {
  const HostIndex standby = cluster.list_standby_hosts().front();
  start_calls(8);
  cut_engine_paths(standby);
  for (const HostIndex host : {active, standby}) EXPECT_FALSE(is_standby_healthy(host, standby));
  EXPECT_TRUE(is_standby_healthy(active, cluster.list_standby_hosts().back()));
}

TEST_F(LossyLinkTest, StandbyWithItsOwnLossIsUnhealthy) {
  const HostIndex standby = cluster.list_standby_hosts().front();
  set_loss(standby, 0.1);
  scheduler.advance_time(5s);
  for (const HostIndex host : {active, standby}) EXPECT_FALSE(is_standby_healthy(host, standby));
}

TEST_F(LossyLinkTest, StandbyIsHealthyUnderASharedLoss) {
  const HostIndex standby = cluster.list_standby_hosts().front();
  ASSERT_TRUE(is_standby_healthy(standby, standby));
  set_loss(Network::kAnyHost, 0.1);
  scheduler.advance_time(5s);
  ASSERT_THAT(cluster.list_standby_hosts(), testing::Contains(standby));
  for (int count = 0; count < 100; ++count) {
    for (const HostIndex host : {active, standby}) ASSERT_TRUE(is_standby_healthy(host, standby)) << count;
    scheduler.advance_time(100ms);
  }
}

TEST_F(LossyLinkTest, RestartOfAStandbyDuringASharedLossMovesNothing) {
  for (const std::size_t index : {0, 1, 2, 3}) set_loss(environment.topology.get_engine_host(index), 0.05);
  scheduler.advance_time(5s);
  const HostIndex standby = cluster.list_standby_hosts().front();
  for (int count = 0; count < 8; ++count) {
    faults.restart_host(standby, 100ms);
    scheduler.advance_time(4s);
    ASSERT_EQ(cluster.get_active_host(), active);
  }
}

TEST_F(LossyLinkTest, LossyEngineHasNoCallsUntilItRecovers) {
  set_loss(engine_host, 0.1);
  scheduler.advance_time(1s);
  start_calls(4);
  EXPECT_EQ(count_engine_calls(), 0U);
  set_loss(engine_host, 0);
  scheduler.advance_time(5100ms);
  start_calls(1);
  EXPECT_EQ(count_engine_calls(), 1U);
  EXPECT_EQ(cluster.get_active_host(), active);
}

TEST_F(LossyLinkTest, FlappingEngineIsDrained) {
  flap_link(engine_host);
  EXPECT_EQ(count_engine_calls(), 0U);
}

TEST_F(LossyLinkTest, LossyEnginesKeepTheCallsThatFitNowhereElse) {
  for (const std::size_t index : {0, 1}) set_loss(environment.topology.get_engine_host(index), 0.1);
  scheduler.advance_time(2s);
  start_calls(22);
  const std::uint32_t call_count = count_engine_calls();
  EXPECT_GT(call_count, 0U);
  scheduler.advance_time(2s);
  EXPECT_EQ(count_engine_calls(), call_count);
}

TEST_F(LossyLinkTest, LossOnTheWholeNetworkMovesNothing) {
  for (const double fraction : {0.1, 0.0}) {
    set_loss(Network::kAnyHost, fraction);
    scheduler.advance_time(7s);
    EXPECT_EQ(cluster.get_active_host(), active);
  }
  EXPECT_EQ(get_status().counters.repinned_call_count, 0U);
}

TEST_F(LossyLinkTest, HeavyLossOnTheWholeNetworkCausesNoSwitchover) {
  set_loss(Network::kAnyHost, 0.7);
  scheduler.advance_time(2s);
  for (HostIndex host = 0; host < environment.topology.relay_count; ++host) {
    EXPECT_EQ(std::ranges::count(cluster.get_relay(host).get_events(), "switchover", &control::Event::cause), 0);
  }
}

TEST_F(LossyLinkTest, ShortOutageAfterASharedLossDrainsNoEngine) {
  set_loss(Network::kAnyHost, 0.1);
  scheduler.advance_time(1s);
  set_loss(Network::kAnyHost, 0);
  // The new process has no history of loss.
  faults.restart_host(environment.topology.get_engine_host(1), 1500ms);
  scheduler.advance_time(3s);
  const std::uint32_t call_count = count_engine_calls();
  faults.isolate_host(engine_host, Plane::media, 10ms);
  scheduler.advance_time(200ms);
  EXPECT_EQ(count_engine_calls(), call_count);
}

TEST_F(LossyLinkTest, SlightLossMovesNothing) {
  for (const HostIndex host : {active, engine_host}) {
    set_loss(host, 0.002);
    scheduler.advance_time(7s);
    set_loss(host, 0);
  }
  EXPECT_EQ(cluster.get_active_host(), active);
  EXPECT_EQ(get_status().counters.repinned_call_count, 0U);
}

TEST_F(LossyLinkTest, ActiveWithOnePercentOfLossHandsOver) {
  set_loss(active, 0.01);
  scheduler.advance_time(7s);
  EXPECT_NE(cluster.get_active_host(), active);
}

TEST_F(LossyLinkTest, EngineWithOnePercentOfLossIsDrained) {
  set_loss(engine_host, 0.01);
  scheduler.advance_time(7s);
  EXPECT_EQ(count_engine_calls(), 0U);
  const std::vector<control::EngineStatus> engines = get_status().engines;
  for (const control::EngineStatus& engine : engines) EXPECT_EQ(engine.is_lossy, engine.name == "engine-0");
}

TEST_F(LossyLinkTest, SlightLossOnTheWholeNetworkMovesNothing) {
  for (const double fraction : {0.003, 0.01, 0.03}) {
    set_loss(Network::kAnyHost, fraction);
    scheduler.advance_time(15s);
    ASSERT_EQ(cluster.get_active_host(), active) << fraction;
  }
  EXPECT_EQ(get_status().counters.repinned_call_count, 0U);
}

// Replies that overtake others count as losses, and only frequent probes show them.
TEST_F(LossyLinkTest, ReorderingAtAllEnginesMovesNothing) {
  for (const std::size_t index : {0, 1, 2, 3}) {
    environment.network.impairments[environment.topology.get_engine_host(index)] = {.reordering = 0.1};
  }
  scheduler.advance_time(15s);
  EXPECT_EQ(cluster.get_relay(active).get_failover_status().counters.handover_count, 0U);
}

}  // namespace
}  // namespace pomona::simulation
