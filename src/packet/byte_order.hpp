// Unaligned loads and stores in network byte order.
#pragma once

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "common/address.hpp"

namespace pomona::packet {

// `Value` is an integer or an enumeration.
template <typename Value>
inline Value load_big_endian(const std::uint8_t* source) {
  return boost::endian::endian_load<Value, sizeof(Value), boost::endian::order::big>(source);
}

template <typename Value>
inline void store_big_endian(std::uint8_t* destination, Value value) {
  boost::endian::endian_store<Value, sizeof(Value), boost::endian::order::big>(destination, value);
}

inline MacAddress load_mac_address(const std::uint8_t* source) {
  MacAddress address;
  std::memcpy(address.data(), source, address.size());
  return address;
}

inline void store_mac_address(std::uint8_t* destination, const MacAddress& address) {
  std::memcpy(destination, address.data(), address.size());
}

}  // namespace pomona::packet
