#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

class ControlOutageTest : public ClusterTest {
 protected:
  void start_outage(Duration duration) {
    for (int count = 0; count < 3; ++count) start_call(border.describe_call(2));
    scheduler.advance_time(100ms);
    faults.cut_link({Plane::control, Network::kAnyHost, Network::kAnyHost}, duration);
  }
};

// The engines change their sources about every 2 s, and each change needs a commit and a receipt.
TEST_F(ControlOutageTest, MinuteWithoutTheControlNetworkLosesNoPacket) {
  start_outage(60s);
  const failover::View view = environment.chosen_views[0];
  environment.checker.set_expectations({.max_gap = 40ms, .forbids_loss = true});
  scheduler.advance_time(62s);
  environment.checker.check_running_gaps();
  EXPECT_EQ(environment.chosen_views[0], view);
  EXPECT_EQ(get_status().counters.engine_failure_count, 0U);
}

TEST_F(ControlOutageTest, CallsSurviveTheLossOfTheActiveAndAnEngineDuringIt) {
  start_outage(10s);
  scheduler.advance_time(3s);
  environment.checker.set_expectations({.max_gap = 200ms});
  cluster.kill_process(cluster.get_active_host());
  cluster.kill_process(environment.topology.get_engine_host(0));
  scheduler.advance_time(2s);
  environment.checker.check_running_gaps();
  EXPECT_GT(get_status().counters.repinned_call_count, 0U);
}

TEST_F(ControlOutageTest, LinksResumeAfterAPauseOfEachRelayAndAMediaOutage) {
  const auto expect_complete_group = [&] {
    scheduler.advance_time(4s);
    EXPECT_EQ(cluster.count_table_holders(0), 3U);
    EXPECT_EQ(std::ranges::count_if(get_status().engines, &control::EngineStatus::is_up), 2);
    environment.checker.set_expectations({.max_gap = 40ms, .forbids_loss = true});
    scheduler.advance_time(3s);
    environment.checker.check_running_gaps();
    environment.checker.set_expectations({});
  };
  start_outage(60s);
  scheduler.advance_time(3s);
  std::vector<HostIndex> hosts = cluster.list_standby_hosts();
  hosts.push_back(cluster.get_active_host());
  for (const HostIndex host : hosts) {
    faults.pause_host(host, 1500ms);
    expect_complete_group();
  }
  faults.cut_network(Plane::media, 1500ms);
  expect_complete_group();
}

// A link can only start over TCP, on the control network.
TEST_F(ControlOutageTest, RelayThatRestartsJoinsWithinASecondOfItsEnd) {
  start_outage(6s);
  // The limit for any crash of a standby: a new source's audio waits for the eviction.
  environment.checker.set_expectations({.max_gap = 100ms, .forbids_loss = true});
  faults.restart_host(cluster.list_standby_hosts().at(0), 200ms);
  scheduler.advance_time(7s);
  environment.checker.check_running_gaps();
  EXPECT_EQ(cluster.count_table_holders(0), 3U);
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(ControlOutageTest, EngineThatRestartsJoinsWithinASecondOfItsEnd) {
  start_outage(6s);
  environment.checker.set_expectations({.max_gap = 300ms});
  faults.restart_host(environment.topology.get_engine_host(0), 200ms);
  scheduler.advance_time(7s);
  environment.checker.check_running_gaps();
  EXPECT_EQ(std::ranges::count_if(get_status().engines, &control::EngineStatus::is_up), 2);
  EXPECT_TRUE(wait_until_settled());
}

// The sessions take longer than the control timeout to pass the media network, and each Keepalive waits behind them.
TEST_F(ControlOutageTest, EngineStaysUpWhileItReceivesTheSessionsOfACrashedOne) {
  for (int count = 0; count < 60; ++count) {
    proto::Call call = border.describe_call(1);
    call.mutable_service()->set_engine_parameters(std::string(30'000, 'x'));
    ASSERT_EQ(start_call(call).outcome, Outcome::ok);
  }
  start_outage(10s);
  for (const Duration delay : {2ms, 5ms, 10ms}) {
    environment.network.impairments[environment.topology.get_engine_host(1)] = {.delay = delay};
    scheduler.advance_time(1s);
  }
  ASSERT_EQ(get_status().counters.engine_failure_count, 0U);
  cluster.kill_process(environment.topology.get_engine_host(0));
  scheduler.advance_time(2s);
  EXPECT_EQ(get_status().counters.engine_failure_count, 1U);
  EXPECT_EQ(cluster.get_engine(1).get_session_count(), 63U);
}

}  // namespace
}  // namespace pomona::simulation
