#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <stop_token>

#include "audio/audio_codec.hpp"
#include "common/result.hpp"

namespace pomona::audio {

using SharedSamples = std::shared_ptr<const Samples>;

// Reads the file `name` in `directory`, at any sample rate and channel count. `name` may not name another directory.
Result<Samples> load_prompt(const std::filesystem::path& directory, const std::string& name);

// Shares the samples of a file for as long as something holds them and the file is unchanged. Its functions may be
// called from several threads at once. All but get_loaded_samples wait for the disk.
class PromptCache {
 public:
  explicit PromptCache(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<SharedSamples> get_samples(const std::string& name);
  // Returns the latest result of get_samples if something still holds it, and otherwise null.
  SharedSamples get_loaded_samples(const std::string& name);
  // Returns the samples of the largest files, which are the slowest to load, until they take `max_size` bytes or more.
  std::vector<SharedSamples> get_largest_files(std::size_t max_size, const std::stop_token& stop_token);

 private:
  // The inode, the size, and the status change time in seconds and nanoseconds.
  using FileVersion = std::tuple<ino_t, off_t, time_t, long>;

  struct Entry {
    FileVersion version;
    std::weak_ptr<const Samples> samples;
  };

  SharedSamples find_samples(const std::string& name, const FileVersion& version);

  std::filesystem::path directory_;
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace pomona::audio
