#pragma once

#include "tests/simulation/cluster.hpp"

namespace pomona::simulation {

// Derives from the state of the network, the disks and the processes whether a fault explains the refusal of a request
// other than a setup.
class RefusalChecker {
 public:
  explicit RefusalChecker(Cluster& cluster);
  RefusalChecker(const RefusalChecker&) = delete;
  RefusalChecker& operator=(const RefusalChecker&) = delete;

  // Checks that the outage which `response` names has existed since `request_time`.
  void check_refusal(std::size_t group, const control::Response& response, TimePoint request_time) const;

 private:
  struct Group {
    // When the active last may have had no engine that is up.
    TimePoint engine_outage_time = TimePoint::min();
    // Since this time, every engine has had a fault toward one relay that was the active.
    TimePoint pool_fault_time = TimePoint::min();
    // When a voter last had a fault toward the active.
    TimePoint voter_fault_time = TimePoint::min();
    // When the voters without a fault and with a working disk were last no quorum.
    TimePoint disk_outage_time = TimePoint::min();
  };

  void sample_faults();
  // Call it after each sample.
  void update_group(std::size_t group);
  bool has_fault(Plane plane, HostIndex first, HostIndex second) const;

  Cluster& cluster_;
  const Topology& topology_ = cluster_.environment.topology;
  Scheduler& scheduler_ = cluster_.environment.scheduler;
  std::vector<HostIndex> engines_;
  std::vector<Group> groups_;
  // By host, as of the previous sample.
  std::vector<const Process*> processes_;
  // By the host of a relay and that of a node: when the node, or a network that the relay needs it on, last had a
  // fault.
  std::vector<std::vector<TimePoint>> fault_times_;
};

}  // namespace pomona::simulation
