#include "lab/cluster/process.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <fstream>

#include "lab/cluster/errors.hpp"

namespace pomona::lab {
namespace {

constexpr std::size_t kLogTailLineCount = 25;

std::atomic<bool> is_interrupted{false};

}  // namespace

void run_command(const CommandLine& command_line, const std::filesystem::path& log_path) {
  if (ChildProcess(command_line, log_path).wait_for_exit() == 0) return;
  throw_error(ExitCode::failure, "`{}` failed:\n{}", fmt::join(command_line, " "), read_log_tail(log_path));
}

std::string read_log_tail(const std::filesystem::path& log_path) {
  std::ifstream log(log_path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    // The text is sent as JSON and printed to a terminal.
    std::ranges::replace_if(
        line, [](unsigned char byte) { return std::isprint(byte) == 0; }, ' ');
    lines.push_back("  | " + line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

CleanupProcess::CleanupProcess(const std::function<void()>& cleanup) {
  std::array<int, 2> descriptors{};
  check_system_call(::pipe(descriptors.data()), "create a pipe");
  pipe_descriptor_ = descriptors[1];
  pid_ = check_system_call(::fork(), "fork");
  if (pid_ != 0) {
    ::close(descriptors[0]);
    return;
  }
  // A session of its own protects it from signals to the parent's process group.
  ::setsid();
  ::close(pipe_descriptor_);
  char byte = 0;
  if (TEMP_FAILURE_RETRY(::read(descriptors[0], &byte, 1)) == 0) [&]() noexcept { cleanup(); }();
  ::_exit(0);
}

CleanupProcess::~CleanupProcess() {
  ::close(pipe_descriptor_);
  ::waitpid(pid_, nullptr, 0);
}

void install_interrupt_handler() {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    // A lab started with nohup keeps ignoring SIGHUP.
    if (std::signal(signal, [](int) { is_interrupted = true; }) == SIG_IGN && signal == SIGHUP)
      std::signal(signal, SIG_IGN);
  }
}

void check_interrupt() {
  if (is_interrupted) throw LabError(ExitCode::interrupted, "interrupted");
}

}  // namespace pomona::lab
