#include "agent/payload_mapping.hpp"
#include "agent/rtpengine_commands.hpp"
#include "ng/message.hpp"
#include "tests/engine/relay_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  const auto reply = ng::decode_body({.body = to_string_view({data, size})});
  const agent::Codecs pcmu{test::make_leg("PCMU").codec()};
  const agent::Codecs opus{test::make_leg("opus").codec()};
  agent::Negotiation negotiation({.parties = {{{pcmu, pcmu}, {opus, opus}}}, .is_recorded = true});
  while (!negotiation.is_complete()) {
    negotiation.make_command();
    if (!reply || !negotiation.handle_reply(*reply)) return 0;
  }
  PartyRoute route{};
  agent::map_payload_types({opus, opus}, negotiation.get_binding().parties[1].formats, route);
  check_invariant(route.types_to_engine[opus[0].payload_type()] < kPayloadTypeCount, "a complete call maps its codec");
  return 0;
}
