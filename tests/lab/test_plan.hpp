#pragma once

#include "config/reader.hpp"
#include "lab/cluster/errors.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/scenario/reader.hpp"

namespace pomona::lab {

inline constexpr Ipv4Address kLoopbackAddress{0x7F000001};

inline ClusterPlan make_test_plan(std::string_view scenario_text, std::uint32_t host_count = 1,
                                  bool is_interactive = false) {
  LabSettings settings{.core_count = 32, .is_interactive = is_interactive};
  for (std::uint32_t index = 0; index < host_count; ++index) settings.hosts.push_back(kLoopbackAddress + index);
  return require_valid(make_plan(require_valid(parse_scenario(scenario_text, "test.toml")), settings, {}));
}

}  // namespace pomona::lab
