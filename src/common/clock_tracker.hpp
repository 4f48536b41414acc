#pragma once

#include <algorithm>

#include "common/time.hpp"

namespace pomona {

// Estimates the active's group clock. Delay only makes the origin look later, so the earliest sample is the best one.
class ClockTracker {
 public:
  void set_clock(GroupClock clock) {
    clock_ = clock;
    is_valid_ = true;
    restart_window();
  }

  // The next sample replaces the estimate.
  void invalidate_clock() { is_valid_ = false; }

  void add_sample(GroupTime group_time, TimePoint now) {
    const TimePoint origin = now - group_time;
    if (!is_valid_ || origin < clock_.origin - kTolerance) {
      set_clock({origin});
      return;
    }
    // A later origin is drift only if a whole window of samples shows it.
    window_origin_ = std::min(window_origin_, origin);
    if (++sample_count_ == kWindowSampleCount) {
      set_clock(window_origin_ > clock_.origin + kTolerance ? GroupClock{window_origin_} : clock_);
    }
  }

  GroupClock get_clock() const { return clock_; }
  bool is_valid() const { return is_valid_; }

 private:
  // Each correction costs a relay a new assignment, so smaller errors stay.
  static constexpr Duration kTolerance = 250us;
  static constexpr int kWindowSampleCount = 256;

  void restart_window() {
    window_origin_ = TimePoint::max();
    sample_count_ = 0;
  }

  GroupClock clock_;
  bool is_valid_ = false;
  TimePoint window_origin_ = TimePoint::max();
  int sample_count_ = 0;
};

}  // namespace pomona
