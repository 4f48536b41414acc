#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

#include "tests/engine/pool_model.hpp"

namespace pomona::test {
namespace {

constexpr std::size_t kGroupCount = 8;
constexpr std::size_t kEngineCount = 160;
constexpr std::uint32_t kCapacity = 7500;
constexpr double kPeakLoad = 1'000'000;

// Sixteen SBCs with Zipf weights, two per group. Group 0 gets a third.
std::vector<double> distribute_load(double total_load) {
  std::vector<double> loads(kGroupCount);
  for (std::size_t rank = 0; rank < 2 * kGroupCount; ++rank) loads[rank % kGroupCount] += 1.0 / (rank + 1);
  const double weight_sum = std::reduce(loads.begin(), loads.end());
  for (double& load : loads) load *= total_load / weight_sum;
  return loads;
}

class PoolTest : public testing::Test {
 protected:
  PoolTest() {
    run_ramp(distribute_load(0), 1s);
    run_ramp(distribute_load(kPeakLoad), 10s);
  }

  PoolModel::Statistics run_ramp(const std::vector<double>& loads, Duration duration) {
    const PoolModel::Statistics statistics = pool.run_ramp(loads, duration);
    EXPECT_EQ(statistics.peak_refused_load, 0);
    EXPECT_LE(statistics.peak_granted_quota, kCapacity);
    return statistics;
  }

  PoolModel pool{distribute_load(kPeakLoad), kEngineCount, kCapacity, 1};
};

TEST_F(PoolTest, NoQuotaFollowsTheLoad) {
  EXPECT_EQ(run_ramp(distribute_load(kPeakLoad / 2), 10s).quota_change_count, 0U);
}

TEST_F(PoolTest, ReservesAddUpToOneEngine) {
  double reserve = 0;
  for (const GroupModel& group : pool.groups) reserve += group.get_reserve();
  EXPECT_EQ(reserve, kCapacity);
}

TEST_F(PoolTest, RefusesNothingUpTo95Percent) { run_ramp(distribute_load(0.95 * kCapacity * (kEngineCount - 1)), 10s); }

TEST_F(PoolTest, NoEngineIsOverbookedWhileTheWeightsAreReversed) {
  std::vector<double> loads = distribute_load(kPeakLoad);
  std::ranges::reverse(loads);
  pool.set_weights(loads);
  EXPECT_LE(pool.run_ramp(loads, 120s).peak_granted_quota, kCapacity);
  run_ramp(loads, 10s);
}

TEST_F(PoolTest, MovesAThirdOfTheLoadToAGroupAddedAtRunTime) {
  std::vector<double> loads = distribute_load(kPeakLoad * 2 / 3);
  loads.push_back(kPeakLoad / 3);
  pool.set_weights(loads);
  EXPECT_LE(pool.run_ramp(loads, 60s).peak_granted_quota, kCapacity);
  run_ramp(loads, 10s);
}

TEST_F(PoolTest, AbsorbsARackFailure) {
  for (const std::size_t index : {10, 11, 12, 13}) pool.kill_engine(index);
  run_ramp(distribute_load(kPeakLoad), 2s);
}

TEST_F(PoolTest, PartitionedGroupKeepsItsQuotaDespiteALowerWeight) {
  pool.partition_group(GroupId{1});
  std::vector<double> weights = distribute_load(kPeakLoad);
  weights[1] = 1;
  pool.set_weights(weights);
  EXPECT_LE(pool.run_ramp(distribute_load(kPeakLoad), 15s).peak_granted_quota, kCapacity);
}

TEST(Pool, ReservesOfManyGroupsCauseNoEarlyRefusals) {
  for (const std::size_t engine_count : {20, 40}) {
    const std::vector<double> loads = distribute_load(0.95 * (engine_count - 1) * kCapacity);
    PoolModel pool{loads, engine_count, kCapacity, 1};
    pool.run_ramp(distribute_load(0), 1s);
    EXPECT_EQ(pool.run_ramp(loads, 60s).peak_refused_load, 0) << engine_count;
  }
}

TEST(Pool, RollingRestartRestoresEveryQuota) {
  const std::vector<double> loads = distribute_load(0.85 * 3 * kCapacity);
  PoolModel pool{loads, 4, kCapacity, 1};
  pool.run_ramp(loads, 10s);
  for (std::size_t count = 0; count < 8; ++count) {
    pool.kill_engine(count % 4);
    for (const GroupModel& group : pool.groups)
      ASSERT_GT(group.get_load() + group.sum_free_capacity(1), group.target_load);
    pool.start_engine(count % 4, 100 + count);
    pool.run_ramp(loads, 300ms);
    ASSERT_EQ(pool.run_ramp(loads, 1s).peak_refused_load, 0);
  }
}

RC_GTEST_PROP(Shares, SumToTheCapacityAndFollowTheWeights, (std::uint32_t capacity)) {
  engine::GroupTable groups;
  double total_weight = 0;
  for (int count = *rc::gen::inRange(1, 65); count > 0; --count) {
    total_weight += groups[static_cast<GroupId>(count)].weight = *rc::gen::inRange(1, 10'000'001);
  }
  std::uint64_t total_share = 0;
  for (const auto& [id, share] : engine::divide_capacity(capacity, groups)) {
    RC_ASSERT(std::abs(share - capacity * (groups[id].weight / total_weight)) < 1.001);
    total_share += share;
  }
  RC_ASSERT(total_share == capacity);
}

}  // namespace
}  // namespace pomona::test
