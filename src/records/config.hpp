#pragma once

#include <cstdint>
#include <filesystem>

namespace pomona::records {

struct FileConfig {
  // If empty, records are not stored.
  std::filesystem::path directory;
  // Of all files together, in bytes.
  std::uint64_t max_size = std::uint64_t{2} << 30;
};

}  // namespace pomona::records
