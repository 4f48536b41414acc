#pragma once

#include "failover/group_state.hpp"

namespace pomona::failover {

// Gets the winner of an epoch the whole log: its own, or that of another listed journal. Only if all of those are lost
// does it settle for the newest log that remains (models/journal.pml).
class LogRecovery {
 public:
  explicit LogRecovery(GroupState& state) : state_(state), progress_time_(state.get_running_time()) {}

  // Returns is_complete.
  bool poll();
  // On an operator's word that the silent voters have ended.
  void force_start() { is_forced_ = true; }
  void fill_assignment(Assignment& assignment) const;

  bool is_complete() const { return journal_.has_value(); }
  // A load has found the journal damaged after it was taken for complete.
  bool has_lost_journal() const;
  // No voter that answers can supply the log.
  bool is_waiting() const { return is_waiting_; }
  // Returns a relay that may do better, if this one makes no progress or is leaving.
  std::optional<Member> find_replacement() const;

 private:
  void select_source();
  const VoterLink* find_listed_source() const;
  const VoterLink* find_newest_source() const;
  // Returns whether the newest of the reported logs has every acknowledged change.
  bool has_intact_quorum() const;
  // Returns the voters that may have an entry which no reported journal has.
  std::vector<VoterMember> list_awaited_voters() const;
  // Returns whether `link` has described its journal since this epoch began.
  bool has_reported(const VoterLink* link) const;
  void complete_recovery();

  GroupState& state_;
  const TimePoint start_time_ = state_.now;
  std::optional<LogSource> source_;
  RunningTime selection_time_;
  std::size_t attempt_count_ = 0;
  // When the last message of a fetch arrived.
  RunningTime progress_time_;
  std::uint64_t fetched_message_count_ = state_.progress.fetched_message_count;
  bool may_lack_commits_ = false;
  bool may_lack_changes_ = false;
  bool is_forced_ = false;
  bool is_waiting_ = false;
  // This relay's, once it has the log.
  std::optional<JournalId> journal_;
};

}  // namespace pomona::failover
