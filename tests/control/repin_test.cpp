// A large re-pin, and the calls that overtake it.
#include "control/engines/repin_window.hpp"
#include "tests/control/cluster_fixture.hpp"
#include "tests/control/discarded_effects.hpp"
#include "tests/support/engine_registration.hpp"

namespace pomona::simulation {
namespace {

using control::RepinWindow;

// engine-0 has kCallCount calls of two legs, and engine-1 has room for them and one more.
class LargeRepinTest : public ClusterTest {
 protected:
  static constexpr std::uint32_t kCallCount = 3 * RepinWindow::kWindowSize / 2;

  LargeRepinTest() : ClusterTest({.engine_capacities = {kCallCount, kCallCount + 1}, .virtual_port_count = 50000}) {}

  void SetUp() override {
    ClusterTest::SetUp();
    execute_request(control::SetEngineDraining{"engine-1"});
    for (std::size_t count = 0; count < kCallCount; ++count) {
      border.send_request(control::CreateCall{border.describe_call(2)}, [](const Response&) {});
    }
    execute_request(control::SetEngineDraining{"engine-1", false});
    ASSERT_EQ(count_calls("engine-0"), kCallCount);
    // All calls have started at one instant. Their first anchors would otherwise be ahead of the re-pin in the log.
    scheduler.advance_time(kPtime);
  }

  std::uint32_t count_calls(std::string_view engine_name) {
    const control::Status status = get_status();
    return std::ranges::find(status.engines, engine_name, &control::EngineStatus::name)->call_count;
  }

  // Stalls the media of engine-0, and returns once its first calls have moved. A commit takes 4 ms.
  void start_repin() {
    environment.network.impairments[cluster.list_standby_hosts().front()] = {.delay = 2ms};
    faults.stall_media(0, 1s);
    ASSERT_TRUE(scheduler.wait_until([&] { return count_calls("engine-0") < kCallCount; }, 100ms));
  }

  Outcome create_emergency_call(std::uint32_t cost) {
    proto::Call call = border.describe_call(1);
    call.set_is_emergency(true);
    call.set_cost(cost);
    return execute_request(control::CreateCall{call}).outcome;
  }
};

// The re-pin has three windows, and a setup needs two commits.
TEST_F(LargeRepinTest, SetupWaitsForOneWindowPerCommitAtMost) {
  start_repin();
  EXPECT_EQ(count_calls("engine-1"), RepinWindow::kWindowSize / 2);
  EXPECT_EQ(create_emergency_call(1), Outcome::ok);
  // The event follows the commit of the last batch.
  const auto& events = cluster.get_relay(cluster.get_active_host()).get_events();
  EXPECT_EQ(std::ranges::count(events, control::Event::Type::repin, &control::Event::type), 0);

  // The simulation's replication window is smaller than a batch, so each can take a round trip.
  scheduler.advance_time(2 * kCallCount / RepinWindow::kBatchSize * 5ms);
  EXPECT_EQ(std::ranges::count(events, control::Event::Type::repin, &control::Event::type), 1);
  EXPECT_EQ(get_status().counters.repinned_call_count, kCallCount);
}

TEST_F(LargeRepinTest, EachBatchOfPinsExtendsTheHoldOfTheSilentEngine) {
  const std::vector<EngineIndex>& held_engines = cluster.get_relay(cluster.get_active_host()).held_engines;
  const control::Status status = get_status();
  const EngineIndex silent_engine = status.engines.front().name == "engine-0" ? EngineIndex{0} : EngineIndex{1};
  start_repin();
  scheduler.advance_time(200ms);
  EXPECT_EQ(held_engines, std::vector(2UL * kCallCount / RepinWindow::kBatchSize, silent_engine));
}

TEST_F(LargeRepinTest, MovesDoNotUseRoomThatANewCallHasTaken) {
  start_repin();
  EXPECT_EQ(create_emergency_call(11), Outcome::ok);
  scheduler.advance_time(100ms);
  EXPECT_EQ(count_calls("engine-0"), 10U);
}

TEST_F(LargeRepinTest, EngineThatResumesKeepsItsRemainingCalls) {
  start_repin();
  cluster.get_engine(0).media_stalled_until = {};
  scheduler.advance_time(100ms);
  EXPECT_GT(count_calls("engine-0"), 0U);
  EXPECT_TRUE(std::ranges::all_of(get_status().engines, &control::EngineStatus::is_up));
}

// The active commits sessions, and fails before any of them reaches its engine.
class UndeliveredSessionTest : public ClusterTest {
 protected:
  static constexpr std::size_t kEngineCount = 20;
  static constexpr std::size_t kCallCount = 20 * kEngineCount;

