#include "dataplane/cycle_pacer.hpp"

#include <gtest/gtest.h>

namespace pomona::dataplane {
namespace {

class CyclePacerTest : public testing::Test {
 protected:
  std::optional<TimePoint> finish_cycle(Duration start_time, int media_count, int other_count) {
    counters_.to_engine_packet_count += media_count;
    counters_.received_frame_count += media_count + other_count;
    return pacer_.finish_cycle(TimePoint{start_time}, counters_);
  }

 private:
  CyclePacer pacer_{500us};
  Counters counters_;
};

TEST_F(CyclePacerTest, SleepsOnlyWhileMediaIsFrequent) {
  EXPECT_EQ(finish_cycle(0us, 1, 0), std::nullopt);
  EXPECT_EQ(finish_cycle(100us, 1, 0), TimePoint{600us});
  EXPECT_EQ(finish_cycle(650us, 5, 0), TimePoint{1150us});
  EXPECT_EQ(finish_cycle(1200us, 0, 0), std::nullopt);
  EXPECT_EQ(finish_cycle(2000us, 100, 0), std::nullopt);
}

TEST_F(CyclePacerTest, SleepsWithoutMediaOnlyAfterManyFrames) {
  EXPECT_EQ(finish_cycle(0us, 0, 8), std::nullopt);
  EXPECT_EQ(finish_cycle(100us, 0, 8), std::nullopt);
  EXPECT_EQ(finish_cycle(200us, 0, 1000), std::nullopt);
  EXPECT_EQ(finish_cycle(300us, 0, 1000), TimePoint{800us});
}

}  // namespace
}  // namespace pomona::dataplane
