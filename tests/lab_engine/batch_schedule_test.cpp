#include "lab/engine/batch_schedule.hpp"

#include <gtest/gtest.h>

namespace pomona::lab {
namespace {

TEST(BatchSchedule, LateTickEndsTheBatchAtItsBoundary) {
  BatchSchedule schedule(20ms);
  EXPECT_EQ(schedule.start_tick(TimePoint{19ms}), TimePoint{19ms});
  EXPECT_FALSE(schedule.is_batch_complete());
  EXPECT_EQ(schedule.start_tick(TimePoint{23ms}), TimePoint{20ms});
  EXPECT_TRUE(schedule.is_batch_complete());
  EXPECT_EQ(schedule.start_tick(TimePoint{25ms}), TimePoint{25ms});
  EXPECT_FALSE(schedule.is_batch_complete());
}

}  // namespace
}  // namespace pomona::lab
