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
  // Empty if a quorum of that view has promised. Otherwise a later view may have been chosen and lost, and the next
  // view founds the group anew with these voters.
  std::vector<VoterMember> founders;

  bool is_certain() const { return founders.empty(); }
};

// Counts only the voters that answer in the incarnation that `voters` names.
bool has_quorum(const GroupState& state, const VoterSets& voters, const LinkPredicate& predicate);
// Returns whether enough voters answer, and have a working disk, to choose a view with `voters`.
bool has_writable_quorum(const GroupState& state, const VoterSets& voters);
// `link` may be null.
bool is_journal_listed(const GroupState& state, const VoterLink* link);
// Returns the latest view that this relay's voter, or one that satisfies `predicate`, has accepted; or null.
const View* find_latest_view(const GroupState& state, const LinkPredicate& predicate);
const View* find_latest_view(const GroupState& state);
// Returns nothing unless the voters that satisfy `has_promised` are a quorum of the latest view, or may found the
// group anew: all of them together, or any of them if `is_forced`.
std::optional<RegisterValue> read_register(const GroupState& state, const LinkPredicate& has_promised, bool is_forced);
QuorumStatus make_quorum_status(const GroupState& state);

}  // namespace pomona::failover
