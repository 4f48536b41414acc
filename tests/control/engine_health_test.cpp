// Admission and re-pins while engines are briefly silent, unreachable or not yet known to be dead.
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

class EngineHealthTest : public ClusterTest {
 protected:
  EngineHealthTest() : ClusterTest({.engine_capacities = {10, 10, 10}}) {}

  // Returns the name of each call's engine, and fails the test if a call is refused.
  std::vector<std::string> start_calls(std::size_t call_count) {
    std::vector<std::string> engine_names;
    while (engine_names.size() < call_count) {
      const Response response = start_call(border.describe_call(1));
      EXPECT_EQ(response.outcome, Outcome::ok) << response.message;
      engine_names.push_back(response.calls.at(0).engine_name);
    }
    return engine_names;
  }

  // Leaves engine-0 without calls, so that placement prefers it.
  void load_other_engines() {
    execute_request(control::SetEngineDraining{"engine-0"});
    start_calls(4);
    execute_request(control::SetEngineDraining{"engine-0", false});
  }

  const HostIndex engine_host = environment.topology.get_engine_host(0);
};

// Without a lease no engine gets media, but the delayed replies still show progress.
TEST_F(EngineHealthTest, LeaseLapseFailsNoEngineIfAnotherOnesRepliesAreDelayed) {
  const auto count_failures = [&] {
    return std::ranges::count_if(cluster.get_relay(cluster.get_active_host()).get_events(), [](const auto& event) {
      return event.type == control::Event::Type::engine_down && event.subject == "engine-0";
    });
  };
  for (const std::size_t index : {1, 2}) {
    environment.network.impairments[environment.topology.get_engine_host(index)].delay = 60ms;
    scheduler.advance_time(1s);
  }
  scheduler.advance_time(30s);
  ASSERT_EQ(count_failures(), 0);
  pause_witnesses(200ms);
  for (const HostIndex standby : cluster.list_standby_hosts()) faults.pause_host(standby, 200ms);
  scheduler.advance_time(1s);
  EXPECT_EQ(count_failures(), 0);
}

// The other voters are too few to replace it.
TEST_F(EngineHealthTest, ActiveThatWasCutOffFailsNoEngineOnItsReturn) {
  start_calls(3);
  const HostIndex host = cluster.get_active_host();
  pause_witnesses(600ms);
  for (const Plane plane : {Plane::control, Plane::media}) faults.isolate_host(host, plane, 600ms);
  scheduler.advance_time(1s);
  ASSERT_EQ(cluster.get_active_host(), host);
  EXPECT_EQ(get_status().counters.engine_failure_count, 0U);
}

class ManyEnginesTest : public ClusterTest {
 protected:
  ManyEnginesTest() : ClusterTest({.engine_capacities = std::vector<std::uint32_t>(100, 10)}) {}
};

TEST_F(ManyEnginesTest, FewerProbesDelayDetectionByAtMostOneRound) {
  ASSERT_EQ(start_call(border.describe_call(1)).outcome, Outcome::ok);
  scheduler.advance_time(100ms);
  cluster.kill_process(environment.topology.get_engine_host(0));
  scheduler.advance_time(20ms);
  EXPECT_EQ(get_status().counters.engine_failure_count, 0U);
  scheduler.advance_time(14ms);
  EXPECT_EQ(get_status().counters.engine_failure_count, 1U);
}

TEST_F(EngineHealthTest, FlappingEngineCausesNoRefusal) {
  // With one engine down, 10 calls are admissible.
  start_calls(12);
  for (std::size_t count = 1; count <= 6; ++count) {
    faults.pause_host(engine_host, 200ms);
    scheduler.advance_time(100ms);
    ASSERT_EQ(get_status().counters.engine_failure_count, count);
    const TimePoint start_time = scheduler.get_time();
    EXPECT_THAT(start_calls(1), testing::Each(testing::Ne("engine-0")));
    EXPECT_LE(scheduler.get_time() - start_time, 140ms);
    scheduler.advance_time(10ms);
  }
}

TEST_F(EngineHealthTest, SetupDoesNotWaitForTheActivationDelayOfATakeover) {
  start_calls(3);
  const HostIndex previous_host = cluster.get_active_host();
  cluster.kill_process(previous_host);
  ASSERT_TRUE(
      scheduler.wait_until([&] { return cluster.get_active_host() != previous_host && get_status().is_serving; }, 1s));
  std::optional<Outcome> outcome;
  cluster.get_relay(cluster.get_active_host())
      .submit_request(control::CreateCall{border.describe_call(1)},
                      [&](const Response& response) { outcome = response.outcome; });
  scheduler.advance_time(10ms);
  EXPECT_EQ(outcome, Outcome::ok);
}

TEST_F(EngineHealthTest, CrashedEngineIsDownWithin16Ms) {
  start_calls(3);
  scheduler.advance_time(100ms);
  cluster.kill_process(engine_host);
  scheduler.advance_time(16ms);
  EXPECT_EQ(get_status().counters.engine_failure_count, 1U);
}

TEST_F(EngineHealthTest, EngineThatFailsWithTheActiveCostsNoSecondTimeout) {
  start_calls(3);
  scheduler.advance_time(100ms);
  const HostIndex previous_host = cluster.get_active_host();
  cluster.kill_process(previous_host);
  cluster.kill_process(engine_host);
  ASSERT_TRUE(
      scheduler.wait_until([&] { return cluster.get_active_host() != previous_host && get_status().is_serving; }, 1s));
  scheduler.advance_time(7ms);
  EXPECT_EQ(get_status().counters.engine_failure_count, 1U);
}

