#include "install/staging_directory.hpp"

#include <fcntl.h>

#include "witness/file_io.hpp"

namespace pomona::install {

namespace fs = std::filesystem;

StagingDirectory::StagingDirectory(const fs::path& directory)
    : lock_(witness::open_locked_file(directory, O_RDONLY | O_DIRECTORY)) {
  std::string path = fs::absolute(directory) / ".staging-XXXXXX";
  port::check_system_call(mkdtemp(path.data()) != nullptr ? 0 : -1, "create " + path);
  path_ = path;
  for (const fs::path& entry : fs::directory_iterator(path_.parent_path())) {
    if (entry != path_) fs::create_symlink(entry, path_ / entry.filename());
  }
}

StagingDirectory::~StagingDirectory() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

void StagingDirectory::add_file(const std::string& name, std::string_view content, mode_t mode) {
  const std::string path = get_path(name);
  fs::remove(path);
  const port::Descriptor file = witness::open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  const gid_t group = witness::get_file_status(lock_, path_.parent_path()).st_gid;
  port::check_system_call(fchown(file.get(), -1, group), "set the group of " + path);
  port::check_system_call(fchmod(file.get(), mode), "set the mode of " + path);
  witness::write_bytes(file, path, 0, content);
  port::check_system_call(fsync(file.get()), "sync " + path);
  names_.push_back(name);
}

void StagingDirectory::commit_files() {
  for (const std::string& name : names_) fs::rename(get_path(name), path_.parent_path() / name);
  witness::sync_parent_directory(path_);
}

}  // namespace pomona::install
