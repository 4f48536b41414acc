#pragma once

#include <map>
#include <stop_token>

#include "audio/prompt_file.hpp"

namespace pomona::audio {

using SharedFile = std::shared_ptr<PromptFile>;

// Shares a file for as long as something holds it and it is unchanged on disk. Its functions may be called from several
// threads at once. All but get_open_file wait for the disk.
class PromptCache {
 public:
  explicit PromptCache(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // The caller decodes the remaining blocks.
  Result<SharedFile> open_file(const std::string& name);
  // Returns the latest result of open_file if something still holds it, and otherwise null.
  SharedFile get_open_file(const std::string& name);
  // Decodes and returns the largest files, which are the slowest to load, until they take `max_size` bytes or more.
  std::vector<SharedFile> load_largest_files(std::size_t max_size, const std::stop_token& stop_token);

 private:
  // The inode, the size, and the status change time in seconds and nanoseconds.
  using FileVersion = std::tuple<ino_t, off_t, time_t, long>;

  struct Entry {
    FileVersion version;
    std::weak_ptr<PromptFile> file;
  };

  SharedFile find_file(const std::string& name, const FileVersion& version);

  std::filesystem::path directory_;
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace pomona::audio
