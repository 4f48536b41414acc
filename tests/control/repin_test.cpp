// A large re-pin, and the calls that overtake it.
#include "control/anchor_queue.hpp"
#include "control/repin_window.hpp"
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

using control::RepinWindow;

TEST(AnchorQueue, ProposalOvertakesOtherLegsButNotItsOwn) {
  control::AnchorQueue queue;
  for (const std::uint32_t slot : {1, 2, 3}) {
    EXPECT_TRUE(queue.offer_proposal({.slot = LegSlot{slot}, .pin_token = PinToken{1}, .follows_repin = true}));
  }
  EXPECT_FALSE(queue.offer_proposal({.slot = LegSlot{4}}));
  EXPECT_TRUE(queue.offer_proposal({.slot = LegSlot{2}, .pin_token = PinToken{2}}));

  std::vector<dataplane::MappingProposal> proposals;
  ASSERT_EQ(queue.take_proposals(2, proposals), 2U);
  EXPECT_EQ(proposals[0].slot, LegSlot{1});
  EXPECT_EQ(proposals[1].pin_token, PinToken{2});
  EXPECT_FALSE(queue.offer_proposal({.slot = LegSlot{2}}));
  EXPECT_EQ(queue.take_proposals(2, proposals), 1U);
  EXPECT_TRUE(queue.is_empty());
}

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

TEST_F(LargeRepinTest, SetupWaitsForOneWindowAtMost) {
  start_repin();
  EXPECT_EQ(count_calls("engine-1"), RepinWindow::kWindowSize / 2);
  EXPECT_EQ(create_emergency_call(1), Outcome::ok);
  EXPECT_GT(count_calls("engine-0"), 0U);

  // The simulation's replication window is smaller than a batch, so each can take a round trip.
  scheduler.advance_time(2 * kCallCount / RepinWindow::kBatchSize * 5ms);
  const auto& events = cluster.get_relay(cluster.get_active_host()).get_events();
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
