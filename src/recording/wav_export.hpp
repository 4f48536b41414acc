// Joins the parts of a recording into one WAV file (docs/records.md).
#pragma once

#include <filesystem>
#include <optional>

#include "codec/codec_table.hpp"

namespace pomona::recording {

struct ExportRequest {
  // Oldest first.
  std::vector<std::filesystem::path> part_paths;
  std::filesystem::path output_path;
  // The call's legs.
  std::size_t channel_count = 2;
  std::string title;
  std::string comment;
  // Unix time. While it is unset, the last part may be in progress.
  std::optional<std::int64_t> end_time_ms;
  // A part or a codec that cannot be read leaves silence, and is no error.
  bool allows_missing_audio = false;
};

// Returns a description of each piece of missing audio. Throws std::runtime_error, and then leaves `output_path` as
// it was.
std::vector<std::string> export_wav(const ExportRequest& request, const codec::CodecTable& codecs);

}  // namespace pomona::recording
