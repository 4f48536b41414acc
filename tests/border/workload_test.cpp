#include "lab/border/workload.hpp"

#include <gtest/gtest.h>

namespace pomona::lab {
namespace {

class WorkloadTest : public testing::TestWithParam<HoldTimeDistribution> {
 protected:
  WorkloadTest() { plan.borders.push_back({{.groups = {0}}, 0, 1, 0.5}); }

  static constexpr TimePoint kStartTime{100s};
  ClusterPlan plan;
};

TEST_P(WorkloadTest, ResidualHoldTimesKeepTheCallCountSteady) {
  plan.scenario.traffic.hold_time = GetParam();
  Workload workload(plan, plan.borders[0]);
  workload.start_arrivals(kStartTime);
  std::vector<TimePoint> end_times(60'000);
  for (TimePoint& time : end_times) time = kStartTime + *workload.draw_initial_call(kStartTime).hold_time;
  for (const Duration elapsed : {10s, 60s, 200s}) {
    const TimePoint now = kStartTime + elapsed;
    for (TimePoint time; (time = workload.get_next_arrival_time()) < now;)
      end_times.push_back(time + *workload.take_arrival().hold_time);
    EXPECT_NEAR(std::ranges::count_if(end_times, [&](TimePoint time) { return time > now; }), 60'000, 1000);
  }
}

INSTANTIATE_TEST_SUITE_P(Distributions, WorkloadTest,
                         testing::Values(HoldTimeDistribution::lognormal, HoldTimeDistribution::exponential));

TEST_F(WorkloadTest, BurstFollowsTheMixAndEnds) {
  plan.scenario.traffic.setups_per_s = 0;
  plan.scenario.traffic.packet_rate_scale = 0.1;
  plan.scenario.traffic.mix = {{.weight = 3}, {.weight = 1, .priority = Priority::emergency}};
  plan.scenario.bursts = {{.at_s = 2, .duration_s = 4, .setups_per_s = 6000}};
  Workload workload(plan, plan.borders[0]);
  workload.start_arrivals(kStartTime);
  EXPECT_GT(workload.get_next_arrival_time(), kStartTime + 2s);
  std::vector<PlannedCall> calls;
  while (workload.get_next_arrival_time() != kNever) calls.push_back(workload.take_arrival());
  ASSERT_NEAR(calls.size(), 12'000, 400);
  EXPECT_NEAR(std::ranges::count_if(calls, [](const PlannedCall& call) { return call.profile.is_emergency; }), 3000,
              200);
  EXPECT_NEAR(std::ranges::count_if(calls, &CallProfile::is_full_rate, &PlannedCall::profile), 200, 50);
  EXPECT_EQ(calls[0].hold_time, std::nullopt);
}

}  // namespace
}  // namespace pomona::lab
