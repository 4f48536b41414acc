#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

class CapacityTest : public ClusterTest {
 protected:
  explicit CapacityTest(Topology topology = {.engine_capacities = {6, 4, 4}}) : ClusterTest(std::move(topology)) {}

  // Starts calls until one is refused for capacity, and returns those that were admitted.
  std::vector<proto::Call> fill_engines(bool is_emergency) {
    std::vector<proto::Call> calls;
    while (calls.size() < 200) {
      proto::Call call = border.describe_call(1);
      call.set_is_emergency(is_emergency);
      if (start_call(call).outcome == Outcome::no_capacity) break;
      calls.push_back(call);
    }
    return calls;
  }
};

TEST_F(CapacityTest, ReserveAbsorbsTheLargestEngine) {
  EXPECT_EQ(fill_engines(false).size(), 8U);
  environment.checker.set_expectations({.max_gap = 75ms});
  cluster.kill_process(environment.topology.get_engine_host(0));
  scheduler.advance_time(500ms);
  EXPECT_LE(environment.checker.get_longest_silence(), kPtime + 1ms);
}

// Quotas large enough for consecutive calls to share one allocation.
class LargeCapacityTest : public CapacityTest {
 protected:
  LargeCapacityTest() : CapacityTest({.engine_capacities = {20030, 15050, 15050}, .virtual_port_count = 8192}) {}

  std::size_t count_admitted_calls(std::uint32_t cost, bool is_emergency) {
    for (std::size_t count = 0;; ++count) {
      proto::Call call = border.describe_call(1);
      call.set_cost(cost);
      call.set_is_emergency(is_emergency);
      if (execute_request(control::CreateCall{call}).outcome != Outcome::ok) return count;
    }
  }
};

TEST_F(LargeCapacityTest, AdmissionStopsExactlyAtTheReserveAndAtTheQuotas) {
  EXPECT_EQ(count_admitted_calls(20, false), 2 * (15050U / 20));
  count_admitted_calls(20, true);
  for (const control::EngineStatus& engine : get_status().engines) EXPECT_EQ(engine.load, engine.quota / 20 * 20);
}

class FragmentationTest : public CapacityTest, public testing::WithParamInterface<std::vector<std::uint32_t>> {
 protected:
  FragmentationTest() : CapacityTest({.engine_capacities = {300, 300, 300}}) {}
};

