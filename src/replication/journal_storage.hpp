// The files of one voter's journal (docs/recovery.md).
#pragma once

#include <cstdint>
#include <string_view>

#include "common/result.hpp"
#include "replication/log.hpp"

namespace pomona::replication {

// A state of the log and the metadata.
struct JournalVersion {
  // Counts the changes since the start of the process.
  std::uint64_t number = 0;
  EntryId last_entry;
};

// Runtime files outlast the process, but not the host's boot. The disk copy follows the current one in the background.
// Only the two functions that read may wait for a disk.
class JournalStorage {
 public:
  enum class File : std::uint8_t { current, next };

  virtual ~JournalStorage() = default;

  // Both return no bytes if there is no such file. The bytes are valid until the next read or release_content.
  // The first fails for a file that may lack a completed write: one from an earlier boot, or from a backup.
  virtual Result<std::string_view> read_current_file() = 0;
  virtual Result<std::string_view> read_disk_copy() = 0;
  virtual void release_content() = 0;

  // Returns the size of the file system of the runtime files, in bytes.
  virtual std::uint64_t read_total_size() const = 0;
  // Creates an empty file, which replaces any earlier next file.
  virtual Result<> create_next_file() = 0;
  // `file` exists. After an error, any part of `bytes` may have been written.
  virtual Result<> write_file(File file, std::uint64_t offset, std::string_view bytes) = 0;
  // Atomically makes the next file the current one.
  virtual Result<> replace_current_file() = 0;
  // Cannot fail, and keeps the disk copy. `file` need not exist.
  virtual void remove_file(File file) = 0;

  // The first `size` bytes of the current file are final, apart from its preamble, and hold `version` of the log.
  // The disk copy takes only published bytes. Their sync starts now, or when the running one ends.
  virtual void publish_version(JournalVersion version, std::uint64_t size) = 0;
  virtual JournalVersion get_synced_version() const = 0;
  // Returns whether a power loss erases even what has been synced.
  virtual bool is_volatile() const = 0;
  // Returns why the disk copy does not follow, or an empty string.
  virtual std::string get_sync_error() const = 0;
};

}  // namespace pomona::replication
