#pragma once

#include "tests/failover/simulated_disk.hpp"
#include "tests/replication/memory_journal_storage.hpp"
#include "tests/simulation/random_stream.hpp"

namespace pomona::simulation {

// One voter's vote and journal: the runtime files on tmpfs, and the rest on a disk.
class VoterFiles {
 public:
  VoterFiles() { journal.syncs_on_request = false; }

  // The faults below require that no process uses the files.
  // The previous process may have ended within a write.
  void restart_process(RandomStream& random);
  // An unsynced write is lost, kept or torn.
  void lose_power(RandomStream& random);
  void erase_disk();
  void restore_backup();
  // Both change a byte or truncate the file. The first may also replace it with a copy.
  void damage_runtime_file(RandomStream& random);
  void damage_disk_copy(RandomStream& random);

  void take_backup() { backup_ = {vote.load_vote(), journal.disk_copy, durable_time}; }
  // Leaves `free_size` bytes for the runtime files.
  void limit_runtime_size(std::size_t free_size);
  bool has_runtime_file() { return get_runtime_file().has_value(); }
  bool is_empty() { return vote.load_vote() == failover::Vote{} && !has_runtime_file() && journal.disk_copy.empty(); }

  // Its is_full and sync_delay also apply to the disk copy.
  failover::SimulatedDisk vote;
  replication::MemoryJournalStorage journal;
  // That of the runtime file, or 0 if that is missing or a fault has changed it.
  failover::JournalId journal_id{};
  // The disk copy has every entry that was committed before this time.
  TimePoint durable_time = TimePoint::min();
  // No fault has changed the disk copy since a sync of a listed journal.
  bool is_disk_copy_intact = true;
  // The disk has been erased or restored since a view last named its vote and its journal.
  bool is_disk_replaced = false;

 private:
  struct Backup {
    failover::Vote vote;
    std::string disk_copy;
    TimePoint durable_time = TimePoint::min();
  };

  std::optional<std::string>& get_runtime_file() {
    return journal.get_file(replication::JournalStorage::File::current);
  }

  Backup backup_;
};

}  // namespace pomona::simulation
