#include "failover/config.hpp"

#include <gtest/gtest.h>

namespace pomona::failover {
namespace {

TEST(Config, ErrorNamesTheFieldAndValue) {
  Config config{.self = {RelayId{0}, Incarnation{1}}, .voters = {{VoterId{1}}, {make_witness_id(1)}}};
  EXPECT_TRUE(validate_config(config));
  config.timers.lease_duration = 10ms;
  EXPECT_EQ(validate_config(config).error(),
            "heartbeat_interval is 3 ms, expected more than 0 and at most 1/4 of lease_duration (10 ms)");
  config.voters.push_back({VoterId{0}});
  EXPECT_EQ(validate_config(config).error(), "relay-0 is in the group twice");
}

}  // namespace
}  // namespace pomona::failover
