#include "lab/cluster/load_estimate.hpp"

#include <algorithm>
#include <numeric>

namespace pomona::lab {

LoadEstimate estimate_load(const Scenario& scenario) {
  const Traffic& traffic = scenario.traffic;
  double total_weight = 0;
  double weighted_legs = 0;
  double weighted_packet_rate = 0;
  double weighted_engine_packet_rate = 0;
  for (const TrafficMix& mix : traffic.mix) {
    total_weight += mix.weight;
    weighted_legs += mix.weight * mix.legs;
    const double packet_rate = mix.weight * mix.legs * (1 - mix.silence_fraction) * 1000 / mix.ptime_ms;
    weighted_packet_rate += packet_rate;
    if (!mix.is_direct()) weighted_engine_packet_rate += packet_rate;
  }

  double setups_per_s = traffic.setups_per_s;
  double call_count = traffic.calls + traffic.lost_teardown_fraction * setups_per_s * scenario.duration_s;
  for (const Burst& burst : scenario.bursts) {
    setups_per_s += burst.setups_per_s;
    call_count += burst.setups_per_s * std::min(burst.duration_s, scenario.duration_s);
  }
  const auto& capacities = scenario.cluster.engine_capacity;
  if (std::ranges::none_of(traffic.mix, &TrafficMix::is_direct)) {
    call_count = std::min(call_count,
                          std::max<double>(traffic.calls, std::accumulate(capacities.begin(), capacities.end(), 0.0)));
  }

  const double full_rate_fraction =
      traffic.full_rate_calls >= traffic.calls ? 1 : static_cast<double>(traffic.full_rate_calls) / traffic.calls;
  const double rate_scale = full_rate_fraction + (1 - full_rate_fraction) * traffic.packet_rate_scale;
  return {.leg_count = call_count * weighted_legs / total_weight,
          .leg_setups_per_s = setups_per_s * weighted_legs / total_weight,
          .packets_per_s = call_count * rate_scale * weighted_packet_rate / total_weight,
          .engine_packet_fraction = weighted_engine_packet_rate / weighted_packet_rate};
}

double estimate_bridge_capacity(std::uint32_t core_count) { return std::max(60'000.0, 10'000.0 * core_count); }

}  // namespace pomona::lab
