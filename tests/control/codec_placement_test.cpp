#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using CodecPlacementTest = ScriptedGroupTest;

TEST_F(CodecPlacementTest, SetupGoesToTheOnlyEngineThatHasRegisteredItsCodec) {
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    proto::Capabilities capabilities;
    capabilities.add_codecs(index == 1 ? "G729" : "PCMU");
    start_engine(index, capabilities);
  }
  advance_time(1s);
  for (std::uint16_t index = 0; index < 5; ++index) {
    proto::Call call = describe_call(std::to_string(index), 1000 + 2 * index);
    call.mutable_service()->set_type(proto::Service::TYPE_PROMPT);
    call.mutable_legs(0)->mutable_codec()->set_name("G729");
    ASSERT_EQ(execute_request(CreateCall{call}).outcome, Outcome::ok);
  }
  EXPECT_EQ(engines[1]->sessions.size(), 5U);
}

}  // namespace
}  // namespace pomona::control
