// Redundant audio (RFC 2198).
#pragma once

#include <optional>

#include "packet/rtp.hpp"

namespace pomona::packet {

// Of each block but the primary one, whose header is one byte.
inline constexpr std::size_t kBlockHeaderSize = 4;
inline constexpr std::uint8_t kFollowingBlockBit = 0x80;

// Returns whether `predicate` holds for the payload type of any block of `payload`.
bool has_block(Bytes payload, const auto& predicate) {
  for (std::size_t offset = 0; offset < payload.size(); offset += kBlockHeaderSize) {
    if (predicate(payload[offset] & ~kFollowingBlockBit)) return true;
    if ((payload[offset] & kFollowingBlockBit) == 0) break;
  }
  return false;
}

// Returns the packet that the primary block of `rtp` would have been alone, or nothing if `rtp` is malformed.
inline std::optional<RtpPacket> find_primary_block(RtpPacket rtp) {
  constexpr std::uint16_t kBlockSizeMask = 0x3ff;
  Bytes payload = rtp.payload;
  std::size_t redundant_size = 0;
  for (; payload.size() > kBlockHeaderSize && (payload[0] & kFollowingBlockBit) != 0;
       payload = payload.subspan(kBlockHeaderSize)) {
    redundant_size += load_big_endian<std::uint16_t>(&payload[2]) & kBlockSizeMask;
  }
  if (payload.size() <= redundant_size || (payload[0] & kFollowingBlockBit) != 0) return std::nullopt;
  rtp.header.payload_type = payload[0];
  return RtpPacket{rtp.header, payload.subspan(1 + redundant_size)};
}

}  // namespace pomona::packet
