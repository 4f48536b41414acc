// Runs one machine's share of the plan, and executes the orchestrator's commands on it.
#pragma once

#include <list>

#include "lab/channel/channel.hpp"
#include "lab/cluster/errors.hpp"
#include "lab/cluster/process.hpp"
#include "lab/process/thread_throttle.hpp"
#include "lab/proxy/fault_proxy.hpp"

namespace pomona::lab {

class Supervisor {
 public:
  // Adds this machine's links to `proxy`, starts it, and starts the nodes.
  Supervisor(const ClusterPlan& plan, std::uint32_t host_index, FaultProxy& proxy);
  ~Supervisor();

  // Waits up to `timeout` for one command and executes it. The calling thread must live as long as the nodes.
  void serve_command(Duration timeout);

  // Serves commands until the orchestrator sends its exit code. Throws if the orchestrator stays silent.
  ExitCode serve_until_shutdown();

 private:
  struct SupervisedNode {
    // With several processes, the last one moves the media.
    std::vector<CommandLine> command_lines;
    std::filesystem::path log_path;
    std::filesystem::path runtime_directory;
    // Empty unless the node is a voter.
    std::filesystem::path state_directory;
    std::list<ChildProcess> processes;
    // It ends by itself when its process does.
    std::optional<ThreadThrottle> control_throttle;

    void restart_processes();
    // Restarts the processes with an empty runtime directory.
    void reboot_node();
    void replace_disk();
    void send_signal(int signal) const;
  };

  std::string execute_command(Command command, std::string_view argument);
  void control_process(const ProcessRequest& request);
  std::vector<ProcessStatus> list_processes();
  void signal_nodes(int signal) const;

  std::filesystem::path record_directory_;
  FaultProxy& proxy_;
  CommandServer server_;
  std::map<std::string, SupervisedNode> nodes_;
  // What the orchestrator's copies of mirrored record files hold, by name.
  std::map<std::string, std::string> record_copies_;
  TimePoint last_command_time_ = Clock::now();
  std::optional<ExitCode> exit_code_;
};

}  // namespace pomona::lab
