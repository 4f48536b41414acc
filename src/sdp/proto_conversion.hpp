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

}  // namespace pomona::sdp
