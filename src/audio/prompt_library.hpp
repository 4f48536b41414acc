#pragma once

#include <filesystem>
#include <map>

#include "audio/audio_codec.hpp"
#include "audio/disk_thread.hpp"
#include "common/result.hpp"

namespace pomona::audio {

struct Prompt {
  // The other members may be read once this is set.
  std::atomic<bool> is_loaded = false;
  Samples samples;
  // Set if the file cannot be loaded. `samples` is then empty.
  std::optional<std::string> error;
};

// Reads the file `name` in `directory`, at any sample rate and channel count. `name` may not name another directory.
Result<Samples> load_prompt(const std::filesystem::path& directory, const std::string& name);

// Loads prompts in the background, and shares each among the calls that are playing it.
class PromptLibrary {
 public:
  PromptLibrary(std::filesystem::path directory, DiskThread& disk_thread);

  // An empty `name` selects the built-in 440 Hz tone.
  std::shared_ptr<const Prompt> get_prompt(const std::string& name);

 private:
  std::filesystem::path directory_;
  DiskThread& disk_thread_;
  std::shared_ptr<Prompt> tone_ = std::make_shared<Prompt>();
  std::map<std::string, std::weak_ptr<Prompt>> prompts_;
};

}  // namespace pomona::audio
