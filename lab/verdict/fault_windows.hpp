#pragma once

#include "lab/verdict/evidence.hpp"

namespace pomona::lab {

// A fault also loses the packets that are in flight at its start.
inline constexpr Duration kMaxFlightTime = 5ms;

// The period in which a fault may interrupt one call.
struct FaultWindow {
  // Position in RunLog::faults.
  std::size_t fault_index = 0;
  TimePoint start_time;
  TimePoint deadline;
  // 0: the fault must not affect the call. No packet may be lost in the window, unless another fault explains it.
  Duration max_recovery{};
  // For impair and drain, `max_recovery` bounds each gap in the window.
  bool bounds_each_gap = false;

  bool affects_streams() const { return max_recovery > Duration{}; }
  // Includes the packets that were in flight at `start_time`.
  TimeRange get_range() const { return {start_time - kMaxUnaffectedGap, deadline}; }
};

// An impair or drain fault ends for a call at `exposure_end_time`, when the call leaves the fault's engine.
FaultWindow make_fault_window(const RunLog& log, std::size_t fault_index, TimePoint exposure_end_time = kNever);

// Returns the windows of the faults that apply to `call` between its request and its end, by start time.
std::vector<FaultWindow> find_fault_windows(const RunLog& log, const CallEvidence& call);

}  // namespace pomona::lab
