#pragma once

#include <utility>

#include "common/time.hpp"

namespace pomona::lab {

// Implements cluster.engine_batch_ms. A packet's due time alone decides its batch. If the time of the engine's tick
// did, a stream near a boundary would alternate between two batches, and show gaps of a whole interval.
class BatchSchedule {
 public:
  // With an `interval` of 0, every tick ends a batch.
  explicit BatchSchedule(Duration interval) : interval_(interval) {}

  // Returns the time up to which this tick generates packets.
  TimePoint start_tick(TimePoint now) {
    if (interval_ == 0s) return now;
    const TimePoint boundary = now - now.time_since_epoch() % interval_;
    is_batch_complete_ = std::exchange(last_boundary_, boundary) != boundary;
    return is_batch_complete_ ? boundary : now;
  }

  bool is_batch_complete() const { return is_batch_complete_; }

 private:
  Duration interval_;
  TimePoint last_boundary_;
  bool is_batch_complete_ = true;
};

}  // namespace pomona::lab
