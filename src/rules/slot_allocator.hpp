#pragma once

#include <optional>

#include "common/identifiers.hpp"
#include "common/result.hpp"
#include "rules/timed_queue.hpp"

namespace pomona::rules {

// Allocates leg slots first-in first-out: those never used, then released ones whose quarantine has ended.
struct SlotAllocator {
  std::uint32_t slot_count = 0;
  std::uint32_t first_unused_slot = 0;
  TimedQueue<LegSlot> released_slots;

  // Returns the slot that is `index` positions from the front of the allocation order, unless it is quarantined.
  std::optional<LegSlot> find_free_slot(std::uint32_t index, GroupTime now) const {
    const std::uint32_t unused_count = slot_count - first_unused_slot;
    if (index < unused_count) return LegSlot{first_unused_slot + index};
    if (!released_slots.is_due(index - unused_count, now)) return std::nullopt;
    return released_slots.get_value(index - unused_count);
  }

  // Removes `slot` if it is next in the allocation order. A slot of a rule in a snapshot is not: it was removed before.
  void claim_slot(LegSlot slot) {
    if (to_underlying(slot) == first_unused_slot) {
      ++first_unused_slot;
    } else if (released_slots.get_size() > 0 && released_slots.get_value(0) == slot) {
      released_slots.pop_value();
    }
  }

  // Moves `count` slots from the front of the allocation order to its end.
  void skip_slots(std::uint32_t count, GroupTime now) {
    for (; count > 0; --count) {
      const LegSlot slot = first_unused_slot < slot_count ? LegSlot{first_unused_slot} : released_slots.get_value(0);
      claim_slot(slot);
      released_slots.push_value(slot, now);
    }
  }

  // Includes quarantined slots.
  std::size_t get_free_count() const { return slot_count - first_unused_slot + released_slots.get_size(); }
};

}  // namespace pomona::rules
