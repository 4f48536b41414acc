#include "lab/scenario/scenario.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <random>

#include "lab/scenario/names.hpp"

namespace pomona::lab {

void scale_scenario(Scenario& scenario, double factor) {
  const auto scale_count = [factor](std::uint32_t& count) {
    if (count > 0) count = std::max(1L, std::lround(count * factor));
  };
  scale_count(scenario.traffic.calls);
  scale_count(scenario.traffic.full_rate_calls);
  std::ranges::for_each(scenario.cluster.engine_capacity, scale_count);
  scenario.traffic.setups_per_s *= factor;
  for (Burst& burst : scenario.bursts) burst.setups_per_s *= factor;
}

void draw_fault_times(Scenario& scenario) {
  std::mt19937_64 generator(scenario.seed);
  std::map<double, double> fractions;
  for (Fault& fault : scenario.faults) {
    const auto entry = fractions.try_emplace(fault.at_s, std::generate_canonical<double, 53>(generator)).first;
    fault.at_s += entry->second * std::exchange(fault.jitter_s, 0);
  }
}

std::string to_string(FaultAction action) { return std::string(kActionNames.at(static_cast<std::size_t>(action))); }

std::string to_string(const FaultTarget& target) {
  const std::string_view name = kTargetNames.at(static_cast<std::size_t>(target.type));
  if (!name.ends_with(":N")) return std::string(name);
  return fmt::format("{}{}", name.substr(0, name.size() - 1), target.index);
}

}  // namespace pomona::lab
