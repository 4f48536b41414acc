#pragma once

#include "control/replicated_table.hpp"

namespace pomona::control {

// On the active: tells all engines, in the roster, of free slots that are far from the front of the allocation order.
// A merge that lacks an engine allocates those first, because that engine's calls cannot have them.
class SpareSlots {
 public:
  // Called once per round. Selects other slots once the allocation has covered half the distance to the present ones.
  void update_selection(ReplicatedTable& state);

 private:
  // A value of SlotAllocator::claim_count.
  std::uint64_t due_claim_count_ = 0;
};

}  // namespace pomona::control
