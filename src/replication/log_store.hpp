#pragma once

#include "replication/journal.hpp"

namespace pomona::replication {

// What a replica keeps across a restart: its log, the highest epoch that it has followed, and the group's clock.
class LogStore {
 public:
  explicit LogStore(ReplicaState& state);

  // While this holds, only load_records may change the state.
  bool is_loading() const { return is_loading_; }
  void load_records();
  // Returns false if the journal has followed a higher epoch.
  bool enter_epoch(Epoch epoch);
  // Returns the index up to which the journal holds the log.
  LogIndex write_entries(bool is_active);
  // Returns the last entry of the disk copy. Without a journal, the whole log counts as synced.
  EntryId get_synced_entry() const;
  bool is_volatile() const { return !journal_ || journal_->get_storage().is_volatile(); }
  // The log has all that has been acknowledged. Sets JournalReport::is_intact, after the entries that it covers.
  void mark_intact(bool is_active);
  // Returns the time of the next call.
  TimePoint compact_journal(bool is_active);

  // These three replace the state. The journal keeps the previous one until the snapshot is complete.
  void begin_snapshot(EntryId base);
  Result<> restore_chunk(std::string_view chunk);
  void finish_snapshot();
  // If a snapshot is incomplete, starts to load the previous state.
  void abandon_snapshot();

  void set_group_clock(GroupClock clock);
  // `time` is what the sender of a message that has just arrived had on its clock.
  void add_clock_sample(GroupTime time);

  // A restart would find the epoch, or no journal.
  bool is_epoch_stored() const {
    return !journal_ || journal_->get_written_version() >= epoch_version_ || journal_->get_status().file_size == 0;
  }
  std::optional<GroupClock> get_group_clock() const { return group_clock_; }
  // Its id is 0 during a load.
  failover::JournalReport get_report() const;
  const Journal* get_journal() const { return journal_ ? &*journal_ : nullptr; }

 private:
  void update_metadata();

  ReplicaState& state_;
  std::optional<Journal> journal_;
  bool is_loading_;
  failover::JournalId id_;
  Epoch epoch_{};
  // The journal's first version with `epoch_`.
  std::uint64_t epoch_version_ = 0;
  bool is_intact_ = false;
  // Of the last complete state.
  EntryId last_entry_;
  std::optional<GroupClock> group_clock_;
  // Empty until the epoch's first sample.
  std::optional<TimePoint> sample_time_;
  // The origin of the group's clock as the metadata has it, in local time and in wall time.
  std::optional<std::pair<TimePoint, TimePoint>> stored_origins_;
};

}  // namespace pomona::replication
