#include "dataplane/loss_estimator.hpp"

#include <gtest/gtest.h>

namespace pomona::dataplane {
namespace {

// Probes every 2 ms, and compares the path with one that loses nothing.
class LossEstimatorTest : public testing::Test {
 protected:
  // Returns whether a move has been due at any time.
  bool record_replies(int reply_count, std::uint64_t lost_count = 0, Duration interval = 2ms) {
    bool is_due = false;
    for (; reply_count > 0; --reply_count) {
      estimator.record_reply(lost_count, now += interval * static_cast<int>(lost_count + 1));
      integral.add_deficit(estimator.get_loss().recent, 2ms);
      is_due |= integral.is_due();
    }
    return is_due;
  }

  LossEstimator estimator{0};
  DeficitIntegral integral;
  TimePoint now{1h};
};

TEST_F(LossEstimatorTest, MeasuresASteadyLoss) {
  for (int count = 0; count < 1000; ++count) {
    record_replies(8);
    record_replies(1, 1);
  }
  EXPECT_NEAR(estimator.get_loss().recent, 0.1, 0.01);
  EXPECT_NEAR(estimator.get_loss().average, 0.1, 0.01);
}

TEST_F(LossEstimatorTest, ReorderedRepliesToOneBacklogMoveNothing) {
  record_replies(1);
  now += 1400ms;
  record_replies(3, 1, 50us);
  EXPECT_FALSE(record_replies(1000));
}

TEST_F(LossEstimatorTest, RepeatedOutagesCauseAMoveAndASingleOneDoesNot) {
  record_replies(1);
  record_replies(1, 1000);
  EXPECT_FALSE(record_replies(2000));
  for (int count = 0; count < 4; ++count) {
    record_replies(1, 10);
    record_replies(100);
  }
  EXPECT_TRUE(record_replies(1));
  record_replies(400);
  EXPECT_FALSE(record_replies(1));
}

}  // namespace
}  // namespace pomona::dataplane
