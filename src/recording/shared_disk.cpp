#include "recording/shared_disk.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "port/descriptor.hpp"

namespace pomona::recording {

SharedDisk::SharedDisk(std::filesystem::path directory)
    : directory_(std::move(directory)), thread_(std::bind_front(&SharedDisk::run_syncs, this)) {}

std::size_t SharedDisk::update_file_count(std::size_t& counted_file_count, std::size_t file_count) {
  return file_count_ += file_count - std::exchange(counted_file_count, file_count);
}

// One syncfs takes one commit of the file system's journal, where fdatasync would take one for each of thousands of
// files.
void SharedDisk::run_syncs(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "recorder-sync");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop_token, kSyncInterval, [&] { return stop_token.stop_requested(); })) {
    if (!needs_sync_.exchange(false)) continue;
    const port::Descriptor directory(open(directory_.c_str(), O_DIRECTORY | O_CLOEXEC));
    if (directory.get() >= 0 && syncfs(directory.get()) == 0) continue;
    spdlog::error("event=recording_sync_failed reason={:?}", std::generic_category().message(errno));
  }
}

}  // namespace pomona::recording
