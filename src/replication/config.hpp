#pragma once

#include <cstddef>
#include <functional>

#include "common/time.hpp"
#include "failover/view.hpp"
#include "replication/journal_storage.hpp"

namespace pomona::replication {

struct JournalConfig {
  // What the state is valid for, such as the group's virtual endpoints. A file with another scope is not loaded.
  std::string scope;
  // Such as the number of slots. The state of a file with a lower capacity is loaded, but under a new identifier.
  std::uint64_t capacity = 0;
  // The state machine also restores a chunk in the form of compress_chunk.
  bool accepts_compressed_chunks = false;
  // A new snapshot is due once the entries exceed both this size and half of the last snapshot.
  std::size_t min_compaction_size = std::size_t{2} << 20;
  // These two bound the share of the thread's time that compaction takes.
  Duration compaction_interval = 5s;
  Duration chunk_interval = 2ms;
};

// Sizes are in bytes, and include a fixed overhead per entry.
struct Config {
  GroupId group{};
  failover::Member self;
  // Sent to one follower and not yet confirmed. One message may exceed it.
  std::size_t window_size = std::size_t{2} << 20;
  // Entries are combined into messages of about this size.
  std::size_t message_size = std::size_t{256} << 10;
  // Replica::is_backlogged holds above this size of uncommitted entries.
  std::size_t backlog_size = std::size_t{16} << 20;
  // Committed entries kept so that a returning follower needs no snapshot.
  std::size_t retention_size = std::size_t{16} << 20;
  // The log may grow to this size while a follower that is catching up still needs its oldest entry.
  std::size_t catch_up_retention_size = std::size_t{128} << 20;
  // A longer interval between two calls that pass `now` is a stall of this thread, and does not count as lag.
  Duration stall_threshold = 20ms;
  // It outlives the replica. Without it, each restart loses the log.
  JournalStorage* journal_storage = nullptr;
  JournalConfig journal;
  // Returns the wall clock minus the clock of `now`. It carries the group time across a reboot.
  std::function<Duration()> read_wall_clock_offset = [] { return Duration{}; };
};

}  // namespace pomona::replication
