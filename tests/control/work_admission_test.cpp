// The admission of calls whose work on an engine exceeds their cost. The scripted engines count 4 for "costly.wav".
#include "tests/control/direct_rule_fixture.hpp"

namespace pomona::control {
namespace {

class WorkAdmissionTest : public DirectRuleTest {
 protected:
  WorkAdmissionTest() {
    engine_capacity = 40;
    for (std::size_t index = 0; index < kNodeCount; ++index) start_engine(index);
    advance_time(1s);
  }

  RequestId submit_costly_call(int number) {
    proto::Call call = describe_call(std::to_string(number), 1000 + 2 * number);
    call.mutable_service()->set_prompt("costly.wav");
    return submit_request(CreateCall{call});
  }

  void expect_calls_to_survive_a_crash(std::size_t call_count) {
    EXPECT_EQ(get_table().get_call_count(), call_count);
    engines[0]->is_running = false;
    advance_time(300ms);
    EXPECT_EQ(engines[1]->sessions.size() + engines[2]->sessions.size(), call_count);
  }
};

TEST_F(WorkAdmissionTest, SuccessiveSetupsLeaveTheReserve) {
  int count = 0;
  while (wait_for_response(submit_costly_call(count)).outcome == Outcome::ok) ++count;
  expect_calls_to_survive_a_crash(20);
}

TEST_F(WorkAdmissionTest, BurstOfSetupsLeavesTheReserve) {
  std::vector<RequestId> requests(30);
  for (int number = 0; RequestId & request : requests) request = submit_costly_call(number++);
  std::map<Outcome, int> counts;
  for (const RequestId request : requests) ++counts[wait_for_response(request).outcome];
  EXPECT_THAT(counts, testing::ElementsAre(testing::Pair(Outcome::ok, 20), testing::Pair(Outcome::no_capacity, 10)));
  expect_calls_to_survive_a_crash(20);
}

}  // namespace
}  // namespace pomona::control
