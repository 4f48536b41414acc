// HTTP requests that a client has abandoned, and that its kernel delivers later.
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using LateRequestTest = ScriptedGroupTest;

TEST_F(LateRequestTest, SetupThatItsTeardownOvertookIsRefusedWhileTcpRetransmits) {
  ASSERT_EQ(execute_request(DeleteCall{"abandoned"}).outcome, Outcome::not_found);
  create_call(describe_call("live", 1000), 0);
  advance_time(110s);
  EXPECT_EQ(execute_request(CreateCall{describe_call("abandoned", 1000)}).outcome, Outcome::deleted);
  EXPECT_FALSE(get_rule("live").legs[0].is_detached);
  advance_time(12s);
  EXPECT_EQ(execute_request(CreateCall{describe_call("abandoned", 2000)}).outcome, Outcome::ok);
}

}  // namespace
}  // namespace pomona::control
