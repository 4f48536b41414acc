#include "common/clock_tracker.hpp"

#include <gtest/gtest.h>

namespace pomona {
namespace {

TEST(ClockTracker, FollowsDriftAndIgnoresDelayedSamples) {
  for (const Duration local_interval : {3000300ns, 2999700ns}) {
    ClockTracker tracker;
    for (int index = 0; index < 100'000; ++index) {
      const TimePoint now(1h + index * local_interval);
      tracker.add_sample(index * 3ms, now + (index % 50 == 0 ? 0ms : 20ms));
      ASSERT_LT(abs(tracker.get_clock().to_group_time(now) - index * 3ms), 500us) << index;
    }
  }
}

}  // namespace
}  // namespace pomona
