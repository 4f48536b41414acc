// Keeps a replica's state across restarts: a snapshot, and the entries since (docs/recovery.md). No I/O and no clock.
#pragma once

#include "common/virtual_endpoint_space.hpp"
#include "replication/journal_reader.hpp"
#include "replication/journal_storage.hpp"

namespace pomona::replication {

enum class JournalOrigin : std::uint8_t { none, runtime_file, disk_copy };

struct JournalStatus {
  // 0 while it is loading. Only an intact runtime file keeps its identifier across a restart.
  Incarnation id{};
  JournalOrigin origin = JournalOrigin::none;
  // Why the load has skipped a file, or a part of one.
  std::string load_error;
  // The load has found all that was synced. An unsynced end of the disk copy may have been torn.
  bool has_loaded_synced_records = false;
  // Of the last write or compaction, unless a later one has made up for it.
  std::string write_error;
  std::uint64_t file_size = 0;
  // Of the runtime directory's file system, as of at most a second ago.
  std::uint64_t total_size = UINT64_MAX;
  std::uint64_t compaction_count = 0;
};

// Rules hold only slots, which keep their endpoints if only `address_count` increases.
JournalConfig make_journal_config(const VirtualEndpointSpace& virtual_endpoints);

class Journal {
 public:
  // `storage` outlives the journal. The journal must be destroyed before the state machine that it compacts.
  explicit Journal(JournalStorage& storage, JournalConfig config = {});

  // Loads a part of the runtime file, or else of the disk copy, and returns whether the load has finished. Until then,
  // nothing else may use `state` or the functions that write. A call after that starts again, which restores the state
  // after an incomplete snapshot. `state` ends up complete, and empty if there is no usable file.
  bool load_records(ReplicaState& state);

  // Writes the changes of the metadata and the log. Returns the index up to which a restart would find it, which is all
  // that a follower may confirm. With `is_active`, it removes a file that cannot follow, so the caller may go on from
  // memory.
  LogIndex write_entries(const ReplicaState& state, bool is_active);
  // Continues to replace a file that is missing, large or unable to follow. The state machine must reflect exactly
  // `state.applied_index`. Call write_entries afterwards. Returns the time of the next call, unless the log changes.
  TimePoint compact_file(const ReplicaState& state, TimePoint now);

  // For a snapshot from another voter. The previous file stays until finish_snapshot. Call begin_snapshot before
  // StateMachine::reset_state, and append_chunk for each chunk that was restored.
  void begin_snapshot(EntryId base);
  void append_chunk(std::string_view chunk);
  void finish_snapshot();

  // Call it once no release before 0.3.1 can load the file.
  void allow_compression() { may_compress_ = true; }

  // Versions count the changes of the log and the metadata that write_entries has seen.
  std::uint64_t get_log_version() const { return log_version_; }
  std::uint64_t get_written_version() const { return written_version_; }
  // True if the file lags behind the log because of an error.
  bool has_failed() const { return written_version_ != log_version_ && !status_.write_error.empty(); }
  // Returns why new changes do not reach the file. Otherwise it is empty.
  std::string get_save_error() const { return has_failed() ? status_.write_error : ""; }
  const JournalStatus& get_status() const { return status_; }
  JournalStorage& get_storage() const { return storage_; }

 private:
  using File = JournalStorage::File;

  struct FileState {
    std::uint64_t size = 0;
    std::uint64_t snapshot_size = 0;
    // Of the log that the file holds.
    std::vector<EntryId> term_ends;
    // A load applies the entries up to this index, so no later record can truncate them.
    LogIndex applied_index = 0;
    std::string metadata;

    // Returns the index from which records can make the file equal to `log`.
    std::optional<LogIndex> find_match(const Log& log) const;
  };

  // Both return whether there is a file to read.
  bool open_runtime_file();
  bool open_disk_copy();
  void add_load_error(std::string_view reason);
  void finish_load(ReplicaState& state);

  // These three return whether they have succeeded.
  bool write_log_changes(File file, FileState& file_state, const ReplicaState& state);
  bool write_buffer(File file, FileState& file_state);
  bool check_result(const Result<>& result);
  void append_to_next_file(const JournalRecord& record);
  void remove_next_file();
  void remove_current_file();
  // Returns whether only the removal of the current file can make room for the next one, and loses nothing.
  bool is_blocking_compaction(const Log& log) const;
  bool is_file_large() const;

  JournalStorage& storage_;
  const JournalConfig config_;
  JournalStatus status_;
  bool may_compress_ = false;

  // Exists during a load. Its source is status_.origin.
  std::optional<JournalReader> reader_;
  // From the preamble of the file that is being loaded.
  std::uint64_t completed_size_ = 0;
  std::uint64_t new_id_count_ = 0;

  std::optional<FileState> current_;
  std::optional<FileState> next_;
  // Exists while the next file comes from this voter's own state.
  std::unique_ptr<SnapshotSource> snapshot_;
  TimePoint chunk_time_ = TimePoint::min();
  // When the last compaction began.
  std::optional<TimePoint> compaction_time_;
  bool has_compaction_finished_ = true;
  TimePoint total_size_time_ = TimePoint::min();
  std::string buffer_;

  // As write_entries has last seen them.
  EntryId log_end_;
  std::string metadata_;
  std::uint64_t log_version_ = 1;
  std::uint64_t written_version_ = 0;
};

}  // namespace pomona::replication
