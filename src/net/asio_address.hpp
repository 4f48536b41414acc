// Conversions between Endpoint and Asio's endpoint types.
#pragma once

#include <boost/asio/ip/basic_endpoint.hpp>

#include "common/address.hpp"

namespace pomona::net {

template <typename Protocol>
typename Protocol::endpoint to_asio_endpoint(Endpoint endpoint) {
  return {boost::asio::ip::address_v4(to_underlying(endpoint.address)), endpoint.port};
}

template <typename Protocol>
Endpoint to_endpoint(const boost::asio::ip::basic_endpoint<Protocol>& endpoint) {
  return {Ipv4Address{endpoint.address().to_v4().to_uint()}, endpoint.port()};
}

}  // namespace pomona::net
