#include "replication/sync_tracker.hpp"

namespace pomona::replication {
namespace {

using Copy = SyncTracker::Copy;

// A volatile copy keeps nothing across a power loss. It completes a quorum only if every disk that a recovery would
// read has the entry, or if the voters with disks are too few for any recovery.
bool is_durable(const failover::VoterSets& voters, const SyncTracker::Copies& copies, const auto& has_entry) {
  const auto has_copy = [&](failover::VoterMember voter, const auto& predicate) {
    return std::ranges::any_of(copies, [&](const Copy& copy) { return copy.voter == voter.id && predicate(copy); });
  };
  if (!voters.has_quorum([&](failover::VoterMember voter) { return has_copy(voter, has_entry); })) return false;
  const auto is_on_disk = [&](const Copy& copy) { return !copy.is_volatile && has_entry(copy); };
  const auto is_lagging = [&](const Copy& copy) { return copy.is_required && !copy.is_volatile && !has_entry(copy); };
  return voters.has_quorum([&](failover::VoterMember voter) { return has_copy(voter, is_on_disk); }) ||
         std::ranges::none_of(copies, is_lagging) || !voters.has_quorum([&](failover::VoterMember voter) {
           return !has_copy(voter, std::mem_fn(&Copy::is_volatile));
         });
}

// Only an entry of the active's own term proves that a copy equals the active's log up to there.
LogIndex find_quorum_index(const failover::VoterSets& voters, const SyncTracker::Copies& copies, EntryId log_end) {
  LogIndex quorum_index = 0;
  for (const Copy& candidate : copies) {
    const LogIndex index = candidate.last_entry.index;
    const auto has_entry = [&](const Copy& copy) {
      return copy.last_entry.term == log_end.term && copy.last_entry.index >= index;
    };
    if (index > quorum_index && index <= log_end.index && is_durable(voters, copies, has_entry)) quorum_index = index;
  }
  return quorum_index;
}

}  // namespace

void SyncTracker::count_syncs(const std::optional<failover::VoterSets>& voters, const Copies& copies,
                              const ReplicaState& state) {
  const EntryId log_end = state.log.get_term_ends().back();
  if (voters != voters_) {
    voters_ = voters;
    synced_voters_.reset();
    change_index_ = log_end.index;
  }
  const LogIndex index = voters ? find_quorum_index(*voters, copies, log_end) : log_end.index;
  if (!synced_voters_ && index >= change_index_) synced_voters_ = voters;
  synced_index_ = std::max(synced_index_, index);
  while (!unsynced_commits_.empty() && unsynced_commits_.front().first <= synced_index_) unsynced_commits_.pop_front();
  const failover::RunningTime now = state.clock.get_time();
  is_overdue_ = !unsynced_commits_.empty() && now - unsynced_commits_.front().second >= kSyncTimeout;
  if (!is_overdue_ &&
      state.commit_index > (unsynced_commits_.empty() ? synced_index_ : unsynced_commits_.back().first)) {
    unsynced_commits_.emplace_back(state.commit_index, now);
  }
}

}  // namespace pomona::replication
