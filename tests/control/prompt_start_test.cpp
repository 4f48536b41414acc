#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

class PromptStartTest : public ScriptedGroupTest {
 protected:
  PromptStartTest() {
    create_call(describe_call("a", 1000), 0);
    advance_time(300ms);
  }

  void report_prompt_start(std::uint64_t version, TimePoint start_time) {
    const rules::Rule& rule = get_rule("a");
    engines[0]->results.push_back({.address = {.pin_token = rule.pin.token, .leg_slots = {rule.get_first_slot()}},
                                   .version = version,
                                   .prompt_start_time = start_time});
    advance_time(50ms);
  }
};

TEST_F(PromptStartTest, LateStartIsStoredWithoutANewVersion) {
  const GroupTime expected_time = get_active().clock.to_group_time(now);
  report_prompt_start(1, now);
  EXPECT_NEAR(get_rule("a").service_start_time / 1ms, expected_time / 1ms, 5);
  const GroupTime delay = get_rule("a").service_start_time - get_rule("a").creation_time;
  restart_relays();
  EXPECT_EQ(get_rule("a").service_start_time - get_rule("a").creation_time, delay);
  EXPECT_EQ(get_rule("a").version, 1U);
}

TEST_F(PromptStartTest, IgnoresAnotherVersionAndAnEarlierTime) {
  report_prompt_start(2, now);
  report_prompt_start(1, now - 1s);
  EXPECT_EQ(get_rule("a").service_start_time, get_rule("a").creation_time);
}

}  // namespace
}  // namespace pomona::control
