#include "agent/rtpengine_commands.hpp"
#include "ng/message.hpp"
#include "tests/engine/relay_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  const auto offered = ng::decode_body({.body = to_string_view({data, size})}).and_then(agent::parse_reply_media);
  if (!offered) return 0;
  const agent::CallRequest request{.parties = {{{test::make_leg("PCMU")}, {test::make_leg("opus")}}}};
  if (const auto answer = agent::make_answer(request, *offered)) {
    check_invariant(!answer->binding.payload_types.empty(), "an answer has a codec");
  }
  return 0;
}
