#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "common/time.hpp"

namespace pomona::recording {

// The file system to which all FileWriters of an engine write. Any thread may call its functions.
class SharedDisk {
 public:
  // From the end of one sync to the start of the next.
  static constexpr Duration kSyncInterval = 1s;

  explicit SharedDisk(std::filesystem::path directory);

  const std::filesystem::path& get_directory() const { return directory_; }
  // Replaces one writer's `counted_file_count` with `file_count`, and returns the count of all writers.
  std::size_t update_file_count(std::size_t& counted_file_count, std::size_t file_count);
  // Makes all earlier writes durable within about kSyncInterval, without waiting for that.
  void request_sync() { needs_sync_ = true; }

 private:
  void run_syncs(const std::stop_token& stop_token);

  std::filesystem::path directory_;
  std::atomic<std::size_t> file_count_ = 0;
  std::atomic<bool> needs_sync_ = false;
  std::jthread thread_;
};

}  // namespace pomona::recording
