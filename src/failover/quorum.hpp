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
// Returns whether `relay` reports votes and links for the log from a quorum of the running voters that satisfy
// `predicate`. It needs them to be elected and to commit.
bool has_connected_quorum(
    const GroupState& state, const VoterSets& voters, const VoterLink& relay,
    const LinkPredicate& predicate = [](const VoterLink&) { return true; });
// Returns whether the voter reports no failure of its vote file, its journal or their disk.
bool has_working_disk(const VoterLink& link);
// Returns whether `relay` could forward the media that the active forwards.
bool can_forward_media(const GroupState& state, const VoterLink& relay);
// Returns whether this relay reaches a listed journal of `view`, or all voters that had one.
bool can_get_log(const GroupState& state, const View& view);
// Returns whether this relay could be elected, get the log, commit and forward.
bool can_serve(const GroupState& state);
// Returns the VoteRequest::offer of the other relays, once for each voter that has just received it.
std::vector<Delivery> list_offers(const GroupState& state);
// Returns whether the network knows a higher epoch than `latest`, and a relay among its voters is silent. That relay
// may have recovered the group, and the two would then outbid each other without end.
bool may_be_superseded(const GroupState& state, const View& latest);
// `link` may be null.
bool is_journal_listed(const GroupState& state, const VoterLink* link);
// Returns the latest view that this relay's voter, or one that satisfies `predicate`, has accepted; or null.
const View* find_latest_view(const GroupState& state, const LinkPredicate& predicate);
const View* find_latest_view(const GroupState& state);
// Returns nothing unless the voters that satisfy `has_promised` are a quorum of the latest view and no recovery may
// have superseded it, or they may found the group anew: all of them together, or any of them if `is_forced`.
std::optional<RegisterValue> read_register(const GroupState& state, const LinkPredicate& has_promised, bool is_forced);
QuorumStatus make_quorum_status(const GroupState& state);

}  // namespace pomona::failover
