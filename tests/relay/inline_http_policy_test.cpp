#include "relay/inline_http_policy.hpp"

#include <gtest/gtest.h>

namespace pomona::relay {
namespace {

class InlineHttpPolicyTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_FALSE(policy.should_run_inline(now)); }

  // Each returns the decision that follows.
  bool run_window(std::size_t responses_per_s) {
    policy.record_responses(responses_per_s / (1s / InlineHttpPolicy::kWindow));
    return policy.should_run_inline(now += InlineHttpPolicy::kWindow);
  }
  bool run_poll(Duration duration) {
    policy.record_poll(now, now + duration);
    return policy.should_run_inline(now += duration);
  }

  InlineHttpPolicy policy;
  TimePoint now{1h};
};

TEST_F(InlineHttpPolicyTest, RunsInlineOnlyAtModerateRates) {
  EXPECT_FALSE(run_window(50));
  EXPECT_TRUE(run_window(4'000));
  EXPECT_FALSE(run_window(100'000));
  EXPECT_TRUE(run_window(4'000));
  EXPECT_FALSE(run_window(0));
}

TEST_F(InlineHttpPolicyTest, ShortPollsGetAThirdOfAWindow) {
  ASSERT_TRUE(run_window(4'000));
  for (int count = 0; count < 33; ++count) ASSERT_TRUE(run_poll(1ms));
  EXPECT_FALSE(run_poll(1ms));
}

TEST_F(InlineHttpPolicyTest, LongPollEndsInlineHandlingForAWholeWindow) {
  ASSERT_TRUE(run_window(4'000));
  now += 50ms;
  EXPECT_FALSE(run_poll(10ms));
  policy.record_responses(400);
  EXPECT_FALSE(policy.should_run_inline(now += 99ms));
  EXPECT_TRUE(policy.should_run_inline(now += 1ms));
}

}  // namespace
}  // namespace pomona::relay
