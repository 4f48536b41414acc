#pragma once

#include <atomic>
#include <optional>

#include "common/identifiers.hpp"
#include "common/time.hpp"

namespace pomona::port {

// A deadline that applies to one epoch. One thread at a time sets it; any thread reads it.
class EpochDeadline {
 public:
  void set_deadline(Epoch epoch, TimePoint deadline) {
    if (epoch != epoch_) {
      deadline_ = TimePoint::min();
      epoch_ = epoch;
    }
    deadline_ = deadline;
  }

  // The second comparison rejects a deadline that was set for a later epoch after the first.
  std::optional<TimePoint> find_deadline(Epoch epoch) const {
    if (epoch_ != epoch) return std::nullopt;
    const TimePoint deadline = deadline_;
    return epoch_ == epoch && deadline != TimePoint::min() ? std::optional(deadline) : std::nullopt;
  }

  bool is_valid(Epoch epoch, TimePoint now) const { return now < find_deadline(epoch); }

 private:
  std::atomic<Epoch> epoch_{};
  std::atomic<TimePoint> deadline_{TimePoint::min()};
};

}  // namespace pomona::port
