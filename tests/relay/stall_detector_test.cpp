#include "relay/stall_detector.hpp"

#include <gtest/gtest.h>

namespace pomona::relay {
namespace {

constexpr TimePoint kStart{1h};

TEST(StallDetector, ReportsHungThreadAtTimeoutAndRecovers) {
  StallDetector detector(150ms);
  for (Duration elapsed{}; elapsed < 300ms; elapsed += 3ms) {
    EXPECT_EQ(detector.check_stalled(kStart, kStart + elapsed), elapsed >= 150ms);
  }
  EXPECT_FALSE(detector.check_stalled(kStart + 300ms, kStart + 300ms));
}

TEST(StallDetector, IgnoresBusyThread) {
  StallDetector detector(150ms);
  for (Duration elapsed{}; elapsed < 5s; elapsed += 3ms) {
    EXPECT_FALSE(detector.check_stalled(kStart + elapsed - elapsed % 140ms, kStart + elapsed));
  }
}

TEST(StallDetector, IgnoresPauseOfWholeProcess) {
  StallDetector detector(150ms);
  for (const Duration elapsed : {0ms, 3000ms, 3003ms}) EXPECT_FALSE(detector.check_stalled(kStart, kStart + elapsed));
}

}  // namespace
}  // namespace pomona::relay
