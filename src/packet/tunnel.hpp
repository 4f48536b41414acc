// The header of every UDP payload between a relay and an engine. docs/design/data-plane.md gives the layout.
#pragma once

#include "common/bytes.hpp"
#include "packet/byte_order.hpp"
#include "packet/parse_error.hpp"

namespace pomona::packet {

enum class TunnelType : std::uint8_t { rtp, rtcp, probe, probe_reply };

inline constexpr std::uint8_t kTunnelVersion = 1;
inline constexpr std::size_t kTunnelHeaderSize = 20;

struct TunnelHeader {
  TunnelType type = TunnelType::rtp;
  // Less than kMaxLegCount.
  std::uint8_t leg_index = 0;
  GroupId group{};
  Epoch epoch{};
  LegSlot slot{};
  PinToken pin_token = PinToken::none;

  bool operator==(const TunnelHeader&) const = default;
};

struct TunnelPacket {
  TunnelHeader header;
  Bytes payload;
};

[[gnu::always_inline]] inline Parsed<TunnelPacket> parse_tunnel(Bytes bytes) {
  if (bytes.size() < kTunnelHeaderSize) return tl::unexpected(ParseError::truncated_tunnel);
  const auto type = static_cast<TunnelType>(bytes[0] & 0x0f);
  if (bytes[0] >> 4 != kTunnelVersion || type > TunnelType::probe_reply || bytes[1] >= kMaxLegCount) {
    return tl::unexpected(ParseError::invalid_tunnel_header);
  }
  return TunnelPacket{{type, bytes[1], load_big_endian<GroupId>(&bytes[2]), load_big_endian<Epoch>(&bytes[4]),
                       load_big_endian<LegSlot>(&bytes[8]), load_big_endian<PinToken>(&bytes[12])},
                      bytes.subspan(kTunnelHeaderSize)};
}

// Writes kTunnelHeaderSize bytes and returns the address of the payload.
inline std::uint8_t* write_tunnel_header(std::uint8_t* output, TunnelHeader header) {
  output[0] = kTunnelVersion << 4 | to_underlying(header.type);
  output[1] = header.leg_index;
  store_big_endian(output + 2, header.group);
  store_big_endian(output + 4, header.epoch);
  store_big_endian(output + 8, header.slot);
  store_big_endian(output + 12, header.pin_token);
  return output + kTunnelHeaderSize;
}

}  // namespace pomona::packet
