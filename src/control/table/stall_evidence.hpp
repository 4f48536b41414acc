// Derives from the times of the log's entries whether the active's control thread may have stalled. Only in such a
// stall does a leg send audio before its first anchor has committed. See journal/first-anchors.md.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "control/dataplane_messages.hpp"

namespace pomona::control {

class StallEvidence {
 public:
  // Called for each entry of another relay, in the order of the log.
  void record_entry(Epoch epoch, GroupTime time) {
    const bool is_new_epoch = std::exchange(epoch_, epoch) != epoch;
    if (!is_new_epoch && time == entry_times_.back()) return;
    if (is_new_epoch || time < entry_times_.back() || time >= entry_times_.front() + dataplane::kControlStallTimeout)
      stall_end_time_ = time;
    std::shift_left(entry_times_.begin(), entry_times_.end(), 1);
    entry_times_.back() = time;
  }

  // Returns the earliest time at which the active of `epoch` can have sent such audio, apart from audio that is too old
  // to have overtaken a packet which is still in flight.
  GroupTime get_earliest_stall_time(Epoch epoch) const {
    if (epoch != epoch_ || entry_times_.back() < stall_end_time_ + kMaxPacketDelay) return GroupTime::min();
    return entry_times_.front() + dataplane::kControlStallTimeout;
  }

 private:
  // The longest wait of a stream for a reordered packet.
  static constexpr GroupTime kMaxPacketDelay = 60ms;

  Epoch epoch_{};
  // The latest distinct times, oldest first. Between two signs of progress that the workers see, the control thread
  // reads the clock for two entries, so one stall can be spread over three intervals.
  std::array<GroupTime, 3> entry_times_{};
  GroupTime stall_end_time_{};
};

}  // namespace pomona::control
