// The Internet checksum (RFC 1071).
#pragma once

#include <boost/endian/conversion.hpp>

#include "common/bytes.hpp"

namespace pomona::packet {

// Reduces a sum of 16-bit or 32-bit words to their 16-bit one's complement sum.
constexpr std::uint16_t fold_sum(std::uint64_t sum) {
  const auto half = static_cast<std::uint32_t>((sum + (sum << 32 | sum >> 32)) >> 32);
  return static_cast<std::uint16_t>((half + (half << 16 | half >> 16)) >> 16);
}

// Returns the one's complement sum of `bytes` as big-endian 16-bit words. It is 0xffff over a valid header.
[[gnu::always_inline]] inline std::uint16_t sum_words(Bytes bytes) {
  // The sum commutes with byte swapping, so add little-endian words and swap once.
  const std::uint8_t* cursor = bytes.data();
  std::size_t remaining = bytes.size();
  unsigned __int128 wide_sum = 0;
#pragma GCC unroll 4
  for (; remaining >= 8; cursor += 8, remaining -= 8) wide_sum += boost::endian::load_little_u64(cursor);
  std::uint64_t sum = static_cast<std::uint64_t>(wide_sum >> 32) + static_cast<std::uint32_t>(wide_sum);
  if ((remaining & 4) != 0) sum += boost::endian::load_little_u32(cursor);
  if ((remaining & 2) != 0) sum += boost::endian::load_little_u16(cursor + (remaining & 4));
  if ((remaining & 1) != 0) sum += cursor[remaining - 1];
  return boost::endian::endian_reverse(fold_sum(sum));
}

}  // namespace pomona::packet
