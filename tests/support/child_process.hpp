#pragma once

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <optional>
#include <vector>

#include "common/result.hpp"

namespace pomona::test {

// A process that ends with this object, or with the test if that crashes.
class ChildProcess {
 public:
  // Standard output and standard error are appended to `log_path`.
  ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& log_path) {
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
    pid_ = fork();
    check_invariant(pid_ >= 0, "fork succeeds");
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(dup2(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600), STDOUT_FILENO), STDERR_FILENO);
    closefrom(STDERR_FILENO + 1);
    execvp(pointers[0], pointers.data());
    _exit(127);
  }

  ~ChildProcess() {
    send_signal(SIGKILL);
    wait_for_exit();
  }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  pid_t get_pid() const { return pid_; }

  void send_signal(int signal_number) const {
    if (!status_) kill(pid_, signal_number);
  }

  // Returns the exit code, or -1 if a signal ended the process.
  int wait_for_exit() {
    if (!status_) waitpid(pid_, &status_.emplace(), 0);
    return WIFEXITED(*status_) ? WEXITSTATUS(*status_) : -1;
  }

 private:
  pid_t pid_;
  std::optional<int> status_;
};

}  // namespace pomona::test
