// No test machine has these NICs, so the tests describe them as their drivers report them.
#include "port/interface_policy.hpp"

#include <gmock/gmock.h>
#include <linux/if_bonding.h>

namespace pomona::port {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kCpuCount = 96;

Interface make_nic(std::string driver, std::uint32_t channel_count, int mtu = 1500) {
  return {.name = "eth1", .mtu = mtu, .driver = std::move(driver), .channel_count = channel_count};
}

Interface make_bond(int mode, const Interface& member) {
  return {.name = "bond0", .driver = "bonding", .bond_mode = mode, .bond_members = {make_nic("ice", 8), member}};
}

TEST(InterfacePolicy, WorkersSendSocketBuffersIfTheDriverLacksAQueueForSomeCpu) {
  for (const char* driver : {"mlx5_core", "i40e"}) {
    EXPECT_EQ(select_hook_mode(make_nic(driver, kCpuCount), XdpMode::native, kCpuCount), XdpMode::native);
    const Interface nic = make_nic(driver, kCpuCount - 1);
    for (const Interface& interface : {nic, make_bond(BOND_MODE_ACTIVEBACKUP, nic)}) {
      EXPECT_EQ(select_hook_mode(interface, XdpMode::native, kCpuCount), XdpMode::generic);
      EXPECT_EQ(find_native_mode_obstacle(interface, kCpuCount), std::nullopt);
    }
  }
  EXPECT_EQ(select_hook_mode(make_nic("ice", 8), XdpMode::native, kCpuCount), XdpMode::native);
}

TEST(InterfacePolicy, BalancingBondOfSuchNicsCannotUseNativeMode) {
  for (const int mode : {BOND_MODE_XOR, BOND_MODE_8023AD}) {
    EXPECT_THAT(find_native_mode_obstacle(make_bond(mode, make_nic("mlx5_core", 64)), kCpuCount).value_or(""),
                HasSubstr("ethtool --set-channels eth1 combined 96"));
    EXPECT_EQ(find_native_mode_obstacle(make_bond(mode, make_nic("mlx5_core", kCpuCount)), kCpuCount), std::nullopt);
  }
}

TEST(InterfacePolicy, Mlx5WithJumboFramesPrefersGenericMode) {
  EXPECT_TRUE(prefers_native_mode(make_nic("mlx5_core", kCpuCount)));
  EXPECT_FALSE(prefers_native_mode(make_nic("mlx5_core", kCpuCount, 9000)));
  EXPECT_TRUE(prefers_native_mode(make_nic("ice", kCpuCount, 9000)));
}

TEST(InterfacePolicy, ChannelsLimitTheWorkers) {
  EXPECT_EQ(limit_worker_count(make_nic("virtio_net", 1), 16), 3U);
  EXPECT_EQ(limit_worker_count(make_nic("ice", 8), 16), 16U);
  EXPECT_EQ(limit_worker_count(make_nic("veth", 0), 16), 16U);
  EXPECT_EQ(limit_worker_count(make_bond(BOND_MODE_XOR, make_nic("ice", 1)), 64), 27U);
}

TEST(InterfacePolicy, NamesEachHashThatIgnoresPorts) {
  Interface nic = make_nic("ixgbe", 8);
  EXPECT_THAT(list_hash_problems(make_bond(BOND_MODE_ACTIVEBACKUP, nic)), IsEmpty());
  nic.hashes_udp_ports = false;
  Interface bond = make_bond(BOND_MODE_8023AD, nic);
  EXPECT_THAT(list_hash_problems(bond), ElementsAre(HasSubstr("layer3+4"), HasSubstr("eth1 rx-flow-hash udp4 sdfn")));
  bond.bond_hashes_ports = true;
  EXPECT_THAT(list_hash_problems(bond), ElementsAre(HasSubstr("rx-flow-hash")));
}

}  // namespace
}  // namespace pomona::port
