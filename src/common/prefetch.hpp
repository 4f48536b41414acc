#pragma once

#include <cstddef>

namespace pomona {

// How many iterations ahead a loop prefetches.
inline constexpr int kPrefetchDistance = 8;

// Starts to load every cache line of the `size` bytes at `data`. `size` must be positive.
inline void prefetch_bytes(const void* data, std::size_t size) {
  constexpr std::size_t kLineSize = 64;
  const auto* bytes = static_cast<const char*>(data);
  for (std::size_t offset = 0; offset < size; offset += kLineSize) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + size - 1);
}

}  // namespace pomona
