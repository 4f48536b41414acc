// Measures the share of a CPU that packets take from a worker, and from each CPU that forwards in the kernel. Both
// meters err low, because admission refuses calls on their results. See journal/overload.md.
#pragma once

#include <vector>

#include "common/time.hpp"
#include "dataplane/counters.hpp"
#include "port/forwarding_layout.hpp"

namespace pomona::dataplane {

inline constexpr Duration kLoadWindow = 50ms;

class WorkerLoadMeter {
 public:
  explicit WorkerLoadMeter(TimePoint now) : start_time_(now) {}

  // These two take elapsed times, which may include a preemption.
  void record_commands(std::size_t command_count, Duration duration);
  void record_frames(std::size_t frame_count, Duration duration) { polls_.push_back({frame_count, duration}); }
  // The port's queue had not been empty for `duration` when the worker finished the frames that it has just recorded.
  void record_queue_age(Duration duration) { polls_.back().queue_age = duration; }

  bool is_window_complete(TimePoint now) const { return now >= start_time_ + kLoadWindow; }
  // Returns whether most frames of the current window came in long polls, or from a queue that was not emptied between
  // polls.
  bool has_backlog() const;
  // Returns the load since the previous call, from 0 to 1. `cpu_time` and `counters` are the worker's totals.
  double finish_window(TimePoint now, Duration cpu_time, const Counters& counters);

 private:
  struct Poll {
    std::size_t frame_count = 0;
    Duration duration{};
    Duration queue_age{};

    double get_frame_cost_s() const { return to_seconds(duration) / frame_count; }
  };

  // Returns the seconds that the window's frames, at most `max_frame_count`, take at the cost of the median frame.
  double estimate_frame_time_s(std::uint64_t max_frame_count);

  TimePoint start_time_;
  // At start_time_.
  Duration cpu_time_{};
  std::uint64_t media_count_ = 0;
  // The rest is for the current window.
  std::uint64_t command_count_ = 0;
  Duration command_time_{};
  std::vector<Poll> polls_;
};

class KernelLoadMeter {
 public:
  // Returns the load of the busiest CPU since the previous call. `counters` has one element per CPU.
  double finish_window(TimePoint now, std::vector<port::KernelCounters> counters);

 private:
  TimePoint start_time_;
  // At start_time_.
  std::vector<port::KernelCounters> counters_;
};

}  // namespace pomona::dataplane
