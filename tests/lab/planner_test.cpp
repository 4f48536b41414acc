#include <gmock/gmock.h>

#include <set>

#include "lab/cluster/control_links.hpp"
#include "tests/lab/test_plan.hpp"

namespace pomona::lab {
namespace {

ClusterPlan make_fleet_plan(std::uint32_t host_count) {
  return make_test_plan(config::load_file("scenarios/fleet.toml").value(), host_count, true);
}

TEST(Planner, FleetAddressesAreDistinctAndInsideTheMediaNetwork) {
  const ClusterPlan plan = make_fleet_plan(1);
  std::set<Ipv4Address> addresses{kClientAddress};
  const auto add_addresses = [&](Ipv4Address first, std::uint32_t count) {
    for (std::uint32_t offset = 0; offset < count; ++offset) {
      EXPECT_TRUE(kMediaNetwork.contains(first + offset) && addresses.insert(first + offset).second);
    }
  };
  for (const GroupPlan& group : plan.groups) {
    add_addresses(group.virtual_endpoints.first_address, group.virtual_endpoints.address_count);
    for (const RelayPlan& relay : group.relays) add_addresses(relay.media_address, 1);
  }
  for (const EnginePlan& engine : plan.engines) add_addresses(engine.media_address, 1);
  std::uint32_t call_count = 0;
  for (const BorderPlan& border : plan.borders) {
    add_addresses(border.media_address, border.address_count);
    EXPECT_TRUE(plan.groups[border.groups[0]].border_prefixes[0].contains(border.media_address + border.address_count));
    call_count += border.initial_call_count;
  }
  EXPECT_EQ(call_count, 1'000'000U);
  const double busiest_share = plan.borders[0].traffic_share + plan.borders[8].traffic_share;
  EXPECT_GT(plan.groups[0].virtual_endpoints.get_slot_count(), busiest_share * (1'000'000 + 5 * 16'000));
}

TEST(Planner, EachBorderOfTheNationalSiteHasEveryControllerInThePrefixesOfItsHome) {
  const ClusterPlan plan = make_test_plan(config::load_file("scenarios/national_site.toml").value());
  for (const BorderPlan& border : plan.borders) {
    EXPECT_EQ(plan.list_serving_groups(border).size(), 4U);
    ASSERT_EQ(border.controllers.size(), 16U);
    for (const ControllerBlock& controller : border.controllers) {
      const Ipv4Address last_address =
          border.media_address + (controller.first_address_index + controller.address_count - 1);
      for (const GroupPlan& group : plan.groups) {
        const auto contains_address = [&](const Ipv4Prefix& prefix) { return prefix.contains(last_address); };
        EXPECT_EQ(std::ranges::any_of(group.border_prefixes, contains_address),
                  to_underlying(group.id) == controller.home_group);
      }
    }
  }
}

TEST(Planner, FleetHasOneNodePerMachineGivenEnoughMachines) {
  const ClusterPlan plan = make_fleet_plan(224);
  std::set<std::uint32_t> hosts;
  for (const NodePlan* node : plan.list_nodes()) EXPECT_TRUE(hosts.insert(node->host_index).second) << node->name;
}

TEST(Planner, OnlyEnginesShareMachinesWhenAFewAreMissing) {
  const ClusterPlan plan = make_fleet_plan(100);
  for (const EnginePlan& engine : plan.engines)
    EXPECT_GT(engine.host_index, plan.groups.back().relays.back().host_index);
}

TEST(Planner, ColocatesARelayAndAnEngine) {
  const ClusterPlan plan = make_test_plan("[cluster]\ncolocate = true\nengines = 4\nborder_controllers = 1", 9);
  std::map<std::uint32_t, std::string> names;
  for (const NodePlan* node : plan.list_nodes()) names[node->host_index] += node->name + " ";
  EXPECT_EQ(names.size(), 8U);
  EXPECT_EQ(names[4], "relay-1 engine-1 ");
  EXPECT_EQ(names[6], "witness-0 ");
}

TEST(Planner, EveryGroupHasABorderWhenControllersAreFewer) {
  const ClusterPlan plan = make_test_plan("[cluster]\ngroups = 3\nborder_controllers = 2");
  ASSERT_EQ(plan.borders.size(), 3U);
  EXPECT_EQ(plan.borders[2].controller_index, 0U);
  EXPECT_DOUBLE_EQ(plan.borders[0].traffic_share + plan.borders[2].traffic_share, 2.0 / 3);
}

TEST(Planner, ProxiesOnlyTheLinksThatAFaultCanTouch) {
  EXPECT_THAT(make_test_plan("[[faults]]\naction = 'kill'").proxy_routes, testing::IsEmpty());
  EXPECT_THAT(make_test_plan("[[faults]]\naction = 'cut_link'\npeer = 'segment'").proxy_routes, testing::IsEmpty());
  // Heartbeats and replication, from each of three relays to the two others.
  EXPECT_EQ(make_test_plan("[[faults]]\naction = 'cut_link'").proxy_routes.size(), 12U);
  // Votes, from each of three relays to the two witnesses.
  EXPECT_EQ(make_test_plan("[[faults]]\naction = 'isolate'\ntarget = 'witness:0'").proxy_routes.size(), 6U);
}

TEST(Planner, RefusesAClusterThatNeedsTooManyPorts) {
  EXPECT_THROW(make_test_plan("[cluster]\ngroups = 32\nengines = 500", 1, true), LabError);
}

}  // namespace
}  // namespace pomona::lab
