#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

// Engine 0 has 8 recorded calls and a plain one, and the other engines do not finish any setup.
class DrainWindowTest : public ScriptedGroupTest {
 protected:
  DrainWindowTest() {
    for (const char* name : {"1", "2"}) execute_request(SetEngineDraining{name, true});
    for (std::uint16_t index = 0; index < 9; ++index) {
      proto::Call call = describe_call(std::to_string(index), 1000 + 2 * index);
      call.mutable_service()->set_record(index != 8);
      EXPECT_EQ(execute_request(CreateCall{call}).outcome, Outcome::ok);
    }
    for (const char* name : {"1", "2"}) execute_request(SetEngineDraining{name, false});
    advance_time(1s);
    set_deciding(true);
    submit_request(SetEngineDraining{"0", true});
  }

  void set_deciding(bool is_deciding) {
    for (const auto& engine : engines) engine->is_deciding = is_deciding;
  }

  std::size_t count_moved_calls() { return engines[1]->sessions.size() + engines[2]->sessions.size(); }
};

TEST_F(DrainWindowTest, RecordedCallsWaitUntilTheTargetsHaveAcceptedTheEarlierOnes) {
  advance_time(60ms);
  EXPECT_EQ(count_moved_calls(), 5U);
  set_deciding(false);
  advance_time(20ms);
  EXPECT_EQ(count_moved_calls(), 9U);
}

TEST_F(DrainWindowTest, TargetThatNeverAnswersDoesNotStopTheDrain) {
  advance_time(150ms);
  EXPECT_EQ(count_moved_calls(), 9U);
}

}  // namespace
}  // namespace pomona::control
