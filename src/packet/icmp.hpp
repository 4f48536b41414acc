// ICMP echo (RFC 792).
#pragma once

#include <optional>

#include "packet/ipv4.hpp"

namespace pomona::packet {

// Without data.
inline constexpr std::size_t kEchoSize = 8;

struct Echo {
  enum class Type : std::uint8_t { reply = 0, request = 8 };

  Type type{};
  // The identifier and the sequence number, which a reply repeats.
  std::uint32_t token = 0;

  bool operator==(const Echo&) const = default;
};

// Returns nothing unless `packet` is a whole echo request or reply with a valid checksum.
inline std::optional<Echo> parse_echo(const Ipv4Packet& packet) {
  const auto& [header, bytes] = packet;
  if (header.protocol != IpProtocol::icmp || header.is_fragment() || bytes.size() < kEchoSize) return std::nullopt;
  const Echo::Type type{bytes[0]};
  if ((type != Echo::Type::reply && type != Echo::Type::request) || bytes[1] != 0 || sum_words(bytes) != 0xffff) {
    return std::nullopt;
  }
  return Echo{type, load_big_endian<std::uint32_t>(&bytes[4])};
}

// Writes kEchoSize bytes.
inline void write_echo(std::uint8_t* output, Echo echo) {
  store_big_endian<std::uint64_t>(output, std::uint64_t{to_underlying(echo.type)} << 56 | echo.token);
  store_big_endian<std::uint16_t>(output + 2, ~sum_words({output, kEchoSize}));
}

}  // namespace pomona::packet
