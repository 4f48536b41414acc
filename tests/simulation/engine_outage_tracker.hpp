#pragma once

#include "tests/simulation/cluster.hpp"

namespace pomona::simulation {

// Derives from the state of the network and of the processes when a group may refuse a request for a missing engine.
class EngineOutageTracker {
 public:
  explicit EngineOutageTracker(Cluster& cluster);
  EngineOutageTracker(const EngineOutageTracker&) = delete;
  EngineOutageTracker& operator=(const EngineOutageTracker&) = delete;

  // Checks that the cause which `response` names has existed since `request_time`.
  void check_refusal(std::size_t group, const control::Response& response, TimePoint request_time) const;
  // The cluster has settled, so no roster names a killed engine any more.
  void record_recovery() { killed_engines_.clear(); }

 private:
  // Of a relay and a node.
  struct FaultTimes {
    // When either of them, or the control network between them, last had a fault.
    TimePoint control = TimePoint::min();
    // When the node, or either network between them, last had a fault.
    TimePoint health = TimePoint::min();
  };

  struct Group {
    std::size_t merge_count = 0;
    // Set from the start of a merge until its relay serves.
    std::optional<TimePoint> merge_start_time;
    std::set<HostIndex> missing_engines;
    // When missing_engines last had an element.
    TimePoint missing_engine_time = TimePoint::min();
    // When the active last may have had no engine that is up.
    TimePoint outage_time = TimePoint::min();
    // Since this time, every engine has had a fault toward one relay that was the active.
    TimePoint pool_fault_time = TimePoint::min();
  };

  void sample_faults();
  void update_missing_engines(std::size_t group);
  // Call it after each sample.
  bool may_lack_live_engine(std::size_t group);
  bool has_fault(Plane plane, HostIndex first, HostIndex second) const;

  Cluster& cluster_;
  const Topology& topology_ = cluster_.environment.topology;
  Scheduler& scheduler_ = cluster_.environment.scheduler;
  std::vector<HostIndex> engines_;
  std::vector<Group> groups_;
  // By host, as of the previous sample.
  std::vector<const Process*> processes_;
  std::set<HostIndex> killed_engines_;
  // By the host of a relay and that of an engine or a relay.
  std::vector<std::vector<FaultTimes>> fault_times_;
};

}  // namespace pomona::simulation
