// External commands, cleanup and interrupts of the lab's main process.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "port/descriptor.hpp"

#include "lab/process/child_process.hpp"

namespace pomona::lab {

using port::check_system_call;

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
