#pragma once

#include <optional>
#include <vector>

#include "common/identifiers.hpp"
#include "common/result.hpp"
#include "rules/timed_queue.hpp"

namespace pomona::rules {

// Allocates leg slots first-in first-out: those never used, then released ones whose quarantine has ended. It holds
// each free slot once, and no other.
struct SlotAllocator {
  std::uint32_t slot_count = 0;
  std::uint32_t first_unused_slot = 0;
  TimedQueue<LegSlot> released_slots;
  // By slot: whether released_slots has it.
  std::vector<bool> is_released = std::vector<bool>(slot_count);

  // Returns the slot that is `index` positions from the front of the allocation order, unless it is quarantined.
  std::optional<LegSlot> find_free_slot(std::uint32_t index, GroupTime now) const {
    const std::uint32_t unused_count = slot_count - first_unused_slot;
    if (index < unused_count) return LegSlot{first_unused_slot + index};
    if (!released_slots.is_due(index - unused_count, now)) return std::nullopt;
    return released_slots.get_value(index - unused_count);
  }

  // Removes `slot`, if it is free. It is next in the allocation order, unless the log was written with another
  // slot_count. The slots that precede it then move to the end.
  void claim_slot(LegSlot slot) {
    while (first_unused_slot <= to_underlying(slot)) {
      if (const LegSlot unused_slot{first_unused_slot++}; unused_slot != slot) release_slot(unused_slot, {});
    }
    while (is_released[to_underlying(slot)]) {
      const LegSlot front_slot = released_slots.get_value(0);
      const GroupTime deadline = released_slots.get_deadline(0);
      released_slots.pop_value();
      is_released[to_underlying(front_slot)] = false;
      if (front_slot != slot) release_slot(front_slot, deadline);
    }
  }

  // Adds `slot` to the end of the allocation order, with a quarantine until `deadline`.
  void release_slot(LegSlot slot, GroupTime deadline) {
    // A snapshot of release 0.3.0 can have a slot twice.
    if (is_released.at(to_underlying(slot))) return;
    is_released[to_underlying(slot)] = true;
    released_slots.push_value(slot, deadline);
  }

  // Moves `count` slots from the front of the allocation order to its end.
  void skip_slots(std::uint32_t count, GroupTime now) {
    for (; count > 0 && get_free_count() > 0; --count) {
      const LegSlot slot = first_unused_slot < slot_count ? LegSlot{first_unused_slot} : released_slots.get_value(0);
      claim_slot(slot);
      release_slot(slot, now);
    }
  }

  // Includes quarantined slots.
  std::size_t get_free_count() const { return slot_count - first_unused_slot + released_slots.get_size(); }
};

}  // namespace pomona::rules
