#pragma once

#include <filesystem>
#include <fstream>

#include "common/result.hpp"

namespace pomona::test {

class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent) {
    std::string pattern = parent / "pomona-test-XXXXXX";
    check_invariant(mkdtemp(pattern.data()) != nullptr, "mkdtemp succeeds");
    path_ = pattern;
  }
  TemporaryDirectory() : TemporaryDirectory(std::filesystem::temp_directory_path()) {}
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;

  const std::filesystem::path& get_path() const { return path_; }

  // Returns the path of the file.
  std::filesystem::path write_file(const std::string& name, std::string_view content) const {
    std::ofstream(path_ / name, std::ios::binary) << content;
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

}  // namespace pomona::test
