#include "failover/config.hpp"

#include <gtest/gtest.h>

namespace pomona::failover {
namespace {

TEST(Config, ErrorNamesTheFieldAndValue) {
  Config config{.self = {RelayId{0}, Incarnation{1}}, .peers = {RelayId{1}}};
  EXPECT_TRUE(validate_config(config));
  config.timers.lease_duration = 20ms;
  EXPECT_EQ(validate_config(config).error(),
            "eviction_timeout is 24 ms, expected more than 0 and less than lease_duration (20 ms)");
  config.peers.push_back(RelayId{0});
  EXPECT_EQ(validate_config(config).error(), "peers: relay 0 is in the group twice");
}

}  // namespace
}  // namespace pomona::failover
