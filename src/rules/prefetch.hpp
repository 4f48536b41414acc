// Overlaps the cache and TLB misses of a pass over many rules. See journal/repin-latency.md.
#pragma once

#include "rules/rule_table.hpp"

namespace pomona::rules {

// Calls `process_item` with each of `items`, in order. Before that it prefetches the rule in `get_slot(item)`, which
// may be a free slot, and the separate allocations that a change of its pin reads.
template <typename Item>
void process_with_rule_prefetch(const RuleTable& table, std::span<Item> items, auto get_slot, auto process_item) {
  // So many rules fit into the first-level cache.
  constexpr std::size_t kChunkSize = 32;
  while (!items.empty()) {
    const std::span<Item> chunk = items.first(std::min(items.size(), kChunkSize));
    items = items.subspan(chunk.size());
    // Each loop reads what an earlier one has loaded. Only adjacent prefetches walk the page table in parallel.
    for (const Item& item : chunk) table.prefetch_slot(get_slot(item));
    for (const Item& item : chunk) prefetch_line(table.find_rule(get_slot(item)));
    for (const Item& item : chunk) table.prefetch_rule(get_slot(item));
    for (const Item& item : chunk) {
      const Rule* rule = table.find_rule(get_slot(item));
      if (rule == nullptr) continue;
      for (const Leg& leg : rule->get_engine_legs()) prefetch_line(&leg.slot);
      prefetch_line(rule->call.get_bytes().data());
      if (!rule->engine_history.empty()) prefetch_line(&rule->engine_history.front().change_count);
    }
    for (Item& item : chunk) process_item(item);
  }
}

}  // namespace pomona::rules
