// After the store has been emptied or restored, a group's records can form two histories. A higher generation then does
// not show that a record is the later one.
#pragma once

#include "failover/group_state.hpp"

namespace pomona::failover {

// Returns false if `record` is foreign, or if it belongs to another history while this relay's history has an active.
// The latter raises GroupState::refused_generation, and so does a foreign record in a reply. If `sender`, the reply
// that carried `record`, shows that the other history has an active too, `record` is admitted, so that both sides agree
// on the higher generation.
bool admit_record(GroupState& state, const Record& record, const VoteReply* sender = nullptr);

}  // namespace pomona::failover
