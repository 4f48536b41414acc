#pragma once

#include <csignal>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace pomona::lab {

using CommandLine = std::vector<std::string>;

// The kernel kills the child when the thread that constructed it ends, also if that is by SIGKILL.
class ChildProcess {
 public:
  // Appends the child's standard output and standard error to `log_path`.
  ChildProcess(const CommandLine& command_line, const std::filesystem::path& log_path);
  // Kills and reaps the child.
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  int get_pid() const { return pid_; }
  void send_signal(int signal) const;
  // These return the exit code, or 128 plus the number of the fatal signal.
  std::optional<int> poll_exit_code();
  int wait_for_exit();

  double read_cpu_time_s() const;
  double read_peak_rss_mib() const;

 private:
  void reap_child(int options);

  int pid_;
  std::optional<int> exit_code_;
};

}  // namespace pomona::lab
