// The figures of a report that come from the relays' status and the operating system. No verdict depends on them.
#pragma once

#include "lab/node/run_log.hpp"

namespace pomona::lab {

struct ObservedFailover {
  TimePoint time;
  std::uint32_t group = 0;
  // The relay that lost the active role, or the engine that lost its calls.
  std::string node_name;
};

struct ClusterStatistics {
  // What carried the frames: "shared_memory", "udp" or "xdp".
  std::string_view transport;
  // The factor that was applied to the scenario's load.
  double scale = 1;
  // Of the active relay of the busiest group.
  double relay_cpu_cores = 0;
  double relay_rss_mib = 0;
  std::uint64_t unplanned_takeovers = 0;
  std::uint64_t unplanned_repins = 0;
  // Of the group with the most.
  double time_without_standby_ms = 0;
  std::map<std::string, double> node_cpu_cores;
  // Of all engines together.
  double engine_cpu_cores = 0;
};

// Counts the `failovers` that no fault explains. An outage of the control network explains none, because every node is
// still healthy. Nor does an impairment, unless it has a max_evacuation_ms.
std::uint64_t count_unplanned(const std::vector<ObservedFailover>& failovers, const std::vector<AppliedFault>& faults);

}  // namespace pomona::lab
