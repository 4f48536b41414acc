#include "placement/capacity_plan.hpp"

#include <gtest/gtest.h>

#include "tests/placement/engine_pool.hpp"

namespace pomona::placement {
namespace {

TEST(Reserve, CoversTheLargestEngineThatAcceptsCalls) {
  auto engines = create_engines({100, 70, 50});
  EXPECT_EQ(compute_reserve(engines, ReservePolicy::largest_engine), 100U);
  engines[0].record.set_is_draining(true);
  EXPECT_EQ(compute_reserve(engines, ReservePolicy::largest_engine), 70U);
  engines[1].record.set_is_up(false);
  EXPECT_EQ(compute_reserve(engines, ReservePolicy::largest_engine), 0U);
}

TEST(Reserve, CoversTheCallsOfAnEngineWithoutQuota) {
  std::vector<rules::Engine> engines = create_engines({0, 10, 10});
  engines[0].calls.load = 16;
  EXPECT_EQ(compute_reserve(engines, ReservePolicy::largest_engine), 16U);
  engines[2].record.set_is_up(false);
  EXPECT_EQ(compute_reserve(engines, ReservePolicy::largest_engine), 16U);
}

TEST(Reserve, CoversTheLargestDomainUnlessItIsTheOnlyOne) {
  auto engines = create_engines({100, 70, 50});
  engines[1].record.set_failure_domain("rack");
  engines[2].record.set_failure_domain("rack");
  EXPECT_EQ(compute_reserve(engines, ReservePolicy::largest_failure_domain), 120U);
  EXPECT_EQ(compute_reserve(engines, ReservePolicy::largest_engine), 100U);
  engines[0].record.set_failure_domain("rack");
  EXPECT_EQ(compute_reserve(engines, ReservePolicy::largest_failure_domain), 100U);
}

TEST(CapacityPlan, FillsEnginesInProportionAndNeverPastTheirQuota) {
  CapacityPlan plan(create_engines({100, 50}));
  std::array<int, 2> loads{};
  for (int count = 0; count < 75; ++count) ++loads.at(to_underlying(plan.assign_calls(1, 1)->engine));
  EXPECT_EQ(loads, (std::array{50, 25}));
  while (const auto allocation = plan.assign_calls(1, 1)) ASSERT_LE(++loads.at(to_underlying(allocation->engine)), 100);
  EXPECT_EQ(loads, (std::array{100, 50}));
}

TEST(CapacityPlan, EngineLoadedAboveALoweredQuotaHasNoRoom) {
  auto engines = create_engines({10});
  engines[0].calls.load = 15;
  EXPECT_FALSE(CapacityPlan(engines).assign_calls(1, 1));
}

TEST(CapacityPlan, AllocationIsLimitedByTheRequestTheCapacityAndTheFreeCost) {
  auto engines = create_engines({12800});
  engines[0].calls.load = 12800 - 131;
  CapacityPlan plan(engines);
  EXPECT_EQ(plan.assign_calls(2, 5)->call_count, 5U);
  EXPECT_EQ(plan.assign_calls(2, 1000)->call_count, 50U);
  EXPECT_EQ(plan.assign_calls(2, 1000)->call_count, 10U);
  EXPECT_EQ(plan.get_free_cost(), 1U);
}

TEST(CapacityPlan, SharingAnEngineDoesNotShrinkAllocations) {
  auto engines = create_engines({150});
  engines[0].record.set_capacity(12800);
  CapacityPlan plan(engines);
  EXPECT_EQ(plan.assign_calls(1, 1000)->call_count, 100U);
  EXPECT_EQ(plan.assign_calls(1, 1000)->call_count, 50U);
}

TEST(PlanMoves, PlacesEmergencyCallsFirstThenTheMostCostly) {
  const rules::Rule cheap{.cost = 1};
  const rules::Rule costly{.cost = 4};
  const rules::Rule emergency{.cost = 1, .is_emergency = true};
  CapacityPlan plan(create_engines({5}));
  const std::vector<Move> moves = plan_moves(std::array{&cheap, &costly, &emergency}, plan);
  ASSERT_EQ(moves.size(), 3U);
  EXPECT_TRUE(moves[0].rule == &emergency && moves[0].engine);
  EXPECT_TRUE(moves[1].rule == &costly && moves[1].engine);
  EXPECT_TRUE(moves[2].rule == &cheap && !moves[2].engine);
}

TEST(RepinTargets, IncludeUnreconciledEnginesOnlyIfTheyAreNeededOrSmall) {
  std::vector<rules::Engine> engines = create_engines({100, 100, 100, 100});
  const auto is_reconciled = [](const rules::Engine& engine) { return engine.record.index() == 3; };
  EXPECT_EQ(select_repin_targets(engines, 60, is_reconciled), std::vector<bool>(4, true));
  for (rules::Engine& engine : engines) engine.calls.rules.resize(30'000);
  EXPECT_EQ(select_repin_targets(engines, 60, is_reconciled), (std::vector{false, false, false, true}));
  EXPECT_EQ(select_repin_targets(engines, 120, is_reconciled), (std::vector{true, false, false, true}));
}

TEST(RepinTargets, OtherEnginesGetTheCallsThatDoNotFit) {
  CapacityPlan plan(create_engines({2, 100}));
  const rules::Rule rule{.cost = 1};
  const std::vector<Move> moves =
      plan_moves(std::vector(3, &rule), plan, [](EngineIndex engine) { return engine == EngineIndex{0}; });
  EXPECT_EQ(std::ranges::count(moves, EngineIndex{0}, &Move::engine), 2);
  EXPECT_EQ(std::ranges::count(moves, EngineIndex{1}, &Move::engine), 1);
}

}  // namespace
}  // namespace pomona::placement
