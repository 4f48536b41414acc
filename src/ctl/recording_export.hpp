#pragma once

#include <boost/json/value.hpp>
#include <filesystem>
#include <vector>

namespace pomona::ctl {

struct ExportOptions {
  std::filesystem::path output_path;
  // Copies or mounts of the engines' recording directories.
  std::vector<std::filesystem::path> directories;
  bool allows_missing_audio = false;
};

// Writes the recording of `call`, which is in progress or a record. pomona-engine decodes it, because this program
// must not link the library of G.729. Throws std::runtime_error.
void export_recording(const boost::json::value& call, const ExportOptions& options);

}  // namespace pomona::ctl
