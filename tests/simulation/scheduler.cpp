#include "tests/simulation/scheduler.hpp"

#include <algorithm>

namespace pomona::simulation {

void Scheduler::repeat_task(const std::function<Duration()>& task) {
  schedule_task(task(), [this, task] { repeat_task(task); });
}

void Scheduler::advance_time(Duration duration) {
  const TimePoint end = now_ + duration;
  while (!tasks_.empty() && tasks_.begin()->first <= end) {
    const auto task = tasks_.extract(tasks_.begin());
    now_ = task.key();
    task.mapped()();
  }
  now_ = end;
}

bool Scheduler::wait_until(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint deadline = now_ + timeout; now_ < deadline; advance_time(1ms)) {
    if (condition()) return true;
  }
  return condition();
}

Thread::Thread(Process& process, std::function<Duration()> poll) : process_(process), poll_(std::move(poll)) {
  wake_thread();
}

void Thread::post_task(Task task) {
  if (!process_.is_alive) return;
  inbox_.push_back(std::move(task));
  wake_thread();
}

void Thread::wake_thread() { schedule_run(process_.scheduler.draw_duration(100us)); }

void Thread::schedule_run(Duration delay) {
  Scheduler& scheduler = process_.scheduler;
  const TimePoint run_time = std::max({scheduler.get_time() + delay, stalled_until_, process_.paused_until});
  if (run_time >= next_run_time_) return;
  next_run_time_ = run_time;
  scheduler.schedule_task(run_time - scheduler.get_time(), [this] {
    if (process_.is_alive && process_.scheduler.get_time() == next_run_time_) run_tasks();
  });
}

void Thread::run_tasks() {
  next_run_time_ = TimePoint::max();
  if (!process_.is_running() || process_.scheduler.get_time() < stalled_until_) return wake_thread();
  for (; !inbox_.empty(); inbox_.pop_front()) inbox_.front()();
  schedule_run(std::clamp<Duration>(poll_(), 1us, 1s));
}

}  // namespace pomona::simulation
