// Overlapping the cache and TLB misses of a batch. See journal/packet-rate.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace pomona {

inline constexpr std::size_t kCacheLineSize = 64;

// A prefetch that misses the TLB blocks until its page walk ends, and only adjacent ones walk in parallel.
inline constexpr std::size_t kPrefetchBurstSize = 8;

[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  // GCC deletes a loop or a function whose only effect is a prefetch.
  asm volatile("");
}

// How many iterations ahead a loop prefetches.
inline constexpr int kPrefetchDistance = 8;

// Starts to load every cache line of the `size` bytes at `data`. `size` must be positive.
inline void prefetch_bytes(const void* data, std::size_t size) {
  const auto* bytes = static_cast<const char*>(data);
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) prefetch_line(bytes + offset);
  prefetch_line(bytes + size - 1);
}

// Calls `prefetch_item` twice and later `process_item` with each of `items`, in order. After only one prefetch, many
// lines still miss the cache. See journal/worker-cost.md.
template <typename Item>
[[gnu::always_inline]] inline void process_with_prefetch(std::span<Item> items, auto prefetch_item, auto process_item) {
  std::span<Item> current_items;
  while (!items.empty() || !current_items.empty()) {
    const std::span<Item> next_items = items.first(std::min(items.size(), kPrefetchBurstSize));
    items = items.subspan(next_items.size());
    for (Item& item : current_items) prefetch_item(item);
    for (Item& item : next_items) prefetch_item(item);
    for (Item& item : current_items) process_item(item);
    current_items = next_items;
  }
}

}  // namespace pomona
