#include "lab/process/child_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstring>
#include <fstream>

#include "port/descriptor.hpp"

namespace pomona::lab {
namespace {

using port::check_system_call;

constexpr int kExecFailureCode = 127;

// Runs between fork and exec in a process with threads, so it makes only async-signal-safe calls.
[[noreturn]] void execute_child(const std::vector<char*>& arguments, int log_descriptor, pid_t parent_pid,
                                std::string_view nice_value) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) ::_exit(kExecFailureCode);
  // Ctrl-C must reach only the orchestrator, which would otherwise report the nodes as crashed. A session is also a
  // scheduler autogroup, so each node competes for a core by itself, not with a share of one weight for the whole lab.
  ::setsid();
  // A nice value has no effect between autogroups, so the new one gets the lab's. Without autogroups, this fails.
  std::ignore = ::write(::open("/proc/self/autogroup", O_WRONLY), nice_value.data(), nice_value.size());
  ::dup2(log_descriptor, STDOUT_FILENO);
  ::dup2(log_descriptor, STDERR_FILENO);
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  ::execvp(arguments.front(), arguments.data());
  for (const char* text :
       std::initializer_list<const char*>{"cannot run ", arguments.front(), ": ", ::strerrordesc_np(errno), "\n"}) {
    if (::write(STDERR_FILENO, text, std::strlen(text)) < 0) break;
  }
  ::_exit(kExecFailureCode);
}

}  // namespace

ChildProcess::ChildProcess(const CommandLine& command_line, const std::filesystem::path& log_path) {
  std::vector<char*> arguments;
  for (const std::string& argument : command_line) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  const int log_descriptor =
      check_system_call(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644), "open " + log_path.string());
  const pid_t parent_pid = ::getpid();
  const std::string nice_value = std::to_string(::nice(0));
  pid_ = ::fork();
  if (pid_ == 0) execute_child(arguments, log_descriptor, parent_pid, nice_value);
  ::close(log_descriptor);
  check_system_call(pid_, "fork");
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  reap_child(0);
}

void ChildProcess::send_signal(int signal) const {
  // Once the child is reaped, its PID may belong to another process.
  if (!exit_code_) ::kill(pid_, signal);
}

void ChildProcess::reap_child(int options) {
  int status = 0;
  if (exit_code_ || ::waitpid(pid_, &status, options) != pid_) return;
  exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

std::optional<int> ChildProcess::poll_exit_code() {
  reap_child(WNOHANG);
  return exit_code_;
}

int ChildProcess::wait_for_exit() {
  reap_child(0);
  return exit_code_.value();
}

double ChildProcess::read_cpu_time_s() const {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid_, &clock) == 0) ::clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

double ChildProcess::read_peak_rss_mib() const {
  std::ifstream status(fmt::format("/proc/{}/status", pid_));
  for (std::string word; status >> word;) {
    if (double kibibytes = 0; word == "VmHWM:" && status >> kibibytes) return kibibytes / 1024;
  }
  return 0;
}

}  // namespace pomona::lab