TEST_F(EngineHealthTest, CrashedEngineDoesNotOpenTheReserve) {
  start_calls(12);
  cluster.kill_process(engine_host);
  scheduler.advance_time(50ms);
  EXPECT_EQ(start_call(border.describe_call(1)).outcome, Outcome::no_capacity);
  scheduler.advance_time(200ms);
  const TimePoint start_time = scheduler.get_time();
  EXPECT_EQ(start_call(border.describe_call(1)).outcome, Outcome::no_capacity);
  EXPECT_LE(scheduler.get_time() - start_time, 2ms);
}

TEST_F(EngineHealthTest, ShortOutageOfTheMediaPathMovesNoCall) {
  start_calls(6);
  faults.isolate_host(engine_host, Plane::media, 45ms);
  scheduler.advance_time(200ms);
  EXPECT_EQ(get_status().counters.engine_failure_count, 0U);
}

TEST_F(ManyEnginesTest, SuspectEngineGetsNoRepinnedCall) {
  // Among equally loaded engines, placement takes the first.
  const std::vector<control::EngineStatus> engines = get_status().engines;
  ASSERT_EQ(start_call(border.describe_call(1)).calls.at(0).engine_name, engines[0].name);
  scheduler.advance_time(100ms);
  for (const control::EngineStatus& engine : {engines[0], engines[1]}) {
    cluster.kill_process(to_underlying(engine.media_address) - to_underlying(kFirstHostAddress));
    scheduler.advance_time(8ms);
  }
  scheduler.advance_time(300ms);
  EXPECT_EQ(get_status().counters.repinned_call_count, 1U);
}

TEST_F(EngineHealthTest, SetupThatReachesNoEngineIsRefused) {
  for (const char* name : {"engine-1", "engine-2"}) execute_request(control::SetEngineDraining{name});
  faults.pause_host(engine_host, 10s);
  EXPECT_EQ(execute_request(control::CreateCall{border.describe_call(1)}).outcome, Outcome::no_capacity);
  EXPECT_EQ(get_status().call_count, 0U);
}

TEST_F(EngineHealthTest, SuspectEngineGetsNoNewCall) {
  load_other_engines();
  cluster.kill_process(engine_host);
  scheduler.advance_time(10ms);
  EXPECT_THAT(start_calls(1), testing::Each(testing::Ne("engine-0")));
  EXPECT_EQ(get_status().counters.engine_failure_count, 0U);
}

TEST_F(EngineHealthTest, EngineThatOwesAControlAnswerGetsNoNewCall) {
  load_other_engines();
  environment.drops_link_datagrams = true;
  faults.isolate_host(engine_host, Plane::control, 1s);
  scheduler.advance_time(70ms);
  EXPECT_THAT(start_calls(3), testing::Each(testing::Ne("engine-0")));
  EXPECT_EQ(get_status().counters.engine_failure_count, 0U);
}

TEST_F(EngineHealthTest, EngineThatDiedWhileTheRelaysWerePausedGetsNoNewCall) {
  load_other_engines();
  for (const HostIndex host : {0, 1, 2}) faults.pause_host(host, 400ms);
  cluster.kill_process(engine_host);
  scheduler.advance_time(399ms);
  EXPECT_THAT(start_calls(3), testing::Each(testing::Ne("engine-0")));
}

class ServiceTimeTest : public EngineHealthTest {
 protected:
  void SetUp() override {
    EngineHealthTest::SetUp();
    start_time = scheduler.get_time();
  }

  // Returns by how much the start of the service on the call's engine follows `start_time`.
  double measure_start_delay_ms() {
    const EngineProcess& engine = cluster.get_engine(get_engine_index(call));
    const engine::SessionDescription* session = engine.find_session(get_number(call));
    check_promise(session != nullptr, "P1: the call's engine has no session");
    return to_milliseconds(scheduler.get_time() - start_time - (engine.read_clock() - session->start_time));
  }

  const proto::Call call = border.describe_call(1);
  TimePoint start_time;
};

TEST_F(ServiceTimeTest, IsKeptWhenARepinWaitsForItsCommit) {
  start_call(call);
  cluster.kill_process(environment.topology.get_engine_host(get_engine_index(call)));
  faults.pause_host(cluster.list_standby_hosts().front(), 2s);
  pause_witnesses(2s);
  scheduler.advance_time(2500ms);
  EXPECT_NEAR(measure_start_delay_ms(), 0, 10);
}

TEST_F(ServiceTimeTest, IsKeptWhenASessionWaitsForAPausedEngine) {
  start_call(call);
  for (std::size_t index = 0; index < environment.topology.engine_capacities.size(); ++index) {
    faults.pause_host(environment.topology.get_engine_host(index), 80ms);
  }
  execute_request(control::SetEngineDraining{fmt::format("engine-{}", get_engine_index(call)), true});
  scheduler.advance_time(100ms);
  EXPECT_EQ(get_status().counters.repinned_call_count, 1U);
  EXPECT_NEAR(measure_start_delay_ms(), 0, 10);
}

TEST_F(ServiceTimeTest, OfANewCallExcludesTheWaitForItsCommit) {
  faults.pause_host(cluster.list_standby_hosts().front(), 300ms);
  pause_witnesses(300ms);
  start_call(call);
  scheduler.advance_time(10ms);
  EXPECT_GT(measure_start_delay_ms(), 290);
}

}  // namespace
}  // namespace pomona::simulation