  UndeliveredSessionTest() : ClusterTest({.engine_capacities = std::vector<std::uint32_t>(kEngineCount, 100)}) {}

  void SetUp() override {
    ClusterTest::SetUp();
    for (std::size_t count = 0; count < kCallCount; ++count) start_call(border.describe_call(1));
    previous_active = cluster.get_active_host();
  }

  void cut_engine_connections() {
    environment.drops_link_datagrams = true;
    for (std::size_t index = 0; index < kEngineCount; ++index) {
      faults.cut_link({Plane::control, previous_active, environment.topology.get_engine_host(index)}, 10s);
    }
  }

  void kill_active() {
    cluster.kill_process(previous_active);
    ASSERT_TRUE(scheduler.wait_until(
        [&] { return cluster.get_active_host() != previous_active && get_status().is_serving; }, 1s));
  }

  // Excludes engine-0.
  std::size_t count_sessions() {
    std::size_t count = 0;
    for (std::size_t index = 1; index < kEngineCount; ++index) count += cluster.get_engine(index).get_session_count();
    return count;
  }

  HostIndex previous_active = 0;
};

TEST_F(UndeliveredSessionTest, SessionsOfARepinDoNotWaitForTheActivationDelay) {
  cut_engine_connections();
  cluster.kill_process(environment.topology.get_engine_host(0));
  ASSERT_TRUE(scheduler.wait_until([&] { return get_status().counters.repinned_call_count > 0; }, 100ms));
  ASSERT_LT(count_sessions(), kCallCount);
  kill_active();
  scheduler.advance_time(5ms);
  EXPECT_EQ(count_sessions(), kCallCount);
}

TEST(EngineLinks, RepinDefersActivationForALimitedTime) {
  struct CountingEffects : control::DiscardedEffects {
    void send_to_engine(control::ConnectionId /*connection*/, std::string /*message*/) override { ++message_count; }
    std::size_t message_count = 0;
  } effects;
  const control::Config config{.virtual_endpoints = {.address_count = 1, .port_count = 128}};
  control::ResponseQueue responses(config, effects);
  control::ReplicatedTable state(config, responses);
  control::EngineOutbox outbox(effects);
  control::EngineLinks links(config, state, outbox, effects);
  proto::EngineMessage message;
  *message.mutable_registration() = test::make_registration(0, 100);
  ASSERT_TRUE(links.handle_message({}, message));
  links.activate_links(Epoch{1});

  Duration delay{};
  for (; effects.message_count == 0 && delay < 1s; delay += 3ms) {
    links.defer_activation();
    links.finish_round(3ms, /*has_waiting_requests=*/false);
  }
  EXPECT_GT(delay, 50ms);
  EXPECT_LT(delay, 150ms);
}

TEST(RepinWindow, HasPriorityWhileItIsOpenOrAboutToCommit) {
  RepinWindow window;
  const TimePoint now{1s};
  EXPECT_FALSE(window.has_priority(/*has_planned_moves=*/false, now));
  window.record_batch(RepinWindow::kBatchSize, now);
  EXPECT_TRUE(window.has_priority(/*has_planned_moves=*/true, now));
  EXPECT_TRUE(window.has_priority(/*has_planned_moves=*/false, now));
  window.record_commit(RepinWindow::kBatchSize, 7);
  EXPECT_FALSE(window.has_priority(/*has_planned_moves=*/false, now));
  window.record_batch(RepinWindow::kWindowSize, now);
  EXPECT_FALSE(window.has_priority(/*has_planned_moves=*/true, now));
}

TEST(RepinWindow, ALongRepinLosesItsPriority) {
  RepinWindow window;
  const TimePoint start_time{1s};
  for (Duration offset{}; offset < 300ms; offset += 30ms) {
    window.record_batch(1, start_time + offset);
    EXPECT_EQ(window.has_priority(/*has_planned_moves=*/true, start_time + offset), offset < 100ms);
  }
}

TEST(RepinWindow, FullWindowOpensWithABarrierOrAfterATimeout) {
  RepinWindow window;
  const TimePoint now{1s};
  window.record_batch(RepinWindow::kWindowSize, now);
  window.record_commit(RepinWindow::kWindowSize, 7);
  window.handle_barrier(6);
  EXPECT_EQ(window.get_next_batch_time(), now + 5ms);
  window.handle_barrier(7);
  EXPECT_LE(window.get_next_batch_time(), now);
}

}  // namespace
}  // namespace pomona::simulation
