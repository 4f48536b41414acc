#pragma once

#include <algorithm>
#include <optional>

#include "common/time.hpp"

namespace pomona::failover {

class RunningClock;
using RunningTime = std::chrono::time_point<RunningClock, Duration>;

// The time during which a thread was running, from zero. A timeout on this clock does not blame a peer for the
// thread's own stall. It is never faster than local time, so such a timeout has also elapsed in local time.
class RunningClock {
 public:
  // An interval between two calls of advance_to counts as `stall_threshold` at most.
  explicit RunningClock(Duration stall_threshold) : stall_threshold_(stall_threshold) {}

  void advance_to(TimePoint now) {
    const Duration interval = now - previous_.value_or(now);
    time_ += std::clamp(interval, Duration::zero(), stall_threshold_);
    if (interval > stall_threshold_) last_stall_time_ = time_;
    previous_ = std::max(now, previous_.value_or(now));
  }

  RunningTime get_time() const { return time_; }
  // The latest argument of advance_to.
  TimePoint get_local_time() const { return previous_.value_or(TimePoint{}); }
  // When the last longer interval ended.
  RunningTime get_last_stall_time() const { return last_stall_time_; }

 private:
  Duration stall_threshold_;
  std::optional<TimePoint> previous_;
  RunningTime time_;
  RunningTime last_stall_time_;
};

}  // namespace pomona::failover
