#pragma once

#include <chrono>

namespace pomona {

using namespace std::chrono_literals;

// Local monotonic time. State machines receive it as `now` and never read a clock.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

// A monotonic time that a group's relays share. It starts from the first active's wall clock.
using GroupTime = std::chrono::microseconds;

// Converts local time to group time. The active defines the origin; followers track it through heartbeats.
struct GroupClock {
  TimePoint origin;

  GroupTime to_group_time(TimePoint now) const { return std::chrono::duration_cast<GroupTime>(now - origin); }
  bool operator==(const GroupClock&) const = default;
};

constexpr Duration from_seconds(double seconds) { return std::chrono::round<Duration>(seconds * 1s); }
constexpr Duration from_milliseconds(double milliseconds) { return from_seconds(milliseconds / 1000); }

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace pomona