TEST_P(FragmentationTest, ReserveHoldsWholeCalls) {
  std::uint32_t load = 0;
  for (std::size_t index = 0; index < 200; ++index) {
    proto::Call call = border.describe_call(1);
    call.set_cost(GetParam()[index % GetParam().size()]);
    if (execute_request(control::CreateCall{call}).outcome == Outcome::ok) load += call.cost();
  }
  EXPECT_GE(load, 600 - 2 * std::ranges::max(GetParam()));
  cluster.kill_process(environment.topology.get_engine_host(0));
  scheduler.advance_time(1500ms);
  EXPECT_EQ(get_status().unpinned_call_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Costs, FragmentationTest,
                         testing::ValuesIn(std::vector<std::vector<std::uint32_t>>{
                             {8}, {200}, {7, 11}, {1, 40}, {6, 9, 64}}));

TEST_F(LargeCapacityTest, OverdueCallsMoveInBatches) {
  const std::int64_t call_count = count_admitted_calls(8, false);
  for (const int index : {0, 1, 2}) faults.restart_host(environment.topology.get_engine_host(index), 2s);
  std::int64_t previous_count = 0;
  std::int64_t move_count = 0;
  for (int step = 0; step < 3000; ++step) {
    scheduler.advance_time(1ms);
    const std::int64_t count = get_status().unpinned_call_count;
    EXPECT_LE(std::abs(count - previous_count), 3000);
    move_count += std::abs(count - std::exchange(previous_count, count));
  }
  EXPECT_EQ(move_count, 2 * call_count);
}

TEST_F(CapacityTest, RefusalIsImmediate) {
  fill_engines(false);
  const TimePoint start_time = scheduler.get_time();
  EXPECT_EQ(start_call(border.describe_call(1)).outcome, Outcome::no_capacity);
  EXPECT_LE(scheduler.get_time() - start_time, 2ms);
}

TEST_F(CapacityTest, CallsThatFitNowhereWaitAndEmergencyCallsReturnFirst) {
  fill_engines(false);
  const std::vector<proto::Call> emergency_calls = fill_engines(true);
  ASSERT_EQ(emergency_calls.size(), 6U);
  faults.restart_host(environment.topology.get_engine_host(0), 3s);
  faults.restart_host(environment.topology.get_engine_host(1), 4s);
  faults.restart_host(environment.topology.get_engine_host(2), 4s);
  scheduler.advance_time(2900ms);
  EXPECT_EQ(get_status().unpinned_call_count, 14U);
  scheduler.advance_time(500ms);
  for (const proto::Call& call : emergency_calls) EXPECT_EQ(get_call(call).engine_name, "engine-0");
  EXPECT_TRUE(wait_until_settled());
  EXPECT_EQ(get_status().unpinned_call_count, 0U);
}

TEST_F(CapacityTest, EngineThatResumesLosesItsStaleSessions) {
  fill_engines(false);
  ASSERT_GT(cluster.get_engine(0).get_session_count(), 0U);
  faults.pause_host(environment.topology.get_engine_host(0), 3s);
  scheduler.advance_time(3500ms);
  EXPECT_EQ(cluster.get_engine(0).get_session_count(), 0U);
  EXPECT_TRUE(cluster.is_settled());
}

class DrainTest : public CapacityTest {
 protected:
  void SetUp() override {
    CapacityTest::SetUp();
    ASSERT_EQ(execute_request(control::SetEngineDraining{"engine-0"}).outcome, Outcome::ok);
  }

  // Returns the number of sessions on engine-0 once the faults have ended and the group is full.
  std::size_t count_sessions_after_faults() {
    scheduler.advance_time(faults.get_remaining_time() + 1s);
    EXPECT_TRUE(cluster.is_settled());
    fill_engines(false);
    return cluster.get_engine(0).get_session_count();
  }

  const HostIndex engine_host = environment.topology.get_engine_host(0);
};

TEST_F(DrainTest, LastsAcrossARejoinAndATakeoverUntilItIsResumed) {
  // The engine registers again, with an active that has not drained it.
  environment.drops_link_datagrams = true;
  faults.isolate_host(engine_host, Plane::control, 8s);
  faults.restart_host(cluster.get_active_host(), 200ms);
  EXPECT_EQ(count_sessions_after_faults(), 0U);
  ASSERT_EQ(execute_request(control::SetEngineDraining{"engine-0", false}).outcome, Outcome::ok);
  EXPECT_GT(count_sessions_after_faults(), 0U);
}

TEST_F(DrainTest, EndsWithARestart) {
  faults.restart_host(engine_host, 1s);
  EXPECT_GT(count_sessions_after_faults(), 0U);
}

class SharedPoolTest : public CapacityTest {
 protected:
  SharedPoolTest() : CapacityTest({.group_count = 2, .engine_capacities = {40, 40, 40, 40}}) {}
};

TEST_F(SharedPoolTest, BusyGroupGetsOnlyItsShare) { EXPECT_EQ(fill_engines(false).size(), (160 - 40) / 2); }

TEST_F(SharedPoolTest, RequestToTheWrongGroupNamesTheRightOne) {
  const Response response = execute_request(control::CreateCall{cluster.get_border(1).describe_call(1)});
  EXPECT_EQ(response.outcome, Outcome::wrong_group);
  EXPECT_EQ(response.owner_group, GroupId{1});
}

class ContendedPoolTest : public CapacityTest {
 protected:
  ContendedPoolTest()
      : CapacityTest({.group_count = 2, .engine_capacities = {300, 300, 300}, .virtual_port_count = 8192}) {}

  // Sets up calls in `group` until it has `max_count` or has refused 8. Returns their number.
  std::size_t add_calls(std::size_t group, std::size_t max_count) {
    std::size_t count = 0;
    for (std::size_t refusal_count = 0; count < max_count && refusal_count < 8;) {
      Border& client = cluster.get_border(group);
      std::optional<Outcome> outcome;
      client.send_request(control::CreateCall{client.describe_call(1)},
                          [&](const Response& response) { outcome = response.outcome; });
      scheduler.wait_until([&] { return outcome.has_value(); }, 5s);
      ++(outcome.value() == Outcome::ok ? count : refusal_count);
      if (outcome != Outcome::ok) scheduler.advance_time(control::Config{}.admission_timeout);
    }
    return count;
  }

  void set_weights(const std::vector<std::uint32_t>& weights) {
    for (std::size_t index = 0; index < 3; ++index) cluster.get_engine(index).set_group_weights(weights);
    scheduler.advance_time(100ms);
  }

  std::uint64_t count_unpinned_calls_after_crash() {
    cluster.kill_process(environment.topology.get_engine_host(0));
    scheduler.advance_time(3s);
    return get_status().unpinned_call_count +
           cluster.get_relay(cluster.get_active_host(1)).get_status().unpinned_call_count;
  }
};

TEST_F(ContendedPoolTest, ReservesOfTheGroupsAddUpToOneEngine) {
  set_weights({11, 1});
  EXPECT_EQ(add_calls(0, 600), 550U);
  EXPECT_EQ(add_calls(1, 200), 50U);
  EXPECT_EQ(count_unpinned_calls_after_crash(), 0U);
}

// The simulated engines throw if their load exceeds their capacity.
TEST_F(ContendedPoolTest, RaisedWeightGetsOnlyWhatTheOtherGroupsCallsAndReserveLeave) {
  set_weights({11, 1});
  ASSERT_EQ(add_calls(0, 540), 540U);
  set_weights({1, 11});
  EXPECT_EQ(add_calls(0, 1), 0U);
  EXPECT_NEAR(add_calls(1, 600), 60, 3);
  EXPECT_EQ(get_status().call_count, 540U);
  EXPECT_EQ(count_unpinned_calls_after_crash(), 0U);
}

TEST_F(ContendedPoolTest, ReserveHoldsWhileTheWeightsChangeOneEngineAtATime) {
  set_weights({299, 1});
  ASSERT_EQ(add_calls(0, 550), 550U);
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.get_engine(index).set_group_weights({1, 1});
    scheduler.advance_time(200ms);
    add_calls(1, 300);
  }
  EXPECT_EQ(count_unpinned_calls_after_crash(), 0U);
}

