#pragma once

#include <filesystem>
#include <optional>

#include "config/reader.hpp"
#include "guard/epoch_filter.hpp"

namespace pomona::guard {

struct GuardConfig {
  // The bridge ports that lead to relays.
  std::vector<std::string> interfaces;
  std::vector<GuardedGroup> groups;
  std::filesystem::path state_file = "/var/lib/pomona/guard-state.toml";
  // Verifies the tags of announcements. Without it, any announcement on `interfaces` can raise an epoch.
  std::optional<ClusterSecret> cluster_secret;
};

GuardConfig read_guard_config(const config::Table& root);

}  // namespace pomona::guard
