#include "failover/record_history.hpp"

namespace pomona::failover {
namespace {

// A successor of a record that lists this relay's incarnation cannot list an earlier one.
bool is_from_other_history(const GroupState& state, const Record& record) {
  const Record& known = *state.get_record();
  const VoterMember self{state.get_own_id(), state.voter.get_incarnation()};
  const auto lists_self = [&](const VoterSet& set) { return std::ranges::count(set.voters, self) != 0; };
  if (record.origin != known.origin) return true;
  if (!lists_self(known.sets.back()) || std::ranges::any_of(record.sets, lists_self)) return false;
  return std::ranges::count(record.sets.back().voters, self.id, &VoterMember::id) != 0 ||
         std::ranges::find_first_of(record.relays, known.relays) == record.relays.end();
}

// A restarted voter assumes a grant that it may not have given, so the holder must also have sent a request.
bool grants_to_other_active(const View& view, const VoteReply& vote) {
  return vote.view && vote.remaining_grant_duration > Duration::zero() &&
         vote.relay_silences.contains(vote.view->active.relay) &&
         std::ranges::count(view.get_members(), vote.view->active.relay, &Member::relay) == 0;
}

}  // namespace

bool admit_record(GroupState& state, const Record& record, const VoteReply* sender) {
  if (state.is_foreign(record)) {
    // A witness answers only once the record's group is absent, and then joins the first with a higher generation.
    if (sender != nullptr) state.refused_generation = std::max(state.refused_generation, record.id.generation);
    return false;
  }
  const bool has_active = state.get_record() && state.view && state.voter.has_recent_grant(state.now);
  if (!has_active || record.id <= state.get_record()->id || !is_from_other_history(state, record) ||
      (sender != nullptr && grants_to_other_active(*state.view, *sender))) {
    return true;
  }
  if (record.id.generation > state.refused_generation) {
    state.refused_generation = record.id.generation;
    state.add_notice(Notice::Severity::warning, "event=record_of_other_history generation={}", record.id.generation);
  }
  return false;
}

}  // namespace pomona::failover
