#pragma once

#include <cstdint>
#include <utility>

#include "common/time.hpp"

namespace pomona::agent {

// Detects that a takeover has lost events of a digit that becomes a tone. That tone must end, because a detector would
// take the part after the outage for a second digit. A switchover loses no event.
class ToneProgress {
 public:
  // Takes the duration and epoch of each event of the digit. Returns false if the tone must end before that event.
  bool advance_to(Duration duration, std::uint32_t epoch) {
    if (duration <= duration_) return true;
    const Duration step = duration - duration_;
    const bool has_lost_event = 2 * step > 3 * std::exchange(step_, step);
    const bool is_detectable = std::exchange(duration_, duration) > kMaxIgnoredDuration;
    return std::exchange(epoch_, epoch) == epoch || !has_lost_event || !is_detectable;
  }

 private:
  // ITU-T Q.24 requires a detector to ignore such a tone.
  static constexpr Duration kMaxIgnoredDuration = 20ms;

  Duration duration_{};
  // By how much the last event has extended the digit.
  Duration step_{};
  std::uint32_t epoch_ = 0;
};

}  // namespace pomona::agent
