#include "replication/sync_tracker.hpp"

namespace pomona::replication {
namespace {

// Only an entry of the active's own term proves that a copy equals the active's log up to there.
LogIndex find_quorum_index(const failover::VoterSets& voters, const SyncTracker::SyncedEntries& entries,
                           EntryId log_end) {
  LogIndex quorum_index = 0;
  for (const auto& candidate : entries) {
    const LogIndex index = candidate.second.index;
    const auto has_synced = [&](failover::VoterMember voter) {
      return std::ranges::any_of(entries, [&](const auto& entry) {
        return entry.first == voter.id && entry.second.term == log_end.term && entry.second.index >= index;
      });
    };
    if (index > quorum_index && index <= log_end.index && voters.has_quorum(has_synced)) quorum_index = index;
  }
  return quorum_index;
}

}  // namespace

void SyncTracker::count_syncs(const std::optional<failover::VoterSets>& voters, const SyncedEntries& entries,
                              const ReplicaState& state) {
  const EntryId log_end = state.log.get_term_ends().back();
  if (voters != voters_) {
    voters_ = voters;
    synced_voters_.reset();
    change_index_ = log_end.index;
  }
  const LogIndex index = voters ? find_quorum_index(*voters, entries, log_end) : log_end.index;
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
