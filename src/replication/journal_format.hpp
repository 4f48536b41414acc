// The bytes of a journal: a preamble, then checksummed records (docs/recovery.md).
#pragma once

#include "replication/log.hpp"

namespace pomona::replication {

inline constexpr std::uint64_t kJournalFormatVersion = 1;
inline constexpr std::size_t kJournalPreambleSize = 16;
inline constexpr std::size_t kJournalRecordHeaderSize = 41;

struct JournalRecord {
  // Files store these values.
  enum class Type : std::uint8_t {
    // The first record. `id.index` is the format version, `id.term.incarnation` the journal's identifier,
    // `commit_index` its capacity and `payload` its scope.
    header = 1,
    // The second record. The snapshot covers the log up to `id`.
    snapshot_begin = 2,
    snapshot_chunk = 3,
    snapshot_end = 4,
    // The rest may also precede snapshot_end. A truncation discards the entries after `id.index`.
    entry = 5,
    truncation = 6,
    // `payload` replaces ReplicaState::metadata.
    metadata = 7,
  };

  Type type{};
  EntryId id;
  // Of an entry: the commit index when it was written, at most its own index.
  LogIndex commit_index = 0;
  std::string_view payload;
};

// The preamble is the only part of a file that is overwritten. It holds the size up to which writes have completed.
// In the disk copy, that is a size which has been synced, so the bytes after it may be torn.
std::string encode_journal_preamble(std::uint64_t file_size);
Result<std::uint64_t> decode_journal_preamble(std::string_view file);

void append_journal_record(const JournalRecord& record, std::string& output);
// Removes records with at least `min_size` bytes from `bytes`, or else all of it, and returns them. Verifies nothing.
std::string_view split_journal_records(std::string_view& bytes, std::size_t min_size);
// Removes the first record from `bytes`. The payload points into `bytes`.
Result<JournalRecord> extract_journal_record(std::string_view& bytes);

}  // namespace pomona::replication
