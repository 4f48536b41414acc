#include "common/cpus.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <cmath>
#include <fstream>

namespace pomona {

std::vector<std::uint32_t> list_cpus() {
  cpu_set_t affinity;
  if (::sched_getaffinity(0, sizeof(affinity), &affinity) != 0) {
    throw fmt::system_error(errno, "cannot read the CPU affinity");
  }
  std::vector<std::uint32_t> cpus;
  for (std::uint32_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &affinity)) cpus.push_back(cpu);
  }
  return cpus;
}

std::uint32_t count_cores() {
  const std::size_t cpu_count = list_cpus().size();
  double quota = 0;
  double period = 0;
  const bool has_quota = static_cast<bool>(std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period);
  return has_quota ? std::min<std::size_t>(cpu_count, std::ceil(quota / period)) : cpu_count;
}

}  // namespace pomona
