// The file that keeps a guard's epochs across a restart or a power loss.
#pragma once

#include <filesystem>
#include <functional>
#include <thread>

#include "guard/epoch_filter.hpp"
#include "port/descriptor.hpp"

namespace pomona::guard {

// A missing file yields an empty table. So does an unreadable one, with a warning: announcements restore the epochs.
EpochTable load_epochs(const std::filesystem::path& path);

// Creates the directory of `path`, and replaces the file atomically and durably. Throws std::system_error.
void save_epochs(const std::filesystem::path& path, const EpochTable& epochs);

// Saves every change of `get_epochs()` from its own thread, so that forwarding never waits for the disk.
class EpochWriter {
 public:
  // Saves once before it returns, and throws std::system_error if that fails, unless the disk is full.
  EpochWriter(std::filesystem::path path, std::function<EpochTable()> get_epochs);

  // Checks for a change now instead of at the next poll. Does not block.
  void request_save() { waiter_.wake(); }

 private:
  void save_if_changed();
  void record_failure(const std::system_error& error);

  std::filesystem::path path_;
  std::function<EpochTable()> get_epochs_;
  EpochTable saved_epochs_;
  bool has_failed_ = false;
  port::Waiter waiter_;
  std::jthread thread_;
};

}  // namespace pomona::guard
