// Applies faults and undoes them when their durations end.
#pragma once

#include "lab/orchestrator/target_resolver.hpp"

namespace pomona::lab {

class FaultInjector {
 public:
  struct Handlers {
    // A new process of the node is starting.
    std::function<void(const NodePlan&)> handle_restart;
    std::function<void(const std::string&)> report_event;
  };

  FaultInjector(const ClusterPlan& plan, LabClient& client, const Monitor& monitor, Handlers handlers);

  // Resolves the targets of all `faults`, then sends the commands that apply them, without waiting.
  void apply_faults(std::span<const Fault> faults);

  // In the order applied.
  const std::vector<AppliedFault>& get_faults() const { return faults_; }
  bool is_stopped(const NodePlan& node) const { return stopped_nodes_.contains(&node); }
  bool is_idle() const { return pending_command_count_ == 0; }
  // Not empty if a drain or switchover has failed since the last apply_faults().
  const std::string& get_operator_error() const { return operator_error_; }

  // Leaves every fault as it is from now on. Throws if an external fault has not occurred.
  void stop_injection();

 private:
  // Something outside the lab takes down the target's machine, at a time that only its silence reveals.
  struct ExternalFault {
    std::size_t fault_index = 0;
    TimePoint last_answer_time;
  };

  void update_fault(const AppliedFault& applied);
  void end_fault(std::size_t fault_index);
  void restart_node(const NodePlan& node, ProcessAction action);
  void update_process(const NodePlan& node);
  void update_media_stall(const NodePlan& engine);
  void update_starvation(const NodePlan& relay);
  void update_network();
  void send_operator_commands(const AppliedFault& applied);
  void send_operator_command(std::uint32_t group, const std::string& path, TimePoint deadline);
  void watch_machine(std::size_t external_index);

  bool has_active_fault(const NodePlan& node, FaultAction action) const;
  void control_process(const NodePlan& node, ProcessAction action);
  void send_command(Endpoint server, Command command, const std::string& argument);
  void send_node_command(const NodePlan& node, Command command, const std::string& argument);
  void schedule_task(TimePoint time, std::function<void()> task);
  void run_due_tasks();

  const ClusterPlan& plan_;
  LabClient& client_;
  const Monitor& monitor_;
  Handlers handlers_;
  TargetResolver resolver_;
  std::vector<AppliedFault> faults_;
  std::vector<ExternalFault> external_faults_;
  std::set<const NodePlan*> stopped_nodes_;
  std::size_t pending_command_count_ = 0;
  std::string operator_error_;
  bool is_injecting_ = true;
  std::multimap<TimePoint, std::function<void()>> tasks_;
  net::Timer timer_;
};

// Returns text such as "pause active (relay-0) for 3 s".
std::string describe_fault(const AppliedFault& applied);

}  // namespace pomona::lab
