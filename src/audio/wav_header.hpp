#pragma once

#include <cstdint>
#include <istream>
#include <optional>

namespace pomona::audio {

// A program that writes a WAV file to a pipe, or is interrupted, leaves a data size of 0 or of its first write in the
// header. Returns the offset of that 32-bit field if audio continues beyond the size in it.
std::optional<std::int64_t> find_stale_data_size(std::istream& file, std::int64_t file_size);

}  // namespace pomona::audio
