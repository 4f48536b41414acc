// Conversions between Endpoint and its protobuf message.
#pragma once

#include "common/address.hpp"
#include "proto/call.pb.h"

namespace pomona {

inline Endpoint to_endpoint(const proto::Endpoint& endpoint) {
  return {Ipv4Address{endpoint.address()}, static_cast<std::uint16_t>(endpoint.port())};
}

inline void set_endpoint(proto::Endpoint& target, Endpoint endpoint) {
  target.set_address(to_underlying(endpoint.address));
  target.set_port(endpoint.port);
}

}  // namespace pomona
