#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

TEST_F(GroupTest, ActiveWithoutACarrierHandsOverAtOnce) {
  get_coordinator(0).set_health(Health::no_media);
  get_coordinator(0).set_carrier(false);
  // An unhealthy active otherwise waits for kNoiseLimit first.
  EXPECT_LT(wait_until_takeover(), kNoiseLimit / 2);
}

}  // namespace
}  // namespace pomona::failover
