#include "port/timestamp_converter.hpp"

#include <gtest/gtest.h>

namespace pomona::port {
namespace {

TEST(TimestampConverter, KeepsAgesAcrossAStepOfTheWallClock) {
  for (const Duration step : {0s, 1s, -1s, 3600s, -3600s}) {
    TimestampConverter converter;
    const TimePoint start_time{10h};
    const TimestampConverter::WallTime wall_start_time{500'000h};
    EXPECT_EQ(converter.convert_timestamp(wall_start_time - 3ms, wall_start_time, start_time), start_time - 3ms);
    // The clock is set between the arrival of two datagrams, which are read after 200 ms.
    const auto convert_timestamp = [&](Duration wall_elapsed_time) {
      return converter.convert_timestamp(wall_start_time + wall_elapsed_time, wall_start_time + step + 200ms,
                                         start_time + 200ms);
    };
    EXPECT_EQ(convert_timestamp(5ms), start_time + 5ms) << to_seconds(step);
    EXPECT_EQ(convert_timestamp(step + 150ms), start_time + 150ms) << to_seconds(step);
  }
}

}  // namespace
}  // namespace pomona::port
