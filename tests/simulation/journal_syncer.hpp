#pragma once

#include "replication/journal.hpp"
#include "tests/simulation/environment.hpp"

namespace pomona::simulation {

// Stands in for the thread that copies one journal to the disk, and keeps the journal's VoterFiles current.
class JournalSyncer {
 public:
  // `owner` is the thread that writes `journal`.
  JournalSyncer(Environment& environment, Thread& owner, GroupId group, failover::VoterId voter,
                const replication::Journal& journal);
  JournalSyncer(const JournalSyncer&) = delete;
  JournalSyncer& operator=(const JournalSyncer&) = delete;

  // Call it after each iteration of the owner.
  void observe_journal();

 private:
  struct Sync {
    std::optional<replication::MemoryJournalStorage::Publication> publication;
    TimePoint start_time;
    // The journal had every committed entry at that time.
    bool is_listed = false;
  };

  void schedule_periodic_sync();
  void start_sync();
  void finish_sync(const Sync& sync);

  Environment& environment_;
  Thread& owner_;
  Process& process_ = owner_.get_process();
  GroupId group_;
  failover::VoterId voter_;
  const replication::Journal& journal_;
  VoterFiles& files_ = environment_.voter_files[process_.host][group_];
  bool is_syncing_ = false;
};

// Returns `config` with sizes in proportion to the few calls, so that windows fill and a returning follower sometimes
// needs a snapshot. Most journals are then compacted often, and the others grow until a load takes several steps.
replication::Config reduce_log_sizes(replication::Config config, RandomStream& random);

}  // namespace pomona::simulation
