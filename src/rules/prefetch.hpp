// Overlaps the cache and TLB misses of a pass over many rules. See journal/repin-latency.md.
#pragma once

#include "rules/rule_table.hpp"

namespace pomona::rules {

// Starts to load the separate allocations of `rule` that a change of its pin reads.
inline void prefetch_rule_parts(const Rule& rule) {
  for (const Leg& leg : rule.get_engine_legs()) prefetch_line(&leg.slot);
  prefetch_line(rule.call.get_bytes().data());
  if (!rule.engine_history.empty()) prefetch_line(&rule.engine_history.front().change_count);
}

// Calls `process_item` with each of `items`, in order. Before that it prefetches the rule in `get_slot(item)`, which
// may be a free slot. Single lines are loaded in bursts, so that their TLB misses overlap. Whole rules are not, because
// the processor drops prefetches beyond about 24 in flight.
template <typename Item>
void process_with_rule_prefetch(const RuleTable& table, std::span<Item> items, auto get_slot, auto process_item) {
  constexpr std::ptrdiff_t kBurstSize = kPrefetchBurstSize;
  constexpr std::ptrdiff_t kStageDistance = 2;
  const auto visit_slots = [&](std::ptrdiff_t first_index, std::ptrdiff_t count, auto visit_slot) {
    const std::ptrdiff_t end_index = std::min(first_index + count, std::ssize(items));
    for (auto index = std::max<std::ptrdiff_t>(first_index, 0); index < end_index; ++index)
      visit_slot(get_slot(items[index]));
  };
  for (std::ptrdiff_t index = -2 * kBurstSize; index < std::ssize(items); ++index) {
    if (index % kBurstSize == 0) {
      visit_slots(index + 2 * kBurstSize, kBurstSize, [&](LegSlot slot) { table.prefetch_slot(slot); });
      visit_slots(index + kBurstSize, kBurstSize, [&](LegSlot slot) { prefetch_line(table.find_rule(slot)); });
    }
    visit_slots(index + 2 * kStageDistance, 1, [&](LegSlot slot) { table.prefetch_rule(slot); });
    visit_slots(index + kStageDistance, 1, [&](LegSlot slot) {
      if (const Rule* rule = table.find_rule(slot)) prefetch_rule_parts(*rule);
    });
    if (index >= 0) process_item(items[index]);
  }
}

}  // namespace pomona::rules
