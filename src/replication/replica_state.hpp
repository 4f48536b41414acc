#pragma once

#include "replication/config.hpp"
#include "replication/log.hpp"

namespace pomona::replication {

// What a replica keeps across roles and epochs.
struct ReplicaState {
  ReplicaState(const Config& initial_config, StateMachine& machine)
      : config(initial_config), state_machine(machine), clock(config.stall_threshold) {}

  void apply_entries(LogIndex last_index) {
    while (applied_index < last_index) {
      if (const std::string_view payload = log.get_entry(++applied_index).payload; !payload.empty()) {
        state_machine.apply_entry(payload);
      }
    }
  }

  // Discards the log, which then continues after `base`.
  void restart_log(EntryId base) {
    log = Log(base);
    applied_index = base.index;
    commit_index = 0;
    is_restoring = false;
  }

  Config config;
  StateMachine& state_machine;
  failover::RunningClock clock;
  Log log;
  // Exceeds commit_index on an active, on a previous active, and after a snapshot.
  LogIndex applied_index = 0;
  LogIndex commit_index = 0;
  // The state is an incomplete snapshot.
  bool is_restoring = false;
  // On the active: see Append.is_quorum_synced.
  bool is_quorum_synced = false;
  // An encoded proto::JournalMetadata, which the journal stores with the log.
  std::string metadata;
};

}  // namespace pomona::replication
