#include "common/cpus.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <cmath>
#include <fstream>

namespace pomona {
namespace {

// The file holds "QUOTA PERIOD", or "max PERIOD" for no limit. It is absent where the CPU controller is disabled.
double read_cpu_max(const std::filesystem::path& cgroup_directory) {
  double quota_us = 0;
  double period_us = 0;
  std::ifstream file(cgroup_directory / "cpu.max");
  return file >> quota_us >> period_us ? quota_us / period_us : kUnlimitedCpuQuota;
}

}  // namespace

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

double read_cpu_quota(const std::filesystem::path& root_directory) {
  std::filesystem::path directory = root_directory / "sys/fs/cgroup";
  // In a container, the mount's root is the container's cgroup.
  double quota = read_cpu_max(directory);
  std::ifstream memberships(root_directory / "proc/self/cgroup");
  constexpr std::string_view kV2Prefix = "0::/";
  for (std::string line; std::getline(memberships, line);) {
    if (!line.starts_with(kV2Prefix)) continue;
    for (const auto& name : std::filesystem::path(line.substr(kV2Prefix.size()))) {
      directory /= name;
      quota = std::min(quota, read_cpu_max(directory));
    }
  }
  return quota;
}

std::uint32_t count_cores() { return std::min<double>(list_cpus().size(), std::ceil(read_cpu_quota("/"))); }

}  // namespace pomona
