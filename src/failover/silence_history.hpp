#pragma once

#include <cmath>

#include "failover/config.hpp"
#include "failover/running_clock.hpp"

namespace pomona::failover {

// Adapts the takeover timeout to the longest silence that an active recently recovered from.
class SilenceHistory {
 public:
  void record_silence(Duration silence, RunningTime now) {
    if (silence >= kMinOutage || silence <= get_longest_silence(now)) return;
    longest_silence_ = silence;
    recorded_at_ = now;
  }

  Duration get_timeout(const Timers& timers, RunningTime now) const {
    return std::max(timers.lease_duration, std::min(get_longest_silence(now) * 3 / 2, timers.max_takeover_timeout));
  }

 private:
  // A longer silence was a fault, which says nothing about scheduling noise or loss.
  static constexpr Duration kMinOutage = 150ms;
  static constexpr std::chrono::duration<double> kHalfLife = 20s;

  Duration get_longest_silence(RunningTime now) const {
    return std::chrono::duration_cast<Duration>(longest_silence_ * std::exp2((recorded_at_ - now) / kHalfLife));
  }

  Duration longest_silence_{};
  RunningTime recorded_at_;
};

}  // namespace pomona::failover
