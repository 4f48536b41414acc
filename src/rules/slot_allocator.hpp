#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "common/identifiers.hpp"
#include "common/result.hpp"
#include "rules/timed_queue.hpp"

namespace pomona::rules {

// Allocates leg slots first-in first-out: those never used, then released ones whose quarantine has ended. A leg may
// take any of the first kSearchLength. It holds each free slot once, and no other.
struct SlotAllocator {
  // Of so many random slots, at least one is in a given steering bucket in all but 0.03% of cases.
  static constexpr std::uint32_t kSearchLength = 512;

  std::uint32_t slot_count = 0;
  // The front of the allocation order: slots that preceded a claimed one. None is quarantined.
  std::deque<LegSlot> bypassed_slots;
  std::uint32_t first_unused_slot = 0;
  TimedQueue<LegSlot> released_slots;
  // By slot: whether bypassed_slots or released_slots has it.
  std::vector<bool> is_queued = std::vector<bool>(slot_count);

  // Returns the slot that is `index` positions from the front of the allocation order, unless it is quarantined.
  std::optional<LegSlot> find_free_slot(std::uint32_t index, GroupTime now) const {
    if (index < bypassed_slots.size()) return bypassed_slots[index];
    index -= bypassed_slots.size();
    const std::uint32_t unused_count = slot_count - first_unused_slot;
    if (index < unused_count) return LegSlot{first_unused_slot + index};
    if (!released_slots.is_due(index - unused_count, now)) return std::nullopt;
    return released_slots.get_value(index - unused_count);
  }

  // Returns the first of the next kSearchLength free slots for which `is_suitable` is true.
  std::optional<LegSlot> search_free_slots(GroupTime now, auto is_suitable) const {
    for (std::uint32_t index = 0; index < kSearchLength; ++index) {
      if (const std::optional<LegSlot> slot = find_free_slot(index, now); !slot || is_suitable(*slot)) return slot;
    }
    return std::nullopt;
  }

  // Removes `slot`, if it is free. The slots that precede it stay at the front of the allocation order. Only in a log
  // that was written with another slot_count can they be too many or quarantined; those move to the end.
  void claim_slot(LegSlot slot, GroupTime now) {
    while (first_unused_slot <= to_underlying(slot)) {
      if (const LegSlot unused_slot{first_unused_slot++}; unused_slot != slot) bypass_slot(unused_slot, {}, now);
    }
    if (!is_queued[to_underlying(slot)]) return;
    if (const auto entry = std::ranges::find(bypassed_slots, slot); entry != bypassed_slots.end()) {
      bypassed_slots.erase(entry);
      is_queued[to_underlying(slot)] = false;
    }
    while (is_queued[to_underlying(slot)]) {
      const LegSlot front_slot = released_slots.get_value(0);
      const GroupTime deadline = released_slots.get_deadline(0);
      released_slots.pop_value();
      is_queued[to_underlying(front_slot)] = false;
      if (front_slot != slot) bypass_slot(front_slot, deadline, now);
    }
  }

  // Adds `slot` to the end of the allocation order, with a quarantine until `deadline`.
  void release_slot(LegSlot slot, GroupTime deadline) {
    // A snapshot of release 0.3.0 can have a slot twice.
    if (is_queued.at(to_underlying(slot))) return;
    is_queued[to_underlying(slot)] = true;
    released_slots.push_value(slot, deadline);
  }

  // Adds the next free slot of a snapshot, which begins with bypassed_slots and gives them a `deadline` of 0.
  void restore_slot(LegSlot slot, GroupTime deadline) {
    if (deadline != GroupTime{} || released_slots.get_size() > 0) return release_slot(slot, deadline);
    if (!is_queued.at(to_underlying(slot))) bypass_slot(slot, {}, {});
  }

  // Moves `count` slots from the front of the allocation order to its end.
  void skip_slots(std::uint32_t count, GroupTime now) {
    for (; count > 0 && get_free_count() > 0; --count) {
      const LegSlot slot = find_free_slot(0, GroupTime::max()).value();
      claim_slot(slot, now);
      release_slot(slot, now);
    }
  }

  // Includes quarantined slots.
  std::size_t get_free_count() const {
    return bypassed_slots.size() + (slot_count - first_unused_slot) + released_slots.get_size();
  }

 private:
  // For a free `slot` that is in neither queue.
  void bypass_slot(LegSlot slot, GroupTime deadline, GroupTime now) {
    if (deadline > now || bypassed_slots.size() == kSearchLength) return release_slot(slot, std::max(deadline, now));
    is_queued[to_underlying(slot)] = true;
    bypassed_slots.push_back(slot);
  }
};

}  // namespace pomona::rules
