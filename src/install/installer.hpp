// Applies a group file to this host.
#pragma once

#include <functional>

#include "install/config_check.hpp"
#include "install/group_file.hpp"

namespace pomona::install {

// Runs systemctl with the arguments, and returns whether it has succeeded.
using ServiceManager = std::function<bool(const std::vector<std::string>&)>;

struct InstallOptions {
  std::filesystem::path directory;
  // If empty, only the files are written.
  ServiceManager run_systemctl;
  // Otherwise `directory` may already have a file of this group.
  bool is_new_group = false;
  bool allows_restart = false;
};

// Checks the files that this host would get, as check_service_file does. Relative paths start at `directory`, which
// must be writable.
relay::HostProblems check_group(const GroupFile& group, const std::filesystem::path& directory);

// Writes the group file and this host's files, and then starts, reloads or restarts each of its services. Throws
// std::runtime_error. It replaces no file before all checks have passed, and none that it has not written.
void install_group(const GroupFile& group, const InstallOptions& options);

}  // namespace pomona::install
