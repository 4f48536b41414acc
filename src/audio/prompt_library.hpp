#pragma once

#include "audio/disk_thread.hpp"
#include "audio/prompt_cache.hpp"

namespace pomona::audio {

struct Prompt {
  TimePoint request_time;
  // `file` may be read once this is set.
  std::atomic<bool> is_ready = false;
  Result<SharedFile> file;
};

// Loads prompts in the background, and shares each among the calls that are playing it.
//
// Resampling a long file takes longer than a re-pin may, so it keeps the largest files in memory before any call names
// them. See "Loading prompts" in journal/agent.md.
class PromptLibrary {
 public:
  // Waits until those files are loaded.
  PromptLibrary(const std::filesystem::path& directory, DiskThread& disk_thread);

  // `path` is relative to the directory, or absolute and inside it. A file is checked for changes at most once per
  // second. Any thread may call it.
  std::shared_ptr<const Prompt> get_prompt(const std::string& path, TimePoint now);

 private:
  // Shared with the tasks of `disk_thread_`.
  std::shared_ptr<PromptCache> cache_;
  DiskThread& disk_thread_;
  // The absolute path of the directory, with a final slash.
  std::string path_prefix_;
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Prompt>> prompts_;
  std::jthread preload_thread_;
};

}  // namespace pomona::audio
