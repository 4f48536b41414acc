#include "dataplane/loss_estimator.hpp"

#include <gtest/gtest.h>

namespace pomona::dataplane {
namespace {

// After a pause of 1.4 s, three replies follow lost requests, `interval` apart.
bool is_lossy_after_gaps(Duration interval) {
  LossEstimator estimator(0);
  TimePoint now{1h};
  estimator.record_reply(0, now);
  now += 1400ms;
  for (int count = 0; count < 3; ++count) estimator.record_reply(1, now += interval);
  return estimator.is_lossy(now);
}

TEST(LossEstimator, ReorderedRepliesToOneBacklogAreNoRecurringLoss) {
  EXPECT_FALSE(is_lossy_after_gaps(100us));
  EXPECT_TRUE(is_lossy_after_gaps(6ms));
}

}  // namespace
}  // namespace pomona::dataplane
