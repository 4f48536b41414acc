#pragma once

#include <boost/json/value.hpp>
#include <filesystem>
#include <optional>

#include "agent/backend.hpp"

namespace pomona::agent {

struct Playback {
  // "play media". Absent if the prompt has already ended.
  std::optional<boost::json::object> command;
  // Set if `command` plays only the rest of one repetition: the prompt's offset at which to start the next playback.
  std::optional<Duration> next_offset;
};

// Plans to play the prompt of `request` from `offset`, which counts all repetitions. It reads the file's header.
Result<Playback> plan_playback(const CallRequest& request, const std::filesystem::path& prompt_directory,
                               Duration offset);

}  // namespace pomona::agent
