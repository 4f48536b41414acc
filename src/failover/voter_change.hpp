// How the view's voters follow the configuration. Silence never removes a voter.
#pragma once

#include "failover/group_state.hpp"

namespace pomona::failover {

// Returns whether each relay that answers has the same voters in its configuration as this one.
bool has_agreed_configuration(const GroupState& state);
// Returns whether the configuration of this relay, or of one that answers, omits `voter`.
bool is_omitted(const GroupState& state, VoterId voter);
// For the active: returns whether the group no longer needs the voter of `link`. One that the configuration omits is
// needed until the relays agree, and every voter that they add has the log.
bool is_retired(const GroupState& state, const VoterLink& link);
// For the active: returns the voters of its next view, if they are to change.
std::optional<VoterSets> plan_voter_change(const GroupState& state);
// Returns whether the voters of a view that was chosen after one with `previous` may be `next`.
bool is_valid_voter_change(const VoterSets& previous, const VoterSets& next);

}  // namespace pomona::failover
