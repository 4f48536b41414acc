#include "engine/capacity_estimator.hpp"

#include <gtest/gtest.h>

namespace pomona::engine {
namespace {

std::uint32_t estimate_capacity(const LoadSample& sample) {
  CapacityEstimator estimator(1000);
  EXPECT_EQ(estimator.add_sample(sample), 1000U);
  EXPECT_EQ(estimator.add_sample(sample), 1000U);
  return estimator.add_sample(sample);
}

TEST(CapacityEstimator, ExtrapolatesFromALoadThatLasts) {
  EXPECT_EQ(estimate_capacity({.load = 150, .utilization = 0.5}), 300U);
  EXPECT_EQ(estimate_capacity({.load = 900, .utilization = 0.5}), 1000U);
}

TEST(CapacityEstimator, DoesNotExtrapolateFromAnIdleEngine) {
  EXPECT_EQ(estimate_capacity({.load = 1, .utilization = 0.1}), 1000U);
  EXPECT_EQ(estimate_capacity({.load = 0, .utilization = 0.5}), 1000U);
}

TEST(CapacityEstimator, AdmitsLessThanTheLoadOnlyWhilePacketsQueue) {
  EXPECT_EQ(estimate_capacity({.load = 500, .utilization = 0.1, .is_delayed = true}), 450U);
  EXPECT_EQ(estimate_capacity({.load = 500, .utilization = 1}), 520U);
}

TEST(CapacityEstimator, IgnoresNoiseAndRecoversAtOnce) {
  CapacityEstimator estimator(1000);
  for (int count = 0; count < 3; ++count) estimator.add_sample({.load = 150, .utilization = 0.5});
  EXPECT_EQ(estimator.add_sample({.load = 150, .utilization = 0.49}), 300U);
  EXPECT_EQ(estimator.add_sample({.load = 150, .utilization = 0.1}), 1000U);
}

}  // namespace
}  // namespace pomona::engine
