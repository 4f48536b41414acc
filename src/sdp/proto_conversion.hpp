#pragma once

#include "common/address.hpp"
#include "proto/call.pb.h"
#include "sdp/codecs.hpp"

namespace pomona::sdp {

inline Endpoint to_endpoint(const proto::Endpoint& endpoint) {
  return {Ipv4Address{endpoint.address()}, static_cast<std::uint16_t>(endpoint.port())};
}

inline void set_endpoint(proto::Endpoint& target, Endpoint endpoint) {
  target.set_address(to_underlying(endpoint.address));
  target.set_port(endpoint.port);
}

inline proto::Codec to_proto(const sdp::CodecInfo& info) {
  proto::Codec codec;
  codec.set_name(std::string(info.name));
  codec.set_payload_type(info.payload_type);
  codec.set_clock_rate(info.clock_rate);
  codec.set_channel_count(info.channel_count);
  return codec;
}

// std::erase_if for a repeated field.
template <typename Element, typename Predicate>
int erase_elements(google::protobuf::RepeatedPtrField<Element>& elements, Predicate is_erased) {
  const int previous_size = elements.size();
  elements.erase(std::ranges::remove_if(elements, is_erased).begin(), elements.end());
  return previous_size - elements.size();
}

}  // namespace pomona::sdp
