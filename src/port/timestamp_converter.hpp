#pragma once

#include <algorithm>

#include "common/time.hpp"

namespace pomona::port {

// Converts the kernel's receive timestamps, which are wall-clock times, to Clock. Otherwise setting the wall clock
// would change the age of the datagrams that are queued at that instant.
class TimestampConverter {
 public:
  using WallTime = std::chrono::system_clock::time_point;

  TimePoint convert_timestamp(WallTime timestamp, WallTime wall_now, TimePoint now) {
    const Duration offset = wall_now.time_since_epoch() - now.time_since_epoch();
    if (std::chrono::abs(offset - offset_) >= kMinStep) {
      previous_offset_ = offset_;
      step_detection_time_ = now;
    }
    offset_ = offset;
    const TimePoint time_if_after_step{timestamp.time_since_epoch() - offset_};
    const TimePoint time_if_before_step{timestamp.time_since_epoch() - previous_offset_};
    // The later of the times that are possible.
    if (time_if_before_step > step_detection_time_) return time_if_after_step;
    return time_if_after_step > now ? time_if_before_step : std::max(time_if_before_step, time_if_after_step);
  }

 private:
  static constexpr Duration kMinStep = 10ms;

  // The wall clock less Clock: now, and before its latest step.
  Duration offset_{};
  Duration previous_offset_{};
  TimePoint step_detection_time_ = TimePoint::min();
};

}  // namespace pomona::port
