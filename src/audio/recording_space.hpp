#pragma once

#include <filesystem>

#include "common/result.hpp"

namespace pomona::audio {

// Fails unless the disk of `directory` has room for about three more seconds of each of `recording_count` recordings.
// That lets their calls move to another engine before a write fails. Waits for the disk.
inline Result<> check_recording_space(const std::filesystem::path& directory, std::size_t recording_count) {
  constexpr std::uintmax_t kReservedSize = 64 << 10;
  std::error_code error;
  const std::uintmax_t available_size = space(directory, error).available;
  if (error) return make_error("service.record: {}: {}", directory.string(), error.message());
  if (available_size >= recording_count * kReservedSize) return {};
  return make_error("service.record: the recording disk is full: {} has {} KiB of free space", directory.string(),
                    available_size >> 10);
}

}  // namespace pomona::audio
