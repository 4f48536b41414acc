#pragma once

#include "common/endpoint_proto.hpp"
#include "proto/call.pb.h"
#include "sdp/codecs.hpp"

namespace pomona::sdp {

inline proto::Codec to_proto(const sdp::CodecInfo& info) {
  proto::Codec codec;
  codec.set_name(std::string(info.name));
  codec.set_payload_type(info.payload_type);
  codec.set_clock_rate(info.clock_rate);
  codec.set_channel_count(info.channel_count);
  return codec;
}

inline bool has_same_encoding(const proto::Codec& left, const proto::Codec& right) {
  return left.clock_rate() == right.clock_rate() && equals_ignoring_case(left.name(), right.name());
}

// Returns every negotiated format of `leg`, telephone-event included.
inline std::vector<proto::Codec> list_codecs(const proto::Leg& leg) {
  std::vector<proto::Codec> codecs = {leg.codec()};
  codecs.insert(codecs.end(), leg.other_codecs().begin(), leg.other_codecs().end());
  if (leg.dtmf_payload_type() != 0) {
    proto::Codec& events = codecs.emplace_back();
    events.set_name("telephone-event");
    events.set_payload_type(leg.dtmf_payload_type());
    events.set_clock_rate(leg.codec().clock_rate());
  }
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
