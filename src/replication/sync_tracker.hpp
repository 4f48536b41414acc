#pragma once

#include <absl/container/inlined_vector.h>

#include "replication/replica_state.hpp"

namespace pomona::replication {

// How long a response waits for the disks of a quorum.
inline constexpr Duration kSyncTimeout = 1s;

// On the active, for one epoch: finds the index up to which a quorum of the voters has synced the log to disk.
class SyncTracker {
 public:
  // One voter's disk copy.
  struct Copy {
    failover::VoterId voter{};
    EntryId last_entry;
    // See JournalStorage::is_volatile.
    bool is_volatile = false;
    // Commits wait for its voter, so a recovery reads it.
    bool is_required = false;
  };
  using Copies = absl::InlinedVector<Copy, failover::kMaxVoterCount>;

  // Without `voters`, the whole log counts as synced.
  void count_syncs(const std::optional<failover::VoterSets>& voters, const Copies& copies, const ReplicaState& state);

  // It never decreases.
  LogIndex get_synced_index() const { return synced_index_; }
  // Returns failover::Progress::synced_voters.
  const std::optional<failover::VoterSets>& get_synced_voters() const { return synced_voters_; }
  bool is_overdue() const { return is_overdue_; }

 private:
  std::optional<failover::VoterSets> voters_;
  std::optional<failover::VoterSets> synced_voters_;
  // The end of the log when `voters_` last changed.
  LogIndex change_index_ = 0;
  LogIndex synced_index_ = 0;
  // The commit indexes above `synced_index_`, and when each was reached. None is added while the first is overdue.
  std::deque<std::pair<LogIndex, failover::RunningTime>> unsynced_commits_;
  bool is_overdue_ = false;
};

}  // namespace pomona::replication
