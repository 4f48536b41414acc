// Virtual time, seeded randomness, and the threads and processes that run in it.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <functional>
#include <map>
#include <queue>

#include "tests/simulation/random_stream.hpp"

namespace pomona::simulation {

using Task = std::function<void()>;

class Scheduler : public RandomStream {
 public:
  // With `prints_trace`, each line of the trace also goes to stdout at once, so that an abort does not lose it.
  explicit Scheduler(std::uint64_t seed, bool prints_trace = false) : RandomStream(seed), prints_trace_(prints_trace) {}

  TimePoint get_time() const { return now_; }
  // Tasks with the same time run in the order scheduled.
  void schedule_task(Duration delay, Task task);
  // Runs `task` now, and again after each delay that it returns.
  void repeat_task(const std::function<Duration()>& task);
  // A task may call it too. The enclosing call then returns no earlier than the nested one.
  void advance_time(Duration duration);
  // Returns whether `condition` came to hold within `timeout`.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);

  template <typename... Arguments>
  void add_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    append_trace_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  const std::string& get_trace() const { return trace_; }

 private:
  struct QueueEntry {
    TimePoint time;
    std::uint32_t order = 0;
    // In tasks_, which keeps the entries of the heap small.
    std::uint32_t task_index = 0;

    bool operator>(const QueueEntry& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  void append_trace_line(std::string_view text);

  bool prints_trace_;
  TimePoint now_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::uint32_t scheduled_count_ = 0;
  std::vector<Task> tasks_;
  std::vector<std::uint32_t> free_task_indexes_;
  std::string trace_;
};

using HostIndex = std::size_t;
class Thread;

// One run of a program on a host. Killed processes stay allocated, so tasks may refer to them.
struct Process {
  Process(Scheduler& process_scheduler, HostIndex process_host, Duration monotonic_offset)
      : scheduler(process_scheduler), host(process_host), clock_offset(monotonic_offset) {}

  // The running thread may be preempted just before and just after it samples the clock.
  TimePoint read_clock() const;
  // Returns how long a thread may sleep until `deadline`.
  Duration compute_sleep_duration(TimePoint deadline) const {
    const TimePoint now = scheduler.get_time() + clock_offset;
    return std::max(deadline, now) - now;
  }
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
