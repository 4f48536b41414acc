#pragma once

#include <sched.h>

#include <cstdint>

namespace pomona::lab {

// Gives SCHED_RR to the calling thread and to what it starts later. Does nothing without the privilege, or with so few
// cores that real-time threads would wait for each other's time slices. See journal/scheduling.md.
inline void request_real_time_scheduling(std::uint32_t core_count) {
  constexpr std::uint32_t kMinCoreCount = 8;
  const sched_param parameters{.sched_priority = 1};
  if (core_count >= kMinCoreCount) ::sched_setscheduler(0, SCHED_RR, &parameters);
}

}  // namespace pomona::lab
