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

// GCC can keep a 4-byte and a 2-byte value in registers, but not a 6-byte one.
inline void copy_mac_address(std::uint8_t* destination, const std::uint8_t* source) {
  std::memcpy(destination, source, 4);
  std::memcpy(destination + 4, source + 4, 2);
}

inline MacAddress load_mac_address(const std::uint8_t* source) {
  MacAddress address;
  copy_mac_address(address.data(), source);
  return address;
}

inline void store_mac_address(std::uint8_t* destination, const MacAddress& address) {
  copy_mac_address(destination, address.data());
}

}  // namespace pomona::packet
