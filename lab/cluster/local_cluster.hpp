// Everything that a lab owns on one machine. All of it is released when the object is destroyed or the process dies.
#pragma once

#include "lab/cluster/state_directory.hpp"
#include "lab/cluster/supervisor.hpp"

namespace pomona::lab {

struct LabOptions {
  std::string scenario_text;
  // Labels the errors in `scenario_text`.
  std::string scenario_path;
  std::optional<std::uint64_t> seed;
  NetworkType network = NetworkType::segment;
  std::optional<double> scale;
  port::SegmentTransport transport = port::SegmentTransport::udp;
  bool has_direct_links = false;
  // Empty: a temporary directory.
  std::string state_directory;
  std::string client_namespace;
  // Empty: this machine alone. Otherwise the same on every machine, as is `secret`.
  std::vector<Ipv4Address> hosts;
  std::uint32_t host_index = 0;
  std::string secret;
  // The scenario's t = 0. Unset: as soon as the initial calls are established.
  std::optional<TimePoint> start_time;
};

class LocalCluster {
 public:
  // Starts this machine's nodes. It forks, so the process must have no other thread yet.
  LocalCluster(const LabOptions& options, bool is_interactive);
  ~LocalCluster();

  const ClusterPlan& get_plan() const { return plan_; }
  Supervisor& get_supervisor() { return *supervisor_; }

  // Serves the supervisor's commands in the background, for an orchestrator in this process.
  void start_supervisor_thread();

 private:
  class AddressLock;

  void expose_endpoints();

  std::optional<StateDirectoryLock> state_directory_lock_;
  std::unique_ptr<AddressLock> address_lock_;
  ClusterPlan plan_;
  std::optional<CleanupProcess> cleanup_process_;
  std::optional<FaultProxy> proxy_;
  std::optional<Supervisor> supervisor_;
  std::jthread trunk_thread_;
  std::jthread supervisor_thread_;
};

}  // namespace pomona::lab
