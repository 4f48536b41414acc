#pragma once

#include "common/prefetch.hpp"

namespace pomona::dataplane {

// Calls the three functions in turn with each of `items`, each far enough ahead of the next for its prefetches to
// complete. `locate_leg` runs in bursts, so that its TLB misses overlap, and twice, as in process_with_prefetch.
// `inspect_leg` must not: it may prefetch a whole leg, and the processor drops prefetches beyond about 24 in flight.
// See journal/packet-cost.md.
template <typename Item>
[[gnu::always_inline]] inline void process_in_stages(std::span<Item> items, auto locate_leg, auto inspect_leg,
                                                     auto handle_item) {
  constexpr std::size_t kInspectionLead = 3;
  const auto locate_legs = [&](std::size_t start_index) {
    const std::size_t end_index = std::min(start_index + 2 * kPrefetchBurstSize, items.size());
    for (std::size_t index = start_index; index < end_index; ++index) locate_leg(items[index]);
  };
  locate_legs(0);
  for (std::size_t index = 0; index < items.size() + kInspectionLead; ++index) {
    if (index % kPrefetchBurstSize == 0) locate_legs(index + kPrefetchBurstSize);
    if (index < items.size()) inspect_leg(items[index]);
    if (index >= kInspectionLead) handle_item(items[index - kInspectionLead]);
  }
}

}  // namespace pomona::dataplane
