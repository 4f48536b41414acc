#include "tests/control/cluster_fixture.hpp"
#include "tests/simulation/random_run.hpp"

namespace pomona::simulation {
namespace {

class FencingTest : public ClusterTest {
 protected:
  using ClusterTest::ClusterTest;

  // Returns the previous active, which resumes with queued media and cannot learn that it was replaced.
  HostIndex create_zombie(bool stops_clock = false) {
    // One setup per millisecond, so that media arrives at every phase of a ptime.
    for (int count = 0; count < 20; ++count) start_call(border.describe_call(1));
    scheduler.advance_time(100ms);
    const HostIndex zombie = cluster.get_active_host();
    faults.pause_host(zombie, 200ms);
    if (stops_clock) cluster.get_process(zombie).clock_offset -= 200ms;
    faults.isolate_host(zombie, Plane::control, 1s);
    scheduler.advance_time(8ms);
    faults.cut_link({Plane::media, Network::kAnyHost, zombie}, 1s);
    scheduler.advance_time(400ms);
    EXPECT_NE(cluster.get_active_host(), zombie);
    return zombie;
  }
};

// The checker fails the test if a stale frame passes the guard. tools/check_mutations.py reads the printed count.
TEST_F(FencingTest, GuardDeliversNoPacketOfAZombie) {
  create_zombie();
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
  fmt::print("fenced_packet_count={}\n", environment.fenced_packet_count);
}

// As in a paused virtual machine: the lease still looks valid.
TEST_F(FencingTest, GuardStopsAZombieWhoseClockStoodStill) {
  create_zombie(/*stops_clock=*/true);
  EXPECT_GT(environment.fenced_packet_count, 0U);
}

TEST_F(FencingTest, ZombieNeverAnswersFromItsStaleTable) {
  const HostIndex zombie = create_zombie();
  std::optional<Outcome> outcome;
  cluster.get_relay(zombie).submit_request(control::GetCall{"1"},
                                           [&](const Response& response) { outcome = response.outcome; });
  scheduler.advance_time(2s);
  EXPECT_EQ(outcome, Outcome::not_active);
}

TEST_F(FencingTest, SetupIsNotAcknowledgedBeforeTheStandbysHaveIt) {
  const HostIndex active = cluster.get_active_host();
  environment.drops_link_datagrams = true;
  faults.cut_link({Plane::control, active, Network::kAnyHost}, 1s);
  const proto::Call call = border.describe_call(1);
  ASSERT_EQ(start_call(call).outcome, Outcome::ok);
  cluster.kill_process(active);
  EXPECT_EQ(execute_request(control::GetCall{call.id()}).outcome, Outcome::ok);
}

TEST_F(FencingTest, CallsSurviveTheLossOfAStandbyAndAWitnessBehindAGuard) {
  start_call(border.describe_call(1));
  scheduler.advance_time(100ms);
  faults.isolate_host(environment.topology.get_witness_host(0), Plane::control, 1s);
  cluster.kill_process(cluster.list_standby_hosts().front());
  scheduler.advance_time(200ms);
  const std::uint64_t packet_count = environment.checker.get_packet_count();
  scheduler.advance_time(500ms);
  EXPECT_GE(environment.checker.get_packet_count() - packet_count, 500ms / kPtime);
}

class UnguardedFencingTest : public FencingTest {
 protected:
  UnguardedFencingTest() : FencingTest({.has_guard = false}) {}
};

TEST_F(UnguardedFencingTest, LeaseAloneSilencesAZombie) {
  create_zombie();
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

TEST(Simulation, SeedReplaysExactly) {
  const RunResult first = run_seed(7);
  EXPECT_GT(first.packet_count, 0U);
  EXPECT_EQ(run_seed(7), first);
  EXPECT_NE(run_seed(8), first);
}

}  // namespace
}  // namespace pomona::simulation
