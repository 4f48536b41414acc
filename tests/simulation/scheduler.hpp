// Virtual time, seeded randomness, and the threads and processes that run in it.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <functional>
#include <map>
#include <random>

#include "common/time.hpp"

namespace pomona::simulation {

using Task = std::function<void()>;

class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed) : random_(seed) {}

  TimePoint get_time() const { return now_; }
  // Tasks with the same time run in the order scheduled.
  void schedule_task(Duration delay, Task task) { tasks_.emplace(now_ + delay, std::move(task)); }
  // Runs `task` now, and again after each delay that it returns.
  void repeat_task(const std::function<Duration()>& task);
  // A task may call it too. The enclosing call then returns no earlier than the nested one.
  void advance_time(Duration duration);
  // Returns whether `condition` came to hold within `timeout`.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);

  std::uint64_t draw_number() { return random_(); }
  std::size_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_event(double probability) { return static_cast<double>(draw_index(1'000'000)) < probability * 1e6; }
  Duration draw_duration(Duration maximum) { return Duration(draw_index(maximum.count() + 1)); }
  // Every order of magnitude from about maximum / 4096 upward is equally likely.
  Duration draw_scaled_duration(Duration maximum) { return draw_duration(maximum / (1 << draw_index(13))); }

  // Appends a line to the trace, which is printed when the seed fails.
  template <typename... Arguments>
  void add_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    trace_ += fmt::format("{:10.3f} ms  {}\n", to_milliseconds(now_.time_since_epoch()),
                          fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  const std::string& get_trace() const { return trace_; }

 private:
  std::mt19937_64 random_;
  TimePoint now_;
  std::multimap<TimePoint, Task> tasks_;
  std::string trace_;
};

using HostIndex = std::size_t;
class Thread;

// One run of a program on a host. Killed processes stay allocated, so tasks may refer to them.
struct Process {
  Process(Scheduler& process_scheduler, HostIndex process_host)
      : scheduler(process_scheduler), host(process_host), clock_offset(1h + scheduler.draw_duration(1000h)) {}

  // The running thread may be preempted just before and just after it samples the clock.
  TimePoint read_clock() const;
  bool is_running() const { return is_alive && scheduler.get_time() >= paused_until; }

  Scheduler& scheduler;
  HostIndex host;
  Duration clock_offset;
  bool is_alive = true;
  TimePoint paused_until;
  // The end of the last stall or preemption of any of its threads.
  TimePoint thread_stalled_until;
  // Preemptions nest on one stack, so one lasts at least until the end of each that began during it.
  int preempted_thread_count = 0;
  Thread* running_thread = nullptr;
};

// Runs its posted tasks and then `poll`, which returns how long the thread may sleep.
class Thread {
 public:
  Thread(Process& process, std::function<Duration()> poll);
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;

  Process& get_process() const { return process_; }
  void post_task(Task task);
  void wake_thread();
  void stall_thread(Duration duration);
  // Stalls the thread in the middle of a poll: from one of its next few preemption points until `duration` from now.
  void preempt_thread(Duration duration);
  // If the thread is preempted here, runs the rest of the simulation until it resumes.
  void reach_preemption_point();

 private:
  void schedule_run(Duration delay);
  void run_tasks();

  Process& process_;
  std::function<Duration()> poll_;
  std::deque<Task> inbox_;
  TimePoint stalled_until_;
  TimePoint preempted_until_;
  // Preemption points until the stall, that one included; 0 if none is due.
  std::size_t preemption_countdown_ = 0;
  bool is_preempted_ = false;
  TimePoint next_run_time_ = TimePoint::max();
};

}  // namespace pomona::simulation