TEST_F(ContendedPoolTest, RetainedQuotaGoesToTheCallsOfAGroupThatHadOnlyTheFailedEngine) {
  set_weights({1000, 1});
  ASSERT_EQ(add_calls(0, 450), 450U);
  cluster.get_engine(0).set_group_weights({1, 1});
  scheduler.advance_time(200ms);
  ASSERT_EQ(add_calls(1, 300), 150U);
  set_weights({1, 1});
  EXPECT_EQ(count_unpinned_calls_after_crash(), 0U);
}

TEST_F(ContendedPoolTest, GroupReleasesItsRetainedQuotaAsItsCallsEnd) {
  set_weights({11, 1});
  std::vector<proto::Call> calls(450);
  for (proto::Call& call : calls)
    ASSERT_EQ(execute_request(control::CreateCall{call = border.describe_call(1)}).outcome, Outcome::ok);
  set_weights({1, 1});
  for (; calls.size() > 290; calls.pop_back())
    border.send_request(control::DeleteCall{calls.back().id()}, [](const Response&) {});
  scheduler.advance_time(500ms);
  EXPECT_EQ(add_calls(1, 600), 300U);
  EXPECT_EQ(add_calls(0, 600), 10U);
}

TEST_F(ContendedPoolTest, GroupThatIsCutOffKeepsItsQuotaWhileTheWeightsChange) {
  ASSERT_EQ(add_calls(0, 30), 30U);
  for (std::size_t relay = 0; relay < 3; ++relay) faults.pause_host(environment.topology.get_relay_host(0, relay), 20s);
  set_weights({1, 11});
  EXPECT_EQ(add_calls(1, 600), 300U);
  scheduler.advance_time(21s);
  EXPECT_EQ(add_calls(1, 600), 250U);
}

class LargePoolTest : public CapacityTest {
 protected:
  static constexpr std::size_t kGroupCount = 6;

  LargePoolTest()
      : CapacityTest({.group_count = kGroupCount, .relay_count = 2, .engine_capacities = std::vector(64, 40U)}) {}

  std::vector<control::EngineStatus> list_memberships() {
    std::vector<control::EngineStatus> memberships;
    for (std::size_t group = 0; group < kGroupCount; ++group) {
      std::ranges::copy(cluster.get_relay(cluster.get_active_host(group)).get_status().engines,
                        std::back_inserter(memberships));
    }
    return memberships;
  }
};

TEST_F(LargePoolTest, RestartedEngineServesEveryGroupAndIsDownInNone) {
  scheduler.advance_time(2s);
  for (const std::size_t index : {0, 1, 2}) faults.restart_host(environment.topology.get_engine_host(index), 500ms);
  scheduler.advance_time(12s);
  const std::vector<control::EngineStatus> memberships = list_memberships();
  EXPECT_TRUE(std::ranges::all_of(memberships, &control::EngineStatus::is_up));
  EXPECT_EQ(std::ranges::count(memberships, "engine-0", &control::EngineStatus::name), kGroupCount);
}

}  // namespace
}  // namespace pomona::simulation
