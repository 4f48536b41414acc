#include "relay/status_report.hpp"
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

class HandoverTest : public ClusterTest {
 protected:
  explicit HandoverTest(Topology topology = {}) : ClusterTest(std::move(topology)) {}

  void SetUp() override {
    ClusterTest::SetUp();
    start_call(border.describe_call(1));
    // The standbys confirm an engine once it has answered for 300 ms.
    scheduler.advance_time(400ms);
    active = cluster.get_active_host();
  }

  bool is_other_relay_serving() {
    const HostIndex host = cluster.get_active_host();
    return host != active && cluster.get_relay(host).get_status().is_serving;
  }

  HostIndex active = 0;
};

TEST_F(HandoverTest, ActiveThatAloneCannotReachTheEnginesHandsOver) {
  for (const std::size_t index : {0, 1}) {
    faults.cut_link({Plane::media, active, environment.topology.get_engine_host(index)}, 2s);
  }
  scheduler.advance_time(85ms);
  const HostIndex successor = cluster.get_active_host();
  EXPECT_NE(successor, active);
  scheduler.advance_time(1s);
  EXPECT_EQ(cluster.get_active_host(), successor);
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

TEST_F(HandoverTest, ActiveWithACutMediaLinkIsReplacedWithinOnePtime) {
  // Each cut has another phase relative to the probes and heartbeats.
  for (int count = 0; count < 6; ++count) {
    active = cluster.get_active_host();
    faults.isolate_host(active, Plane::media, 300ms);
    EXPECT_TRUE(scheduler.wait_until([&] { return is_other_relay_serving(); }, kPtime)) << count;
    scheduler.advance_time(2s + 700us);
  }
}

TEST_F(HandoverTest, ActiveStaysThroughOutagesOfTheWholeMediaNetwork) {
  for (const Duration duration : {400ms, 130ms, 70ms, 12ms, 20ms, 40ms}) {
    // The active's link is the last to return.
    faults.cut_network(Plane::media, duration);
    faults.isolate_host(active, Plane::media, duration + 1ms);
    scheduler.advance_time(2s);
    ASSERT_EQ(cluster.get_active_host(), active) << to_milliseconds(duration);
  }
}

TEST_F(HandoverTest, TimeoutOfTheMediaLinkFollowsItsRecentSilences) {
  for (const Duration duration : {8ms, 10ms, 12ms, 14ms, 17ms}) {
    faults.isolate_host(active, Plane::media, duration);
    scheduler.advance_time(2s);
    ASSERT_EQ(cluster.get_active_host(), active) << to_milliseconds(duration);
  }
}

TEST_F(HandoverTest, ActiveStaysWhileNoRelayReachesTheEngines) {
  for (const Duration duration : {40ms, 70ms, 130ms, 400ms}) {
    for (const std::size_t index : {0, 1}) {
      faults.isolate_host(environment.topology.get_engine_host(index), Plane::media, duration);
    }
    scheduler.advance_time(1s);
    EXPECT_EQ(cluster.get_active_host(), active);
  }
}

TEST_F(HandoverTest, ActiveWithoutLinksToTheEnginesHandsOver) {
  const std::vector<HostIndex> standbys = cluster.list_standby_hosts();
  const HostIndex unconnected_host = standbys.front();
  for (const std::size_t index : {0, 1}) {
    faults.cut_link({Plane::control, environment.topology.get_engine_host(index), unconnected_host}, 60s);
  }
  faults.restart_host(unconnected_host, 100ms);
  scheduler.advance_time(2s);
  for (const HostIndex host : {active, standbys.back()}) faults.restart_host(host, 1s);
  scheduler.advance_time(900ms);
  ASSERT_EQ(cluster.get_active_host(), unconnected_host);
  scheduler.advance_time(4s);
  ASSERT_NE(cluster.get_active_host(), unconnected_host);
  EXPECT_EQ(start_call(border.describe_call(1)).outcome, Outcome::ok);
  EXPECT_EQ(get_status().call_count, 2U);
}

class SilentGatewayTest : public HandoverTest {
 protected:
  SilentGatewayTest() : HandoverTest({.gateway = get_host_address(200)}) {}
};

TEST_F(SilentGatewayTest, ActiveThatAloneCannotReachTheEnginesHandsOver) {
  scheduler.advance_time(1s);
  ASSERT_LT(cluster.get_relay(active).get_failover_status().delivery.score, 0.5);
  for (const std::size_t index : {0, 1}) {
    faults.cut_link({Plane::media, active, environment.topology.get_engine_host(index)}, 60s);
  }
  scheduler.advance_time(1200ms);
  const HostIndex successor = cluster.get_active_host();
  EXPECT_NE(successor, active);
  scheduler.advance_time(12s);
  EXPECT_EQ(cluster.get_active_host(), successor);
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

TEST_F(SilentGatewayTest, ActiveStaysWhileNoRelayReachesTheEngines) {
  for (const Duration duration : {40ms, 400ms, 700ms, 3000ms}) {
    for (const std::size_t index : {0, 1}) {
      faults.isolate_host(environment.topology.get_engine_host(index), Plane::media, duration);
    }
    scheduler.advance_time(duration + 2s);
    EXPECT_EQ(cluster.get_active_host(), active);
  }
}

TEST_F(HandoverTest, ActiveThatAloneCannotReachTheSbcsHandsOver) {
  const HostIndex border_host = environment.topology.get_border_host(0);
  faults.cut_link({Plane::media, active, border_host}, 10s);
  faults.cut_link({Plane::media, border_host, active}, 10s);
  scheduler.advance_time(250ms);
  const HostIndex successor = cluster.get_active_host();
  EXPECT_NE(successor, active);
  scheduler.advance_time(12s);
  EXPECT_EQ(cluster.get_active_host(), successor);
}

TEST_F(HandoverTest, ActiveStaysWhileNoRelayReachesTheSbcs) {
  const HostIndex border_host = environment.topology.get_border_host(0);
  for (const Duration duration : {120ms, 170ms, 230ms, 1000ms}) {
    // The active's path is the last to return.
    faults.isolate_host(border_host, Plane::media, duration);
    faults.cut_link({Plane::media, active, border_host}, duration + 100ms);
    scheduler.advance_time(duration + 1s);
    ASSERT_EQ(cluster.get_active_host(), active) << to_milliseconds(duration);
  }
}

TEST_F(HandoverTest, CallsSurviveAnOutageOfThePathToTheirSbc) {
  const Duration duration = control::Config{}.idle_timeout + 3s;
  faults.isolate_host(environment.topology.get_border_host(0), Plane::media, duration);
  scheduler.advance_time(duration - 100ms);
  EXPECT_EQ(get_status().call_count, 1U);
  const std::uint64_t packet_count = environment.checker.get_packet_count();
  scheduler.advance_time(1s);
  EXPECT_GT(environment.checker.get_packet_count(), packet_count + 50);
}

TEST_F(HandoverTest, RelayThatStartsDuringAnOutageOfTheSbcReapsNoCall) {
  const Duration duration = control::Config{}.idle_timeout + 10s;
  faults.isolate_host(environment.topology.get_border_host(0), Plane::media, duration);
  scheduler.advance_time(1s);
  for (const HostIndex standby : cluster.list_standby_hosts()) faults.restart_host(standby, 100ms);
  scheduler.advance_time(3s);
  faults.restart_host(active, 200ms);
  scheduler.advance_time(duration - 4100ms);
  EXPECT_EQ(get_status().call_count, 1U);
}

TEST_F(HandoverTest, ActiveDoesNotReportServingWhileNoPacketArrives) {
  const auto is_serving = [&] {
    return get_status().is_serving &&
           !relay::has_media_outage(cluster.get_relay(cluster.get_active_host()).get_failover_status(), get_status());
  };
  ASSERT_TRUE(is_serving());
  faults.cut_network(Plane::media, 10s);
  scheduler.advance_time(100ms);
  const std::uint64_t packet_count = environment.checker.get_packet_count();
  scheduler.advance_time(5s);
  ASSERT_EQ(environment.checker.get_packet_count(), packet_count);
  // A response needs the lease, so may_serve would not correct the controller's status.
  ASSERT_EQ(execute_request(control::ListCalls{}).outcome, Outcome::ok);
  EXPECT_FALSE(is_serving());
  scheduler.advance_time(6s);
  EXPECT_TRUE(is_serving());
}

TEST_F(HandoverTest, StandbysThatWerePausedUntilACrashTakeOver) {
  for (const HostIndex standby : cluster.list_standby_hosts()) faults.pause_host(standby, 1500ms);
  scheduler.advance_time(1499ms);
  cluster.kill_process(active);
  cluster.kill_process(environment.topology.get_witness_host(0));
  scheduler.advance_time(5s);
  EXPECT_NE(cluster.get_active_host(), active);
}

TEST_F(HandoverTest, StandbyThatIsTheLastVoterIsUnhealthy) {
  const std::vector<HostIndex> standbys = cluster.list_standby_hosts();
  const Topology& topology = environment.topology;
  for (const HostIndex host : {active, standbys.front(), topology.get_witness_host(0), topology.get_witness_host(1)}) {
    cluster.kill_process(host);
  }
  scheduler.advance_time(5s);
  const failover::Member member = cluster.get_relay(standbys.back()).get_member();
  const failover::Status status = cluster.get_relay(standbys.back()).get_failover_status();
  const bool is_healthy = status.role == failover::Role::standby && relay::is_standby_healthy(status, member, member);
  EXPECT_FALSE(is_healthy);
}

TEST_F(HandoverTest, PlannedSwitchoversDoNotDelayTheHandoverForAnUnreachableSbc) {
  for (int count = 0; count < 3; ++count) {
    cluster.get_relay(active).request_switchover();
    ASSERT_TRUE(scheduler.wait_until([&] { return is_other_relay_serving(); }, 1s));
    ASSERT_TRUE(wait_until_settled());
    scheduler.advance_time(2s);
    active = cluster.get_active_host();
  }
  const HostIndex border_host = environment.topology.get_border_host(0);
  faults.cut_link({Plane::media, active, border_host}, 5s);
  faults.cut_link({Plane::media, border_host, active}, 5s);
  scheduler.advance_time(250ms);
  EXPECT_TRUE(is_other_relay_serving());
}

}  // namespace
}  // namespace pomona::simulation
