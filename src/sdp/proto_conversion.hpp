#pragma once

#include "common/endpoint_proto.hpp"
#include "common/payload_formats.hpp"
#include "sdp/codecs.hpp"

namespace pomona::sdp {

using Codecs = google::protobuf::RepeatedPtrField<proto::Codec>;

inline proto::Codec to_proto(const sdp::CodecInfo& info) {
  proto::Codec codec;
  codec.set_name(std::string(info.name));
  codec.set_payload_type(info.payload_type);
  codec.set_clock_rate(info.clock_rate);
  codec.set_channel_count(info.channel_count);
  return codec;
}

inline Codecs to_proto(const PayloadFormats& formats) {
  Codecs codecs;
  for (const PayloadFormat& format : formats) codecs.Add(pomona::to_proto(format));
  return codecs;
}

// std::erase_if for a repeated field.
template <typename Element, typename Predicate>
int erase_elements(google::protobuf::RepeatedPtrField<Element>& elements, Predicate is_erased) {
  const int previous_size = elements.size();
  elements.erase(std::ranges::remove_if(elements, is_erased).begin(), elements.end());
  return previous_size - elements.size();
}

}  // namespace pomona::sdp
