#pragma once

#include <algorithm>
#include <utility>

#include "net/poll_loop.hpp"

namespace pomona::relay {

// Tells a hung thread from a busy one, and from a pause of the whole process.
class StallDetector {
 public:
  explicit StallDetector(Duration timeout) : timeout_(timeout) {}

  // Returns whether `progress_time`, which the observed thread updates, has not changed for the timeout. A longer
  // interval between two calls than net::kMaxPollInterval was a stall of the caller, so it counts only as that much.
  bool check_stalled(TimePoint progress_time, TimePoint now) {
    const Duration elapsed = std::min(now - std::exchange(last_check_time_, now), net::kMaxPollInterval);
    const bool has_progressed = std::exchange(progress_time_, progress_time) != progress_time;
    stall_duration_ = has_progressed ? Duration::zero() : stall_duration_ + elapsed;
    return stall_duration_ >= timeout_;
  }

 private:
  Duration timeout_;
  Duration stall_duration_{};
  TimePoint progress_time_;
  TimePoint last_check_time_;
};

}  // namespace pomona::relay
