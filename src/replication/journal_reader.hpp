#pragma once

#include "replication/journal_format.hpp"
#include "replication/replica_state.hpp"

namespace pomona::replication {

// Replays the records of one journal file into a replica's state. Accepts any bytes.
class JournalReader {
 public:
  // `records` is the file after its preamble, and outlives the reader. So does `scope`, which the header must have,
  // with at most `max_capacity`.
  JournalReader(std::string_view records, std::string_view scope, std::uint64_t max_capacity)
      : unread_records_(records), scope_(scope), max_capacity_(max_capacity) {}

  // Verifies or replays records for a few milliseconds, and returns whether the file has ended. An error also ends
  // it.
  Result<bool> replay_records(ReplicaState& state);

  // True once the state is a complete snapshot and a prefix of the entries after it.
  bool has_snapshot() const { return stage_ == Stage::entries; }
  // True once the state has been changed.
  bool has_reset_state() const { return stage_ >= Stage::snapshot; }
  // Of the records that have been replayed without an error.
  std::uint64_t get_replayed_size() const { return replayed_size_; }
  Incarnation get_journal_id() const { return journal_id_; }
  std::uint64_t get_capacity() const { return capacity_; }
  std::uint64_t get_snapshot_size() const { return snapshot_size_; }

 private:
  enum class Stage : std::uint8_t { header, snapshot_begin, snapshot, entries };

  void verify_records();
  // Applies a part of them, and returns whether that was all.
  bool apply_committed_entries(ReplicaState& state) const;
  // Returns the payloads in the order in which the state machine gets them.
  std::vector<std::string_view> list_payloads() const;
  Result<> replay_record(const JournalRecord& record, ReplicaState& state);
  Result<> read_header(const JournalRecord& record);

  std::string_view unread_records_;
  // Those with a correct checksum that have not been replayed, and why no more follow.
  std::deque<JournalRecord> records_;
  Result<> verification_result_;
  std::string_view scope_;
  std::uint64_t max_capacity_;
  std::uint64_t capacity_ = 0;
  Stage stage_ = Stage::header;
  Incarnation journal_id_{};
  std::uint64_t snapshot_size_ = 0;
  std::uint64_t replayed_size_ = 0;
};

}  // namespace pomona::replication
