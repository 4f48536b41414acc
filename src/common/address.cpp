#include "common/address.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>

namespace pomona {
namespace {

std::pair<std::string, std::string> split_once(std::string_view text, char separator) {
  return absl::StrSplit(std::string(text), absl::MaxSplits(separator, 1));
}

}  // namespace

bool contains_address(std::span<const Ipv4Prefix> prefixes, Ipv4Address address) {
  return std::ranges::any_of(prefixes, [address](const Ipv4Prefix& prefix) { return prefix.contains(address); });
}

Result<Ipv4Address> parse_ipv4_address(std::string_view text) {
  in_addr address{};
  if (text.find('\0') != std::string_view::npos || inet_pton(AF_INET, std::string(text).c_str(), &address) != 1) {
    return make_error("{:?} is not an IPv4 address", text);
  }
  return Ipv4Address{ntohl(address.s_addr)};
}

Result<Endpoint> parse_endpoint(std::string_view text) {
  const auto [address_text, port_text] = split_once(text, ':');
  const auto address = parse_ipv4_address(address_text);
  std::uint32_t port = 0;
  if (!address || !absl::SimpleAtoi(port_text, &port) || port == 0 || port > UINT16_MAX) {
    return make_error("{:?} is not IPV4_ADDRESS:PORT with a port of 1 to 65535", text);
  }
  return Endpoint{*address, static_cast<std::uint16_t>(port)};
}

Result<Ipv4Prefix> parse_ipv4_prefix(std::string_view text) {
  const auto [address_text, length_text] = split_once(text, '/');
  const auto address = parse_ipv4_address(address_text);
  const bool has_length = address_text.size() != text.size();
  std::uint32_t length = 32;
  if (!address || (has_length && !absl::SimpleAtoi(length_text, &length)) || length > 32) {
    return make_error("{:?} is not IPV4_ADDRESS/LENGTH with a length of 0 to 32", text);
  }
  return Ipv4Prefix{*address, static_cast<std::uint8_t>(length)};
}

std::string to_string(Ipv4Address address) {
  const std::uint32_t value = to_underlying(address);
  return fmt::format("{}.{}.{}.{}", value >> 24, value >> 16 & 0xff, value >> 8 & 0xff, value & 0xff);
}

std::string to_string(const Endpoint& endpoint) {
  return fmt::format("{}:{}", to_string(endpoint.address), endpoint.port);
}

std::string to_string(const Ipv4Prefix& prefix) {
  return fmt::format("{}/{}", to_string(prefix.address), prefix.length);
}

std::string to_string(const MacAddress& address) { return fmt::format("{:02x}", fmt::join(address, ":")); }

}  // namespace pomona
