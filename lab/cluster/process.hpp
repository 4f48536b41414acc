// Child processes that cannot outlive the lab.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "port/descriptor.hpp"

namespace pomona::lab {

using port::check_system_call;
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

// Runs `command_line` to completion. Throws, with the end of the log, if it fails.
void run_command(const CommandLine& command_line, const std::filesystem::path& log_path);

std::string read_log_tail(const std::filesystem::path& log_path);

// Runs `cleanup` in a forked process once this object is destroyed or this process dies. Construct it before any
// thread starts.
class CleanupProcess {
 public:
  explicit CleanupProcess(const std::function<void()>& cleanup);
  // Waits for the cleanup.
  ~CleanupProcess();
  CleanupProcess(const CleanupProcess&) = delete;
  CleanupProcess& operator=(const CleanupProcess&) = delete;

 private:
  int pid_;
  int pipe_descriptor_;
};

// From now on SIGINT, SIGTERM and SIGHUP make check_interrupt() throw, so that destructors run.
void install_interrupt_handler();
void check_interrupt();

}  // namespace pomona::lab
