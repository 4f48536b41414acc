#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <vector>

namespace pomona {

inline constexpr double kUnlimitedCpuQuota = std::numeric_limits<double>::infinity();

// Returns the CPUs on which the calling thread may run, in ascending order.
std::vector<std::uint32_t> list_cpus();
// Returns the lowest cgroup v2 `cpu.max`, in cores, of the process's cgroup and its ancestors.
double read_cpu_quota(const std::filesystem::path& root_directory);
// Returns the number of cores that the thread's affinity mask and the CPU quota, rounded up, allow.
std::uint32_t count_cores();

}  // namespace pomona
