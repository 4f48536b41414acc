// Requests while engines are unreachable.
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
    start_epoch(1, {2});
    wait_until_serving();
  }
};

// ng takes a setup's refusal for permanent if this read finds no outage, and the proxy then ends the call.
TEST_F(EngineOutageTest, EnginesThatAreUpButUnconfirmedAreAnOutageForANewCall) {
  const auto read_new_call = [&] {
    return execute_request(GetCall{.id = "new", .is_speculative = true, .precedes_setup = true}).outcome;
  };
  for (const auto& engine : engines) engine->reads_messages = false;
  get_active().is_running = false;
  start_epoch(1, {2});
  wait_until_serving();
  ASSERT_TRUE(std::ranges::all_of(get_active().controller.get_status().engines, &EngineStatus::is_up));
  EXPECT_TRUE(is_refusal(read_new_call()));
  for (const auto& engine : engines) engine->reads_messages = true;
  advance_time(1s);
  EXPECT_EQ(read_new_call(), Outcome::not_found);
}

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

TEST_F(EngineOutageTest, UpdateWithANewEndpointIsNotAcknowledgedWithoutTheFence) {
  replace_active_without_probe_replies();
  const RequestId update = submit_request(make_update(2000));
  advance_time(900ms);
  EXPECT_FALSE(is_answered(update));
  const Response response = wait_for_response(update);
  EXPECT_EQ(response.outcome, Outcome::overloaded);
  EXPECT_THAT(response.calls, testing::IsEmpty());
}

TEST_F(EngineOutageTest, SetupThatIsRefusedWithoutTheFenceLeavesNoCall) {
  replace_active_without_probe_replies();
  const RequestId setup = submit_request(CreateCall{describe_call("b", 1000)});
  advance_time(900ms);
  ASSERT_TRUE(get_rule("a").legs[0].is_detached);
  EXPECT_EQ(wait_for_response(setup).outcome, Outcome::no_capacity);
  EXPECT_EQ(get_table().find_rule("b"), nullptr);
  EXPECT_EQ(get_leg("a").remote.port, 1000);
}

TEST_F(EngineOutageTest, RepeatedSetupOfADeletedCallIsRefusedByAStaleRelay) {
  set_standbys({});
  execute_request(DeleteCall{"a"});
  engines[0]->is_running = get_active().is_running = false;
  start_epoch(1);
  wait_until_serving();
  EXPECT_THAT(list_calls(), testing::IsEmpty());
  for (const std::uint16_t port : {1000, 2000}) {
    EXPECT_EQ(execute_request(CreateCall{describe_call("a", port)}).outcome, Outcome::deleted);
  }
  engines[0]->is_running = true;
  advance_time(200ms);
  EXPECT_EQ(execute_request(CreateCall{describe_call("a", 1000)}).outcome, Outcome::deleted);
}

TEST_F(EngineOutageTest, ReofferGetsAReplyWhileNoEngineAnswersTheNewActive) {
  replace_active_without_probe_replies();
  const RequestId update = submit_request(make_update(1000));
  advance_time(1100ms);
  EXPECT_TRUE(is_answered(update));
  // Each later command would otherwise block a proxy's worker for as long.
  const RequestId read = submit_request(GetCall{"a"});
  EXPECT_LE(wait_until([&] { return is_answered(read); }), 10ms);
}

TEST_F(EngineOutageTest, UpdateWithoutAnEngineSurvivesTheFailureOfAllRelays) {
  for (const auto& engine : engines) engine->is_running = false;
  advance_time(500ms);
  ASSERT_EQ(execute_request(make_update(2000)).outcome, Outcome::ok);
  restart_relays();
  for (const auto& engine : engines) engine->is_running = true;
  advance_time(500ms);
  EXPECT_EQ(get_rule("a").legs[0].remote.port, 2000);
}

}  // namespace
}  // namespace pomona::control
