// ICMP echo (RFC 792).
#pragma once

#include <optional>
#include <vector>

#include "packet/ethernet.hpp"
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

// Returns the frame with which a host at `mac` answers `request`, which came in a frame with `ethernet`. It is empty
// unless `request` is an echo request without data.
inline std::vector<std::uint8_t> build_echo_reply(const EthernetHeader& ethernet, const Ipv4Packet& request,
                                                  const MacAddress& mac) {
  const std::optional<Echo> echo = parse_echo(request);
  if (!echo || echo->type != Echo::Type::request || request.payload.size() != kEchoSize) return {};
  std::vector<std::uint8_t> frame(ethernet.get_size() + kIpv4HeaderSize + kEchoSize);
  std::uint8_t* const ipv4 =
      write_ethernet_header(frame.data(), {ethernet.source, mac, ethernet.vlan_id}, EtherType::ipv4);
  const Ipv4Header header{request.header.destination, request.header.source, IpProtocol::icmp};
  write_echo(write_ipv4_header(ipv4, header, kEchoSize), {Echo::Type::reply, echo->token});
  return frame;
}

}  // namespace pomona::packet
