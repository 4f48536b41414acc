#include <gtest/gtest-spi.h>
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
    EXPECT_LE(statistics.peak_group_count, 4U);
    return statistics;
  }

  PoolModel pool{kGroupCount, kEngineCount, kCapacity, 1};
};

TEST_F(PoolTest, ConvergesUnderConstantLoad) {
  run_ramp(distribute_load(kPeakLoad), 20s);
  const PoolModel::Statistics statistics = run_ramp(distribute_load(kPeakLoad), 10s);
  EXPECT_EQ(statistics.join_count, 0U);
  EXPECT_LT(statistics.quota_change_count, kEngineCount);
}

TEST_F(PoolTest, RefusesNothingUpTo95Percent) { run_ramp(distribute_load(0.95 * kCapacity * (kEngineCount - 1)), 10s); }

TEST_F(PoolTest, FollowsAReversalOfTheSkew) {
  std::vector<double> loads = distribute_load(kPeakLoad);
  std::ranges::reverse(loads);
  EXPECT_GT(run_ramp(loads, 120s).join_count, 0U);
}

TEST_F(PoolTest, MovesAThirdOfTheLoadToAGroupAddedAtRunTime) {
  run_ramp(distribute_load(kPeakLoad), 10s);
  pool.add_group();
  std::vector<double> loads = distribute_load(kPeakLoad);
  loads.push_back(0);
  run_ramp(loads, 2s);
  loads = distribute_load(kPeakLoad * 2 / 3);
  loads.push_back(kPeakLoad / 3);
  run_ramp(loads, 60s);
}

TEST_F(PoolTest, AbsorbsARackFailure) {
  for (const std::size_t index : {10, 11, 12, 13}) pool.kill_engine(index);
  run_ramp(distribute_load(kPeakLoad), 2s);
}

TEST_F(PoolTest, OtherGroupsGrowWhileAPartitionedGroupKeepsItsQuota) {
  const std::uint64_t quota = pool.groups[1].get_demand().quota();
  pool.partition_group(GroupId{1});
  run_ramp(distribute_load(1.08 * kPeakLoad), 15s);
  EXPECT_EQ(pool.groups[1].get_demand().quota(), quota);
}

TEST(SmallPool, ReservesOfManyGroupsCauseNoEarlyRefusals) {
  PoolModel pool{kGroupCount, 20, kCapacity, 1};
  const double load = 0.95 * 19 * kCapacity;
  pool.run_ramp(distribute_load(0), 1s);
  EXPECT_EQ(pool.run_ramp(distribute_load(load), 60s).peak_refused_load, 0);
}

TEST(SmallPool, RollingRestartLeavesEveryGroupRoomForItsCalls) {
  constexpr std::size_t kSmallEngineCount = 4;
  const std::vector loads(5, 0.12 * kSmallEngineCount * kCapacity);
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    PoolModel pool{loads.size(), kSmallEngineCount, kCapacity, seed};
    pool.run_ramp(loads, 10s);
    for (std::size_t count = 0; count < 3 * kSmallEngineCount; ++count) {
      pool.kill_engine(count % kSmallEngineCount);
      for (const GroupModel& group : pool.groups) ASSERT_GT(group.get_demand().quota(), loads[0]) << "seed " << seed;
      pool.start_engine(count % kSmallEngineCount, 100 * (seed + 1) + count);
      pool.run_ramp(loads, 3s);
    }
  }
}

// A restarted engine first divides its capacity among two groups.
TEST(SmallPool, QuotasEvenOutAfterARollingRestart) {
  PoolModel pool{kGroupCount, 4, kCapacity, 1};
  const std::vector<double> loads = distribute_load(0.85 * 3 * kCapacity);
  pool.run_ramp(loads, 10s);
  for (std::size_t count = 0; count < 8; ++count) {
    pool.kill_engine(count % 4);
    pool.start_engine(count % 4, 100 + count);
    pool.run_ramp(loads, 3s);
  }
  pool.run_ramp(loads, 30s);
  EXPECT_EQ(pool.run_ramp(loads, 1s).peak_refused_load, 0);
}

TEST(MediumPool, KnownIssueReservesOfManyGroupsCauseEarlyRefusals) {
  PoolModel pool{kGroupCount, 40, kCapacity, 1};
  const double load = 0.95 * 39 * kCapacity;
  pool.run_ramp(distribute_load(0), 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pool.run_ramp(distribute_load(load), 60s).peak_refused_load, 0), "refused_load");
}

TEST(SmallPool, GivesEachGroupTwoEngines) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const std::size_t group_count = 4 + seed % 5;
    PoolModel pool{group_count, 2 + seed % 3, kCapacity, seed};
    EXPECT_LE(pool.run_ramp(std::vector(group_count, 100.0), 10s).peak_granted_quota, kCapacity);
    for (const GroupModel& group : pool.groups) EXPECT_GE(group.get_demand().engine_count(), 2U) << "seed " << seed;
  }
}

TEST(QuotaPolicy, OnlyAGroupWithManyEnginesIsSurplus) {
  std::vector<engine::GroupDemand> groups(
      4, {.required_quota = 1, .total_quota = 90, .own_quota = 10, .engine_count = 20});
  EXPECT_EQ(engine::select_surplus_group(groups), std::nullopt);
  ++groups[2].engine_count;
  EXPECT_EQ(engine::select_surplus_group(groups), 2U);
}

TEST(QuotaPolicy, GroupWithoutQuotaGetsSomeWhileAnotherIsShort) {
  const std::vector<engine::GroupDemand> groups{{.required_quota = 37, .total_quota = 28, .own_quota = 24},
                                                {.required_quota = 5}};
  EXPECT_GT(engine::divide_capacity(24, groups).at(1), 0U);
}

TEST(QuotaPolicy, AdmittedCallsPrecedeAnotherGroupsReserve) {
  const std::vector<engine::GroupDemand> groups{
      {.required_quota = 590, .total_quota = 460, .own_quota = 200, .reserve = 260},
      {.required_quota = 150, .total_quota = 100, .own_quota = 100}};
  EXPECT_EQ(engine::divide_capacity(300, groups).at(1), 150U);
}

RC_GTEST_PROP(QuotaPolicy, DividesExactlyTheCapacity, (std::uint32_t capacity)) {
  std::vector<engine::GroupDemand> groups(*rc::gen::inRange(1, 9));
  for (engine::GroupDemand& group : groups) {
    group.required_quota = *rc::gen::arbitrary<std::uint32_t>();
    group.total_quota = *rc::gen::arbitrary<std::uint32_t>();
    group.own_quota = *rc::gen::arbitrary<std::uint32_t>();
  }
  const std::vector<std::uint32_t> quotas = engine::divide_capacity(capacity, groups);
  RC_ASSERT(std::accumulate(quotas.begin(), quotas.end(), std::uint64_t{0}) == capacity);
}

}  // namespace
}  // namespace pomona::test
