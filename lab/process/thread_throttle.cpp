#include "lab/process/thread_throttle.hpp"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <future>

#include "common/thread_priority.hpp"

namespace pomona::lab {
namespace {

int find_thread(int pid, std::string_view thread_name) {
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    std::string name;
    if (std::ifstream(task.path() / "comm") >> name && name == thread_name) return std::stoi(task.path().filename());
  }
  throw std::runtime_error(fmt::format("process {} has no thread {:?}", pid, thread_name));
}

// Stops an attached thread until `end_time`, and detaches from it.
void stop_thread(int thread_id, TimePoint end_time) {
  int status = 0;
  ::ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
  if (::waitpid(thread_id, &status, __WALL) != thread_id || !WIFSTOPPED(status)) return;
  std::this_thread::sleep_until(end_time);
  // If a signal has stopped the thread first, it is delivered now.
  const long signal = status >> 16 == PTRACE_EVENT_STOP ? 0 : WSTOPSIG(status);
  // The parent of a process that was killed meanwhile can reap it only after the tracer has.
  if (::ptrace(PTRACE_DETACH, thread_id, nullptr, signal) != 0) ::waitpid(thread_id, &status, __WALL);
}

}  // namespace

ThreadThrottle::ThreadThrottle(int pid, std::string_view thread_name, Duration period) {
  std::promise<int> first_error;
  std::future<int> future = first_error.get_future();
  tracer_ = std::jthread([thread_id = find_thread(pid, thread_name), period,
                          first_error = std::move(first_error)](const std::stop_token& stop_token) mutable {
    // Otherwise the stops would last longer on a busy machine.
    std::ignore = set_thread_priority(Priority::real_time);
    const auto attach_thread = [&] { return ::ptrace(PTRACE_SEIZE, thread_id, nullptr, nullptr) == 0; };
    bool is_attached = attach_thread();
    first_error.set_value(is_attached ? 0 : errno);
    for (; is_attached; is_attached = !stop_token.stop_requested() && attach_thread()) {
      stop_thread(thread_id, Clock::now() + period * 3 / 4);
      std::this_thread::sleep_for(period / 4);
    }
  });
  if (const int error = future.get(); error != 0) {
    throw std::system_error(error, std::generic_category(), fmt::format("ptrace of thread {:?}", thread_name));
  }
}

}  // namespace pomona::lab
