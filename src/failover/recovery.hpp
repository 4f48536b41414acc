// Starting with an empty table (rule 12), on a relay that is not in the view.
#pragma once

#include "failover/group_state.hpp"

namespace pomona::failover {

// Proposes an empty epoch if there is no view, or if every member of the view is proven to have ended.
void consider_empty_start(GroupState& state);
// Proposes an empty epoch on an operator's word.
Result<> force_empty_start(GroupState& state);
// True if no member of the view has answered for Timers::bootstrap_delay.
bool is_waiting_for_table(const GroupState& state);

}  // namespace pomona::failover
