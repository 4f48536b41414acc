#include "control/table/stall_evidence.hpp"

#include <gtest/gtest.h>

namespace pomona::control {
namespace {

constexpr Epoch kEpoch{3};

class StallEvidenceTest : public testing::Test {
 protected:
  StallEvidenceTest() { record_entries(100, 1ms); }

  void record_entries(int count, GroupTime interval, Epoch epoch = kEpoch) {
    for (int index = 0; index < count; ++index) evidence.record_entry(epoch, time += interval);
  }

  bool excludes_stall(Epoch epoch = kEpoch) const { return evidence.get_earliest_stall_time(epoch) > time; }

  StallEvidence evidence;
  GroupTime time = 1h;
};

TEST_F(StallEvidenceTest, FrequentEntriesExcludeAStallForLongerThanATakeoverLasts) {
  record_entries(5, 0ms);
  EXPECT_EQ(evidence.get_earliest_stall_time(kEpoch), time + 28ms);
  EXPECT_FALSE(excludes_stall(Epoch{4}));
}

TEST_F(StallEvidenceTest, AStallCountsUntilOvertakenPacketsHaveArrived) {
  record_entries(3, 10ms);
  record_entries(59, 1ms);
  EXPECT_FALSE(excludes_stall());
  record_entries(1, 1ms);
  EXPECT_TRUE(excludes_stall());
}

TEST_F(StallEvidenceTest, ATakeoverCountsAsAStall) {
  record_entries(60, 1ms, Epoch{4});
  EXPECT_FALSE(excludes_stall(Epoch{4}));
  record_entries(1, 1ms, Epoch{4});
  EXPECT_TRUE(excludes_stall(Epoch{4}));
}

}  // namespace
}  // namespace pomona::control
