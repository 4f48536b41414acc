#include "control/spare_slots.hpp"

#include <algorithm>

#include "control/missing_copies.hpp"

namespace pomona::control {
namespace {

// In positions of the allocation order. It bounds the rate of roster changes, and the slots that a merge skips.
constexpr std::uint32_t kMaxDistance = 65536;
// Bounds the size of the roster.
constexpr std::uint32_t kMaxReleasedSlotCount = 1024;

}  // namespace

void SpareSlots::update_selection(ReplicatedTable& state) {
  const rules::SlotAllocator& slots = state.get_table().get_slots();
  // The table then takes the slots of the missing calls for free.
  if (may_lack_calls(state)) {
    due_claim_count_ = 0;
    return;
  }
  if (slots.claim_count < due_claim_count_) return;
  const auto distance = static_cast<std::uint32_t>(std::min<std::size_t>(slots.get_free_count() / 2, kMaxDistance));
  due_claim_count_ = slots.claim_count + distance / 2 + 1;
  state.execute_command([&](proto::Command& command) {
    proto::MergeState& merge = *command.mutable_set_merge_state() = state.get_table().get_merge_state();
    merge.set_first_spare_unused_slot(std::min(slots.first_unused_slot + distance, slots.slot_count));
    merge.clear_spare_released_slots();
    for (std::uint32_t position = std::max(distance, slots.slot_count - slots.first_unused_slot);
         position < distance + kMaxReleasedSlotCount; ++position) {
      const std::optional<LegSlot> slot = slots.find_free_slot(position, GroupTime::max());
      if (slot) merge.add_spare_released_slots(to_underlying(*slot));
    }
  });
  state.get_transaction().changes_roster = true;
}

}  // namespace pomona::control
