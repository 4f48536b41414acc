#pragma once

#include <filesystem>
#include <optional>

#include "config/reader.hpp"
#include "failover/record.hpp"
#include "port/descriptor.hpp"

namespace pomona::witness {

// Reads the key `runtime_directory`. The default is systemd's $RUNTIME_DIRECTORY, and without that an empty path.
std::filesystem::path read_runtime_directory(const config::Table& root);

// Keeps one voter's state across restarts of its process. Writes are not synchronized, so the state counts only in the
// boot that wrote it, even if the file is on a disk. Its functions throw std::system_error.
class StateFile {
 public:
  // Locks the file, so that no second process votes with the same state. With an empty `directory`, it keeps nothing.
  StateFile(const std::filesystem::path& directory, GroupId group, failover::VoterId voter);

  // Returns an empty state unless the last write was complete and in this boot.
  std::string load_state() const;
  void store_state(const std::string& state);

 private:
  std::optional<port::Descriptor> descriptor_;
  // Under the kernel's identifier of this boot.
  std::optional<KeyedHash> hash_;
};

}  // namespace pomona::witness
