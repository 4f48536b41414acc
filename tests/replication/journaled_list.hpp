#pragma once

#include "replication/journal.hpp"
#include "tests/replication/list_machine.hpp"

namespace pomona::replication {

// One process run of a voter whose state is a list: it loads its journal, and then edits the log as a replica would.
struct JournaledList {
  JournaledList(JournalStorage& storage, std::uint64_t incarnation, JournalConfig config = {})
      : state(make_config(incarnation), machine), journal(storage, std::move(config)) {
    load_journal();
  }

  static Config make_config(std::uint64_t incarnation) {
    Config config;
    config.self.incarnation = Incarnation{incarnation};
    return config;
  }

  void load_journal() {
    while (!journal.load_records(state)) continue;
  }

  // Returns the index that it may confirm.
  LogIndex append_value(std::string value, std::uint32_t epoch = 1, bool is_active = false) {
    state.log.append_entry({Epoch{epoch}, Incarnation{epoch}}, std::move(value), {});
    return journal.write_entries(state, is_active);
  }

  void commit_log() { state.apply_entries(state.commit_index = state.log.get_last_index()); }

  // Returns whether the compaction has more to do.
  bool run_compaction_step() {
    const TimePoint next_time = journal.compact_file(state, now);
    journal.write_entries(state, false);
    if (next_time != TimePoint::max()) now = next_time;
    return next_time != TimePoint::max();
  }

  // Gives up after many attempts, as on a full file system.
  void finish_compaction() {
    for (int count = 0; count < 1000 && run_compaction_step();) ++count;
  }

  // Returns the applied values, and then the rest of the log.
  std::vector<std::string> list_values() const {
    std::vector<std::string> values = machine.values;
    for (LogIndex index = state.applied_index; index < state.log.get_last_index();) {
      values.emplace_back(state.log.get_entry(++index).payload);
    }
    return values;
  }

  ListMachine machine;
  ReplicaState state;
  Journal journal;
  TimePoint now;
};

}  // namespace pomona::replication
