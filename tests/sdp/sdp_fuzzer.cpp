#include "common/bytes.hpp"
#include "sdp/proto_conversion.hpp"
#include "sdp/rewriter.hpp"

namespace {

using namespace pomona;

std::string serialize_with_endpoint(proto::Media media, Endpoint endpoint) {
  media.clear_rtcp_endpoint();
  media.clear_pair_index();
  if (!sdp::is_disabled(media)) set_endpoint(*media.mutable_endpoint(), endpoint);
  return media.SerializeAsString();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Result<sdp::Description> description = sdp::parse_description(to_string_view({data, size}));
  if (!description) return 0;
  sdp::Streams& streams = description->opaque_streams;
  for (std::uint32_t index = 0; index < description->get_line_count() && streams.size() < 3; ++index) {
    Result<proto::Media> stream = sdp::read_opaque_stream(*description, index);
    if (!stream || description->is_audio_line(index)) continue;
    stream->set_pair_index(1 + streams.size());
    stream->set_direction(sdp::get_effective_direction(*stream));
    *streams.Add() = *stream;
  }
  sdp::list_declined_parts(*description);
  const sdp::LocalEndpoints endpoints{*parse_endpoint("198.18.1.1:20000"), *parse_endpoint("198.18.1.1:20004"),
                                      *parse_endpoint("198.18.1.2:20000"), *parse_endpoint("198.18.1.2:20004")};
  const std::string text = sdp::rewrite_description(*description, description->audio, endpoints, {true, 7});
  if (text.size() > sdp::kMaxDescriptionSize) return 0;
  const Result<sdp::Description> rewritten = sdp::parse_description(text);
  if (sdp::is_disabled(description->audio) && !rewritten) return 0;
  check_invariant(
      rewritten && rewritten->audio.SerializeAsString() == serialize_with_endpoint(description->audio, endpoints[0]),
      "the rewritten description describes the requested audio");
  for (const proto::Media& stream : streams) {
    const Result<proto::Media> result = sdp::read_opaque_stream(*rewritten, stream.line_index());
    check_invariant(
        result && result->SerializeAsString() == serialize_with_endpoint(stream, endpoints[stream.pair_index()]),
        "the rewritten description describes each opaque stream");
  }
  return 0;
}
