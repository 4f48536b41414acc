#include "relay/busy_poll_policy.hpp"

#include <gtest/gtest.h>

namespace pomona::relay {
namespace {

class BusyPollPolicyTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_FALSE(policy.should_poll(now)); }

  // Returns the decision for the next window.
  bool run_window(std::size_t requests_per_s, Duration idle_duration = 50ms) {
    policy.record_requests(requests_per_s / (1s / BusyPollPolicy::kWindow));
    policy.record_idle_poll(idle_duration);
    return policy.should_poll(now += BusyPollPolicy::kWindow);
  }

  BusyPollPolicy policy;
  TimePoint now{1h};
};

TEST_F(BusyPollPolicyTest, PollsOnlyAtModerateRequestRates) {
  EXPECT_FALSE(run_window(500));
  EXPECT_TRUE(run_window(4'000));
  EXPECT_FALSE(run_window(100'000));
  EXPECT_TRUE(run_window(4'000));
  EXPECT_FALSE(run_window(0));
}

TEST_F(BusyPollPolicyTest, StopsWhenTheThreadHasLittleIdleTime) {
  EXPECT_TRUE(run_window(4'000, 0ms));
  EXPECT_TRUE(run_window(4'000, 50ms));
  EXPECT_FALSE(run_window(4'000, 10ms));
}

TEST_F(BusyPollPolicyTest, SlowHandlerStopsPollingForAWholeWindow) {
  ASSERT_TRUE(run_window(4'000));
  policy.record_http_handler(now, now + 1ms);
  EXPECT_TRUE(policy.should_poll(now += 50ms));
  policy.record_http_handler(now, now + 10ms);
  EXPECT_FALSE(policy.should_poll(now += 10ms));
  policy.record_requests(400);
  EXPECT_FALSE(policy.should_poll(now += 99ms));
  EXPECT_TRUE(policy.should_poll(now += 1ms));
}

}  // namespace
}  // namespace pomona::relay
