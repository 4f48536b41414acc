#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using CallFailureTest = ScriptedGroupTest;

TEST_F(CallFailureTest, AcknowledgedCallThatEveryEngineRefusesIsReportedOnce) {
  const std::string reason = "rtpengine refuses the call";
  proto::Call call = describe_call("refused", 1000);
  call.mutable_service()->set_record(true);
  EXPECT_EQ(create_call(call, 0).engine_error, std::nullopt);
  create_call(describe_call("accepted", 2000), 0);
  for (const auto& engine : engines) engine->recording_error = reason;
  engines[0]->is_running = false;

  // Outlasts the relay's retention of a refusal, which an application repeats every second.
  for (Duration elapsed = 0s; elapsed < 70s; elapsed += 1s) {
    advance_time(1s);
    std::vector<Event> failures = get_active().reported_events;
    std::erase_if(failures, [](const Event& event) { return event.type != Event::Type::call_failed; });
    ASSERT_EQ(failures.size(), 1U);
    ASSERT_EQ(failures[0].subject, "refused");
    ASSERT_EQ(failures[0].cause, reason);
    ASSERT_EQ(execute_request(GetCall{"refused"}).calls.at(0).engine_error, reason);
    ASSERT_EQ(execute_request(GetCall{"accepted"}).calls.at(0).engine_error, std::nullopt);
    for (const std::size_t index : {1, 2}) {
      ASSERT_EQ(engines[index]->last_result.error, reason);
    }
  }
}

}  // namespace
}  // namespace pomona::control
