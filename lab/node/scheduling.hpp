#pragma once

#include <sched.h>

#include <algorithm>
#include <cstdint>

#include "lab/node/plan.hpp"

namespace pomona::lab {

// Gives SCHED_RR to the calling thread and to what it starts later. Does nothing without the privilege, or with so few
// cores that real-time threads would wait for each other's time slices. See journal/scheduling.md.
inline void request_real_time_scheduling(std::uint32_t core_count) {
  constexpr std::uint32_t kMinCoreCount = 8;
  const sched_param parameters{.sched_priority = 1};
  if (core_count >= kMinCoreCount) ::sched_setscheduler(0, SCHED_RR, &parameters);
}

// Wake-ups cost a lightly loaded engine more than its packets do. So the engines of one machine together wake about
// 1,000 times per second and core, within the limits below, and as rarely as possible if all calls are direct.
inline Duration select_tick_interval(const ClusterPlan& plan, const EnginePlan& engine) {
  constexpr Duration kMaxInterval = 5ms;
  if (plan.engine_packet_fraction == 0) return kMaxInterval;
  const auto engine_count = std::ranges::count(plan.engines, engine.host_index, &EnginePlan::host_index);
  return std::clamp<Duration>(1000us * engine_count / std::int64_t{plan.settings.core_count}, 1ms, kMaxInterval);
}

}  // namespace pomona::lab
