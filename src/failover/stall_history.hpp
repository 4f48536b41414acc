#pragma once

#include <cmath>

#include "failover/config.hpp"
#include "failover/running_clock.hpp"

namespace pomona::failover {

// Adapts a timeout to the longest interval between two messages that has recently turned out to be no failure.
class StallHistory {
 public:
  void record_interval(Duration interval, RunningTime now) {
    if (interval >= kNoiseLimit || interval <= get_longest_interval(now)) return;
    longest_interval_ = interval;
    record_time_ = now;
  }

  Duration get_longest_interval(RunningTime now) const {
    return std::chrono::duration_cast<Duration>(longest_interval_ * std::exp2((record_time_ - now) / kHalfLife));
  }

 private:
  static constexpr std::chrono::duration<double> kHalfLife = 20s;

  Duration longest_interval_{};
  RunningTime record_time_;
};

}  // namespace pomona::failover
