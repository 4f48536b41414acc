#pragma once

#include <cstdint>
#include <vector>

namespace pomona {

// Returns the CPUs on which the calling thread may run, in ascending order.
std::vector<std::uint32_t> list_cpus();
// Returns the number of cores that the thread's affinity mask and cgroup allow.
std::uint32_t count_cores();

}  // namespace pomona
