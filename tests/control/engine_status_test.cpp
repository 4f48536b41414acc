#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

class EngineStatusTest : public ScriptedGroupTest {
 protected:
  auto count_down_engines() {
    return std::ranges::count(get_active().controller.get_status().engines, false, &EngineStatus::is_up);
  }
};

TEST_F(EngineStatusTest, OutageOfAllEnginesIsReportedAndRefusesSetups) {
  create_call(describe_call("a", 1000), 0);
  for (const auto& engine : engines) engine->consumes_media = false;
  advance_time(1100ms);
  EXPECT_EQ(count_down_engines(), 3);
  EXPECT_EQ(execute_request(CreateCall{describe_call("b", 2000)}).outcome, Outcome::no_capacity);
  for (const auto& engine : engines) engine->consumes_media = true;
  advance_time(20ms);
  EXPECT_EQ(count_down_engines(), 0);
  EXPECT_EQ(execute_request(CreateCall{describe_call("b", 2000)}).outcome, Outcome::ok);
}

TEST_F(EngineStatusTest, DeadEngineIsReportedUntilADrainExpires) {
  engines[0]->is_running = false;
  get_active().controller.handle_engine_disconnection(get_active().engine_connections[0]);
  advance_time(1s);
  now += 25h;
  advance_time(1s);
  EXPECT_EQ(count_down_engines(), 1);
  execute_request(SetEngineDraining{"0"});
  advance_time(1s);
  EXPECT_EQ(count_down_engines(), 0);
}

TEST_F(EngineStatusTest, LateRegistrationOnAnAbandonedConnectionKeepsTheCurrentOne) {
  const std::string registration = engines[0]->registration;
  const ConnectionId abandoned_connection{0};
  EXPECT_FALSE(get_active().controller.handle_engine_message(abandoned_connection, registration, now));
  get_active().controller.handle_engine_disconnection(abandoned_connection);
  advance_time(1s);
  EXPECT_EQ(count_down_engines(), 0);
}

TEST_F(EngineStatusTest, DeadEngineIsReportedAfterMergesUntilItRestarts) {
  engines[0]->is_running = false;
  advance_time(1s);
  for (int merge_count = 0; merge_count < 2; ++merge_count) {
    restart_relays();
    advance_time(1s);
    EXPECT_EQ(count_down_engines(), 1);
  }
  start_engine(0);
  advance_time(1s);
  EXPECT_EQ(count_down_engines(), 0);
  EXPECT_EQ(get_active().controller.get_status().engines.size(), kNodeCount);
}

TEST_F(EngineStatusTest, EngineThatAMergeLacksGetsNoCallAndIsReportedAfterTheWait) {
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1});
  for (std::uint16_t port = 1000; port < 1008; port += 2) {
    proto::Call call = describe_call(std::to_string(port), port);
    call.set_is_emergency(true);
    submit_request(CreateCall{call});
  }
  for (int count = 0; count < 500; ++count) {
    advance_time(1ms);
    ASSERT_TRUE(get_table().find_engine(to_underlying(engines[0]->incarnation))->calls.rules.empty());
  }
  EXPECT_EQ(get_table().get_call_count(), 4U);
  now += 6min;
  advance_time(1s);
  EXPECT_EQ(count_down_engines(), 1);
}

TEST_F(EngineStatusTest, RestartedEngineIsListedOnce) {
  create_call(describe_call("a", 1000), 0);
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    start_engine(index);
    engines[index]->consumes_media = false;
  }
  advance_time(3s);
  EXPECT_EQ(get_active().controller.get_status().engines.size(), kNodeCount);
}

}  // namespace
}  // namespace pomona::control
