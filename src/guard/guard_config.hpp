#pragma once

#include <filesystem>

#include "config/reader.hpp"
#include "guard/epoch_filter.hpp"

namespace pomona::guard {

struct GuardConfig {
  // The bridge ports that lead to relays.
  std::vector<std::string> interfaces;
  std::vector<GuardedGroup> groups;
  std::filesystem::path state_file = "/var/lib/pomona/guard-state.toml";
};

GuardConfig read_guard_config(const config::Table& root);

}  // namespace pomona::guard
