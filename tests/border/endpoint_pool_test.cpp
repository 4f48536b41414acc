#include "lab/border/endpoint_pool.hpp"

#include <gtest/gtest.h>

namespace pomona::lab {
namespace {

TEST(EndpointPool, EachLegDrawsItsControllerByWeight) {
  const BorderPlan border{.address_count = 4, .controllers = {{0, 1, 0, 0.75}, {2, 1, 1, 0.25}}};
  EndpointPool pool(border, EndpointReuse::lifo, 1);
  std::array<int, 4> leg_counts{};
  int spanning_count = 0;
  for (int count = 0; count < 4000; ++count) {
    const EndpointPool::Slots slots = pool.allocate_slots(2);
    for (const LegSlot slot : slots)
      ++leg_counts.at(to_underlying(get_local_endpoints(border).get_endpoint(slot).address));
    spanning_count += pool.spans_home_groups(slots) ? 1 : 0;
  }
  EXPECT_NEAR(leg_counts[0], 6000, 150);
  EXPECT_EQ(leg_counts[0] + leg_counts[2], 8000);
  EXPECT_NEAR(spanning_count, 4000 * 2 * 0.75 * 0.25, 120);
}

}  // namespace
}  // namespace pomona::lab
