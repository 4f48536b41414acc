#include "relay/busy_poll_policy.hpp"

#include <gtest/gtest.h>

namespace pomona::relay {
namespace {

// A thread under virtual time whose only CPU use is polling.
class PollingThread {
 public:
  explicit PollingThread(Duration poll_duration) : policy_(poll_duration, [this] { return cpu_time_; }) {}

  // Runs for 10 s, and returns the fraction in which it polled.
  double measure_cpu_fraction(Duration entry_interval) {
    constexpr Duration kStep = 50us;
    const Duration initial_cpu_time = cpu_time_;
    for (Duration elapsed_time{}; elapsed_time < 10s; elapsed_time += kStep, now_ += kStep) {
      if (elapsed_time % entry_interval == 0s) ++last_index_;
      if (policy_.compute_poll_end_time(last_index_, now_) > now_) cpu_time_ += kStep;
    }
    return to_seconds(cpu_time_ - initial_cpu_time) / 10;
  }

 private:
  BusyPollPolicy policy_;
  TimePoint now_{1h};
  Duration cpu_time_{};
  replication::LogIndex last_index_ = 0;
};

TEST(BusyPollPolicy, PollsOnlyWhileEntriesAreFrequentAndLeavesIdleTime) {
  PollingThread thread(1ms);
  EXPECT_EQ(thread.measure_cpu_fraction(3ms), 0);
  EXPECT_NEAR(thread.measure_cpu_fraction(500us), BusyPollPolicy::kMaxCpuPercent / 100.0, 0.01);
  EXPECT_LT(thread.measure_cpu_fraction(3ms), 0.01);
}

TEST(BusyPollPolicy, StopsWhenEntriesStop) {
  PollingThread thread(1ms);
  ASSERT_GT(thread.measure_cpu_fraction(100us), 0.5);
  EXPECT_LT(thread.measure_cpu_fraction(1h), 0.001);
}

TEST(BusyPollPolicy, ADurationOfZeroDisablesPolling) { EXPECT_EQ(PollingThread(0s).measure_cpu_fraction(50us), 0); }

}  // namespace
}  // namespace pomona::relay
