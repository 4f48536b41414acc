// Requests while engines are unreachable.
#include <gtest/gtest-spi.h>

#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

class EngineOutageTest : public ScriptedGroupTest {
 protected:
  EngineOutageTest() { create_call(describe_call("a", 1000), 0); }

  UpdateCall make_update(std::uint16_t port) {
    return {describe_call("a", port), get_rule("a").version, {}, Fingerprint{7}, /*waits_for_drain=*/false};
  }

  void replace_active_without_probe_replies() {
    for (const auto& engine : engines) engine->answers_probes = false;
    get_active().is_running = false;
    start_epoch(1, /*needs_merge=*/false, {2});
    wait_until_serving();
  }
};

TEST_F(EngineOutageTest, OnlyATeardownWithADrainWaitsForTheFence) {
  replace_active_without_probe_replies();
  const RequestId without_drain = submit_request(DeleteCall{"a", Fingerprint{8}, /*waits_for_drain=*/false});
  const RequestId read = submit_request(GetCall{"a"});
  const RequestId with_drain = submit_request(DeleteCall{"a"});
  advance_time(2s);
  EXPECT_TRUE(is_answered(without_drain));
  EXPECT_TRUE(is_answered(read));
  EXPECT_FALSE(is_answered(with_drain));
}

TEST_F(EngineOutageTest, UpdateWithANewEndpointWaitsForTheFence) {
  replace_active_without_probe_replies();
  const RequestId update = submit_request(make_update(2000));
  advance_time(2s);
  EXPECT_FALSE(is_answered(update));
}

TEST_F(EngineOutageTest, RepeatedSetupOfAStaleCallIsRefusedUntilItsEngineReports) {
  set_standbys({});
  execute_request(DeleteCall{"a"});
  engines[0]->is_running = get_active().is_running = false;
  start_epoch(1, /*needs_merge=*/true);
  wait_until_serving();
  ASSERT_THAT(list_calls(), testing::ElementsAre("a"));
  for (const std::uint16_t port : {1000, 2000}) {
    EXPECT_EQ(execute_request(CreateCall{describe_call("a", port)}).outcome, Outcome::overloaded);
  }
  engines[0]->is_running = true;
  advance_time(200ms);
  EXPECT_EQ(execute_request(CreateCall{describe_call("a", 1000)}).outcome, Outcome::deleted);
}

TEST_F(EngineOutageTest, KnownIssueReofferGetsNoReplyWhileNoEngineAnswersTheNewActive) {
  replace_active_without_probe_replies();
  const RequestId update = submit_request(make_update(1000));
  advance_time(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered(update)), "is_answered");
}

TEST_F(EngineOutageTest, KnownIssueUpdateWithoutAnEngineIsLostIfAllRelaysFail) {
  for (const auto& engine : engines) engine->is_running = false;
  advance_time(500ms);
  execute_request(make_update(2000));
  ASSERT_EQ(get_rule("a").legs[0].remote.port, 2000);
  restart_relays();
  for (const auto& engine : engines) engine->is_running = true;
  advance_time(500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_rule("a").legs[0].remote.port, 2000), "1000");
}

}  // namespace
}  // namespace pomona::control
