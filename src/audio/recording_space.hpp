#pragma once

#include <filesystem>

#include "common/disk_reserve.hpp"
#include "common/result.hpp"

namespace pomona::audio {

// Fails unless the disk of `directory` has room, beyond its reserve, for about three more seconds of each of
// `recording_count` recordings. That lets their calls move to another engine before a write fails. Waits for the disk.
inline Result<> check_recording_space(const std::filesystem::path& directory, std::size_t recording_count) {
  constexpr std::uintmax_t kReservedSize = 64 << 10;
  std::error_code error;
  const std::filesystem::space_info disk = space(directory, error);
  if (error) return make_error("service.record: {}: {}", directory.string(), error.message());
  if (disk.available >= compute_disk_reserve(disk) + recording_count * kReservedSize) return {};
  return make_error("service.record: the recording disk is full: {} has {} KiB of free space", directory.string(),
                    disk.available >> 10);
}

}  // namespace pomona::audio
