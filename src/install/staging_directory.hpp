#pragma once

#include <filesystem>
#include <vector>

#include "port/descriptor.hpp"

namespace pomona::install {

// Holds the next version of a directory's files, so that they can be checked before any is replaced. The directory's
// other files appear in it as links. All functions throw std::runtime_error.
class StagingDirectory {
 public:
  // Fails if `directory` already has one.
  explicit StagingDirectory(const std::filesystem::path& directory);
  ~StagingDirectory();

  std::filesystem::path get_path(std::string_view name) const { return path_ / name; }
  // The file gets the directory's group, and `mode` whatever the umask.
  void add_file(const std::string& name, std::string_view content, mode_t mode);
  // Moves the added files to the directory, in their order.
  void commit_files();

 private:
  port::Descriptor lock_;
  std::filesystem::path path_;
  std::vector<std::string> names_;
};

}  // namespace pomona::install
