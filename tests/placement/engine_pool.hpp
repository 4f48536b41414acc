#pragma once

#include <vector>

#include "rules/rule.hpp"

namespace pomona::placement {

// Returns one engine that is up for each quota.
inline std::vector<rules::Engine> create_engines(const std::vector<std::uint32_t>& quotas) {
  std::vector<rules::Engine> engines(quotas.size());
  for (std::uint32_t index = 0; index < quotas.size(); ++index) {
    engines[index].record.set_index(index);
    engines[index].record.set_incarnation(index + 1);
    engines[index].record.set_capacity(quotas[index]);
    engines[index].record.set_quota(quotas[index]);
    engines[index].record.set_is_up(true);
  }
  return engines;
}

}  // namespace pomona::placement
