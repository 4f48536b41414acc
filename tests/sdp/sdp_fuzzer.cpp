#include "common/bytes.hpp"
#include "sdp/proto_conversion.hpp"
#include "sdp/rewriter.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  const Result<sdp::Description> description = sdp::parse_description(to_string_view({data, size}));
  if (!description) return 0;
  proto::Media audio = description->audio;
  audio.clear_rtcp_endpoint();
  if (!sdp::is_disabled(audio)) set_endpoint(*audio.mutable_endpoint(), *parse_endpoint("198.18.1.1:20000"));
  const std::string text = sdp::rewrite_description(*description, audio, {true, 7});
  if (text.size() > sdp::kMaxDescriptionSize) return 0;
  const Result<sdp::Description> rewritten = sdp::parse_description(text);
  check_invariant(rewritten && rewritten->audio.SerializeAsString() == audio.SerializeAsString(),
                  "the rewritten description describes the requested stream");
  return 0;
}
