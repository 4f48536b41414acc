#include "common/address.hpp"

#include <gmock/gmock.h>

#include "common/virtual_endpoint_space.hpp"

namespace pomona {
namespace {

TEST(Address, EndpointRoundTrips) { EXPECT_EQ(to_string(*parse_endpoint("198.18.0.10:4000")), "198.18.0.10:4000"); }

TEST(Address, InvalidEndpointErrorNamesTheValue) {
  for (const char* text : {"198.18.0.10", "198.18.0.10:0", "198.18.0.10:65536", "198.18.0:1", "[::1]:5"}) {
    const auto endpoint = parse_endpoint(text);
    ASSERT_FALSE(endpoint) << text;
    EXPECT_THAT(endpoint.error(), testing::HasSubstr(text));
  }
}

TEST(Address, PrefixContainsOnlyItsAddresses) {
  const Ipv4Address address = *parse_ipv4_address("198.19.255.255");
  EXPECT_TRUE(parse_ipv4_prefix("198.18.0.0/15")->contains(address));
  EXPECT_FALSE(parse_ipv4_prefix("198.18.0.0/15")->contains(address + 1));
  EXPECT_TRUE(parse_ipv4_prefix("0.0.0.0/0")->contains(address));
  EXPECT_FALSE(parse_ipv4_prefix("198.19.255.254")->contains(address));
  EXPECT_FALSE(parse_ipv4_prefix("198.18.0.0/33"));
}

TEST(VirtualEndpointSpace, SlotPortsAndTunnelPortShareASteeringBucket) {
  const VirtualEndpointSpace space{.first_address = *parse_ipv4_address("198.18.1.1"), .address_count = 3};
  for (std::uint32_t index = 0; index < space.get_slot_count(); ++index) {
    const LegSlot slot{index};
    const Endpoint endpoint = space.get_endpoint(slot);
    ASSERT_EQ(space.find_slot(endpoint), slot);
    ASSERT_EQ(get_steering_bucket(endpoint.port + 1), get_steering_bucket(slot));
    ASSERT_EQ(get_steering_bucket(get_tunnel_port(slot)), get_steering_bucket(slot));
  }
  EXPECT_FALSE(space.find_slot({space.first_address + 3, 20000}));
  EXPECT_FALSE(space.find_slot({space.first_address, 16383}));
}

}  // namespace
}  // namespace pomona
