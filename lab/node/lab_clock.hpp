// The time base that all lab nodes share: the monotonic clock of the first machine.
#pragma once

#include <atomic>

#include "common/time.hpp"

namespace pomona::lab {

// Lab time less local time: 0 on one machine, otherwise set over the control channel before any call starts.
inline std::atomic<Duration> lab_clock_offset{};

inline TimePoint get_lab_time() { return Clock::now() + lab_clock_offset.load(std::memory_order_relaxed); }

}  // namespace pomona::lab
