#pragma once

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <fstream>

#include "common/result.hpp"

namespace pomona {

// Returns the number of cores that the process's affinity mask and cgroup allow.
inline std::uint32_t count_cores() {
  cpu_set_t cores;
  check_invariant(::sched_getaffinity(0, sizeof(cores), &cores) == 0, "the CPU affinity fits a cpu_set_t");
  double quota = 0;
  double period = 0;
  const bool has_quota = static_cast<bool>(std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period);
  return has_quota ? std::min<int>(CPU_COUNT(&cores), std::ceil(quota / period)) : CPU_COUNT(&cores);
}

}  // namespace pomona
