#include "dataplane/flow_table.hpp"

#include <utility>

namespace pomona::dataplane {

static_assert(std::is_trivially_destructible_v<Leg>);

Leg& FlowTable::find_or_add_leg(LegSlot slot) {
  if (Leg* const leg = find_leg(slot)) return *leg;
  if (free_entry_numbers_.empty()) free_entry_numbers_.push_back(++entry_count_);
  get_entry_number(slot) = free_entry_numbers_.back();
  free_entry_numbers_.pop_back();
  return *new (find_leg(slot)) Leg{.slot = slot};
}

void FlowTable::remove_leg(Leg& leg) {
  free_entry_numbers_.push_back(std::exchange(get_entry_number(*leg.slot), 0));
  leg.slot.reset();
}

}  // namespace pomona::dataplane
