// Decides when the control thread polls for input instead of sleeping (journal/setup-latency.md).
#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "common/time.hpp"
#include "replication/state_machine.hpp"

namespace pomona::relay {

class BusyPollPolicy {
 public:
  // Polling pauses above this CPU use. If the relay is started under a real-time policy, Linux would otherwise throttle
  // the thread for 50 ms per second.
  static constexpr int kMaxCpuPercent = 90;

  // `get_cpu_time` returns the polling thread's CPU time.
  BusyPollPolicy(Duration poll_duration, std::function<Duration()> get_cpu_time)
      : poll_duration_(poll_duration), get_cpu_time_(std::move(get_cpu_time)) {}

  // Call it after each iteration. The thread polls for `poll_duration` after a log entry, provided that entries are
  // frequent enough for the next one to come within that time.
  TimePoint compute_poll_end_time(replication::LogIndex last_index, TimePoint now) {
    if (std::exchange(last_index_, last_index) != last_index) {
      const Duration interval = std::min(now - std::exchange(entry_time_, now), kMaxIntervalRatio * poll_duration_);
      mean_entry_interval_ += (interval - mean_entry_interval_) / kAveragedEntryCount;
    }
    const TimePoint end_time = entry_time_ + poll_duration_;
    return end_time > now && mean_entry_interval_ < poll_duration_ && update_cpu_credit(now) > 0s ? end_time : now;
  }

 private:
  static constexpr int kAveragedEntryCount = 32;
  // Bounds the weight of one pause in the mean.
  static constexpr int kMaxIntervalRatio = 8;
  static constexpr Duration kMaxCpuCredit = 5ms;
  // Reading the CPU time is a system call.
  static constexpr Duration kCpuSampleInterval = 2ms;

  Duration update_cpu_credit(TimePoint now) {
    if (now < sample_time_ + kCpuSampleInterval) return cpu_credit_;
    const Duration cpu_time = get_cpu_time_();
    const Duration allowance = (now - std::exchange(sample_time_, now)) / 100 * kMaxCpuPercent;
    const Duration use = cpu_time - std::exchange(sampled_cpu_time_, cpu_time);
    return cpu_credit_ = std::clamp(cpu_credit_ + allowance - use, -kMaxCpuCredit, kMaxCpuCredit);
  }

  Duration poll_duration_;
  std::function<Duration()> get_cpu_time_;
  replication::LogIndex last_index_ = 0;
  TimePoint entry_time_;
  Duration mean_entry_interval_ = kMaxIntervalRatio * poll_duration_;
  TimePoint sample_time_;
  Duration sampled_cpu_time_{};
  Duration cpu_credit_{};
};

}  // namespace pomona::relay
