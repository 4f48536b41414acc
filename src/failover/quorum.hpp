// What the voters' newest replies prove together.
#pragma once

#include <functional>

#include "failover/group_state.hpp"

namespace pomona::failover {

using LinkPredicate = std::function<bool(const VoterLink&)>;

// The result of Paxos's phase 1.
struct RegisterValue {
  // The one that was accepted under the highest ballot.
  std::optional<View> view;
  // False if voters have lost their state, so that a later view may have been chosen.
  bool is_certain = true;
};

// Returns how many voters of `set` satisfy `predicate`, in the incarnation that `set` names.
std::size_t count_voters(const GroupState& state, const VoterSet& set, const LinkPredicate& predicate);
// The same for those that have lost their state, and whose forgotten grants have expired.
std::size_t count_replaced_voters(const GroupState& state, const VoterSet& set, const LinkPredicate& predicate);
bool has_reachable_majority(const GroupState& state, const VoterSet& set);
bool has_responsive_majority(const GroupState& state, const VoterSet& set);
// Returns the link that satisfies `predicate` and has accepted the latest view, or null.
const VoterLink* find_latest_vote(const GroupState& state, const LinkPredicate& predicate);
// Returns nothing unless the voters that satisfy `has_promised` block every majority that may hold a view or a lease.
std::optional<RegisterValue> read_register(const GroupState& state, const Record& record,
                                           const LinkPredicate& has_promised);
// Returns the latest time that at least `count` of `deadlines` reach. It is unlimited if `count` is 0.
TimePoint find_quorum_deadline(const std::map<VoterId, TimePoint>& deadlines, std::size_t count);
// Returns whether `challenger` has promised not to replace `set`.
bool has_waived(const GroupState& state, const VoterSet& set, VoterMember challenger);
// Returns the latest time at which no challenger can have begun to wait for replacing `set`. It is unlimited if none
// has that right.
TimePoint find_unchallenged_time(const GroupState& state, const VoterSet& set);
QuorumStatus make_quorum_status(const GroupState& state);

}  // namespace pomona::failover
