// Network address values. Integers are in host byte order.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/identifiers.hpp"
#include "common/result.hpp"

#include <span>

namespace pomona {

enum class Ipv4Address : std::uint32_t {};
using MacAddress = std::array<std::uint8_t, 6>;

struct Endpoint {
  Ipv4Address address{};
  std::uint16_t port = 0;

  bool is_specified() const { return address != Ipv4Address{} && port != 0; }
  auto operator<=>(const Endpoint&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Endpoint& endpoint) {
    return Hash::combine(std::move(hash), std::uint64_t{to_underlying(endpoint.address)} << 16 | endpoint.port);
  }
};

struct Ipv4Prefix {
  Ipv4Address address{};
  std::uint8_t length = 0;

  bool contains(Ipv4Address other) const {
    return std::uint64_t{to_underlying(address) ^ to_underlying(other)} >> (32 - length) == 0;
  }
  bool operator==(const Ipv4Prefix&) const = default;
};

// Consecutive addresses.
struct AddressRange {
  Ipv4Address first_address{};
  std::uint32_t address_count = 1;

  bool contains(Ipv4Address address) const {
    return to_underlying(address) - to_underlying(first_address) < address_count;
  }
};

bool contains_address(std::span<const Ipv4Prefix> prefixes, Ipv4Address address);

constexpr Ipv4Address operator+(Ipv4Address address, std::uint32_t offset) {
  return Ipv4Address{to_underlying(address) + offset};
}

Result<Ipv4Address> parse_ipv4_address(std::string_view text);
// Parses "ADDRESS:PORT" with a port of 1 to 65535.
Result<Endpoint> parse_endpoint(std::string_view text);
// Parses "ADDRESS/LENGTH", or "ADDRESS" as a /32.
Result<Ipv4Prefix> parse_ipv4_prefix(std::string_view text);

std::string to_string(Ipv4Address address);
std::string to_string(const Endpoint& endpoint);
std::string to_string(const Ipv4Prefix& prefix);
std::string to_string(const MacAddress& address);

}  // namespace pomona
