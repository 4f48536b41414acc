// How the view's voters follow the configuration. Silence never removes a voter.
#pragma once

#include "failover/group_state.hpp"

namespace pomona::failover {

// Returns whether each relay that answers has the same voters in its configuration as this one.
bool has_agreed_configuration(const GroupState& state);
// For the active: returns the voters of its next view, if they are to change.
std::optional<VoterSets> plan_voter_change(const GroupState& state);
// Returns whether the voters of a view that was chosen after one with `previous` may be `next`.
bool is_valid_voter_change(const VoterSets& previous, const VoterSets& next);

}  // namespace pomona::failover
