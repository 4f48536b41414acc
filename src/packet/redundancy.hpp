// Redundant audio (RFC 2198).
#pragma once

#include <optional>

#include "packet/rtp.hpp"

namespace pomona::packet {

// Of each block but the primary one, whose header is one byte.
inline constexpr std::size_t kBlockHeaderSize = 4;
inline constexpr std::uint8_t kFollowingBlockBit = 0x80;

// Calls `handle_block` with the packet that each block of `rtp` would have been alone, and with the primary block last.
// If `rtp` is malformed, it calls nothing and returns false.
bool visit_blocks(const RtpPacket& rtp, const auto& handle_block) {
  constexpr std::uint16_t kBlockSizeMask = 0x3ff;
  const Bytes payload = rtp.payload;
  const auto get_size = [&](std::size_t offset) -> std::size_t {
    return load_big_endian<std::uint16_t>(&payload[offset + 2]) & kBlockSizeMask;
  };
  std::size_t primary_offset = 0;
  std::size_t redundant_size = 0;
  for (; primary_offset + kBlockHeaderSize < payload.size() && (payload[primary_offset] & kFollowingBlockBit) != 0;
       primary_offset += kBlockHeaderSize) {
    redundant_size += get_size(primary_offset);
  }
  if (payload.size() <= primary_offset + redundant_size || (payload[primary_offset] & kFollowingBlockBit) != 0) {
    return false;
  }
  Bytes data = payload.subspan(primary_offset + 1);
  for (std::size_t offset = 0; offset <= primary_offset; offset += kBlockHeaderSize) {
    const bool is_primary = offset == primary_offset;
    RtpPacket block{rtp.header, is_primary ? data : data.first(get_size(offset))};
    block.header.payload_type = payload[offset] & ~kFollowingBlockBit;
    if (!is_primary) {
      block.header.marker = false;
      block.header.timestamp -= load_big_endian<std::uint16_t>(&payload[offset + 1]) >> 2;
    }
    data = data.subspan(block.payload.size());
    handle_block(block);
  }
  return true;
}

// Returns the packet that the primary block of `rtp` would have been alone, or nothing if `rtp` is malformed.
inline std::optional<RtpPacket> find_primary_block(const RtpPacket& rtp) {
  std::optional<RtpPacket> primary;
  visit_blocks(rtp, [&](const RtpPacket& block) { primary = block; });
  return primary;
}

}  // namespace pomona::packet
