#pragma once

#include <atomic>

#include "common/identifiers.hpp"
#include "common/time.hpp"

#include "common/atomic_maximum.hpp"

namespace pomona::dataplane {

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

// Decides whether an active relay may transmit from the virtual IPs. All workers share it.
struct TransmitPermission {
  EpochDeadline lease;
  // Renewed by probe replies, only behind a guard.
  EpochDeadline engine_confirmation;
  // Highest epoch of any authenticated announcement or probe reply.
  std::atomic<Epoch> highest_seen_epoch{};

  void record_epoch(Epoch epoch) { store_maximum(highest_seen_epoch, epoch); }

  bool is_superseded(Epoch epoch) const { return highest_seen_epoch > epoch; }

  bool is_granted(Epoch epoch, TimePoint now) const {
    return !is_superseded(epoch) && (lease.is_valid(epoch, now) || engine_confirmation.is_valid(epoch, now));
  }
};

}  // namespace pomona::dataplane
