// Drives a lab whose supervisors have started the nodes.
#pragma once

#include "lab/cluster/errors.hpp"
#include "lab/orchestrator/fault_injector.hpp"
#include "lab/orchestrator/progress_display.hpp"
#include "lab/orchestrator/record_collector.hpp"

namespace pomona::lab {

struct RunResult {
  RunLog log;
  ClusterStatistics statistics;
};

class Orchestrator {
 public:
  explicit Orchestrator(const ClusterPlan& plan);

  // Waits for the cluster, establishes the initial calls and returns at t = 0, which is `start_time` if that is set.
  void start_traffic(std::optional<TimePoint> start_time = {});

  // Applies the scenario's faults that are due before `deadline`, and returns then.
  void play_until(TimePoint deadline);

  // Plays the rest of the scenario, stops the nodes and collects their records.
  RunResult finish_run();

  // Applies one more fault now, waits until it is in effect and returns its description.
  std::string inject_fault(const Fault& fault);

  // Tells the supervisors of the other machines to exit with `exit_code`.
  void shut_down_hosts(ExitCode exit_code);

  const Monitor& get_monitor() const { return monitor_; }

 private:
  void wait_for_hosts();
  void wait_for_readiness();
  void establish_calls();
  void measure_clock_offset(std::uint32_t host_index, int sample_count, const std::function<void()>& handle_completion);
  void send_clock_offset(const NodePlan& node);
  void initialize_restarted_node(const NodePlan& node);
  void refresh_roles(TimePoint deadline);
  std::vector<NodeRecords> collect_records();
  void send_to_nodes(Command command, const std::string& argument);

  struct ClockSample {
    Duration round_trip_time = Duration::max();
    Duration offset{};
  };

  const ClusterPlan& plan_;
  LabClient client_;
  Monitor monitor_;
  ProgressDisplay display_;
  FaultInjector injector_;
  RecordCollector collector_;
  // By host index: the sample with the shortest round trip.
  std::vector<ClockSample> clock_samples_;
  // Indexes into Scenario::faults, sorted by at_s, and the position of the next one due.
  std::vector<std::size_t> fault_order_;
  std::size_t next_fault_position_ = 0;
  TimePoint start_time_;
};

}  // namespace pomona::lab
