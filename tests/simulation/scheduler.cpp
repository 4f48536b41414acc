#include "tests/simulation/scheduler.hpp"

#include <algorithm>

namespace pomona::simulation {
namespace {

// Unwinds a thread whose process was killed while the thread was preempted.
struct ProcessKilled : std::exception {};

}  // namespace

void Scheduler::schedule_task(Duration delay, Task task) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  tasks_[free_task_indexes_.back()].swap(task);
  queue_.push({now_ + delay, ++scheduled_count_, free_task_indexes_.back()});
  free_task_indexes_.pop_back();
}

void Scheduler::repeat_task(const std::function<Duration()>& task) {
  schedule_task(task(), [this, task] { repeat_task(task); });
}

void Scheduler::advance_time(Duration duration) {
  const TimePoint end = now_ + duration;
  while (!queue_.empty() && queue_.top().time <= end) {
    const QueueEntry entry = queue_.top();
    queue_.pop();
    now_ = entry.time;
    free_task_indexes_.push_back(entry.task_index);
    const Task task = std::move(tasks_[entry.task_index]);
    task();
  }
  now_ = std::max(now_, end);
}

bool Scheduler::wait_until(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint deadline = now_ + timeout; now_ < deadline; advance_time(1ms)) {
    if (condition()) return true;
  }
  return condition();
}

void Scheduler::append_trace_line(std::string_view text) {
  const std::string line = fmt::format("{:10.3f} ms  {}\n", to_milliseconds(now_.time_since_epoch()), text);
  trace_ += line;
  if (!prints_trace_) return;
  fmt::print("{}", line);
  std::fflush(stdout);
}

TimePoint Process::read_clock() const {
  if (running_thread != nullptr) running_thread->reach_preemption_point();
  const TimePoint time = scheduler.get_time() + clock_offset;
  if (running_thread != nullptr) running_thread->reach_preemption_point();
  return time;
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

void Thread::stall_thread(Duration duration) {
  stalled_until_ = process_.scheduler.get_time() + duration;
  process_.thread_stalled_until = std::max(process_.thread_stalled_until, stalled_until_);
}

void Thread::preempt_thread(Duration duration) {
  process_.thread_stalled_until = std::max(process_.thread_stalled_until, process_.scheduler.get_time() + duration);
  preempted_until_ = process_.scheduler.get_time() + duration;
  preemption_countdown_ = 1 + process_.scheduler.draw_index(8);
}

void Thread::reach_preemption_point() {
  if (preemption_countdown_ == 0 || --preemption_countdown_ > 0) return;
  Scheduler& scheduler = process_.scheduler;
  is_preempted_ = true;
  ++process_.preempted_thread_count;
  process_.running_thread = nullptr;
  scheduler.advance_time(preempted_until_ - scheduler.get_time());
  while (scheduler.get_time() < process_.paused_until)
    scheduler.advance_time(process_.paused_until - scheduler.get_time());
  if (!process_.is_alive) throw ProcessKilled{};
  scheduler.add_trace("a preempted thread of host {} resumes", process_.host);
  is_preempted_ = false;
  --process_.preempted_thread_count;
  process_.running_thread = this;
  wake_thread();
}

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
  if (is_preempted_) return;
  if (!process_.is_running() || process_.scheduler.get_time() < stalled_until_) return wake_thread();
  process_.running_thread = this;
  try {
    for (; !inbox_.empty(); inbox_.pop_front()) inbox_.front()();
    schedule_run(std::clamp<Duration>(poll_(), 1us, 1s));
  } catch (const ProcessKilled&) {
    inbox_.clear();
  }
  process_.running_thread = nullptr;
}

}  // namespace pomona::simulation
