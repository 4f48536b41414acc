// Starting with an empty table (rule 12), and replacing a stored view that no running relay belongs to.
#pragma once

#include "failover/group_state.hpp"

namespace pomona::failover {

// False while a peer may still name a view to a relay that has none. A peer's view ranks above the store's, which may
// be an unrelated backup.
bool should_read_store(GroupState& state);
// Lets the known view replace an unrelated one in the store, once every member of that one is proven to have ended.
void consider_unrelated_view(GroupState& state);
// Proposes an empty epoch if there is no view, or if every member of the view is proven to have ended.
void consider_empty_start(GroupState& state);
// Proposes an empty epoch on an operator's word.
Result<> force_empty_start(GroupState& state);
// True if no member of the view has answered for Timers::bootstrap_delay.
bool is_waiting_for_table(const GroupState& state);

}  // namespace pomona::failover
