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

TEST_F(EngineStatusTest, DeadEngineIsReportedAfterAllRelaysRestart) {
  engines[0]->is_running = false;
  advance_time(1s);
  ASSERT_EQ(count_down_engines(), 1);
  restart_relays();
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
