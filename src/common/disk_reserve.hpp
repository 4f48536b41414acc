#pragma once

#include <algorithm>
#include <filesystem>

namespace pomona {

// Returns how many bytes records and recordings leave free. A voter's files usually share their file system.
inline std::uintmax_t compute_disk_reserve(const std::filesystem::space_info& space) {
  return std::min<std::uintmax_t>(space.capacity / 10, 1 << 30);
}

}  // namespace pomona
