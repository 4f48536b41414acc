// The XDP port on each kind of interface. tools/run-on-debian-kernel provides those that this machine lacks.
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <gmock/gmock.h>
#include <linux/if_packet.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "port/interface.hpp"
#include "tests/support/bridge_namespace.hpp"
#include "tests/support/frames.hpp"

namespace pomona::port {
namespace {

using namespace pomona::test;
using testing::HasSubstr;

PortConfig make_config(std::string name, XdpMode mode = XdpMode::automatic, bool needs_vlan_tags = false) {
  return {.type = PortType::xdp,
          .receive_buffer_size = 1 << 20,
          .queue_count = 2,
          .local_addresses = {{kVirtualAddress}},
          .needs_vlan_tags = needs_vlan_tags,
          .secondary_mac_addresses = {make_mac_address(99)},
          .interface_name = std::move(name),
          .xdp_mode = mode};
}

std::unique_ptr<Port> open_or_throw(const PortConfig& config) { return get_value_or_throw(open_port(config)); }

// Repeats `frame` until it arrives as `expected`, because a link may still be coming up.
bool is_delivered(Queue& sender, Queue& receiver, const Frame& frame, const Frame& expected) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    send_frames(sender, {frame});
    if (std::ranges::count(receive_frames(receiver, 1, 100ms), expected) > 0) return true;
  }
  return false;
}

// Uses the secondary MAC and both queues of `relay`. Both ports take kVirtualAddress.
void expect_round_trip(Port& relay, Port& host, std::uint16_t relay_vlan_id = 0, std::uint16_t host_vlan_id = 0) {
  const MacAddress relay_mac = make_mac_address(99);
  const MacAddress host_mac = host.get_mac_address();
  static int serial_number = 0;
  for (const std::uint16_t index : {0, 1}) {
    ++serial_number;
    EXPECT_TRUE(is_delivered(relay.get_queue(index), host.get_queue(0),
                             build_host_frame({host_mac, relay_mac, relay_vlan_id}, 0, serial_number),
                             build_host_frame({host_mac, relay_mac, host_vlan_id}, 0, serial_number)));
    EXPECT_TRUE(is_delivered(host.get_queue(0), relay.get_queue(index),
                             build_host_frame({relay_mac, host_mac, host_vlan_id}, 2 * index, serial_number),
                             build_host_frame({relay_mac, host_mac, relay_vlan_id}, 2 * index, serial_number)));
  }
}

void expect_jumbo_frame_delivery(Port& relay, Port& host, const std::string& host_interface) {
  const Frame frame = packet::build_udp_frame(
      {{relay.get_mac_address(), host.get_mac_address()}, {kHostAddress, 1}, {kVirtualAddress, 128}}, Frame(8972, 7));
  const Descriptor sender(socket(AF_PACKET, SOCK_RAW, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = find_interface(host_interface).index};
  ASSERT_GT(
      sendto(sender.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      0);
  EXPECT_TRUE(receive_frames(relay.get_queue(0), 1) == std::vector<Frame>{frame});
}

class XdpInterfaceTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!bridge.is_available()) GTEST_SKIP() << "XDP and network namespaces need root";
    for (const char* name : {"first", "second", "host"}) bridge.add_interface(name, 4);
    bridge.run_command("ethtool --offload first-port gro on && ethtool --offload second-port gro on");
    host = bridge.open_port("host", kVirtualAddress);
  }

  static bool try_command(const std::string& command) { return std::system((command + " 2>/dev/null").c_str()) == 0; }

  bool add_bond(std::string_view mode) {
    if (!try_command(fmt::format("ip link add bond up type bond miimon 10 mode {}", mode))) return false;
    bridge.run_command("for name in first second; do ip link set $name down; ip link set $name master bond; done");
    return true;
  }

  BridgeNamespace bridge;
  std::unique_ptr<Port> host;
};

TEST_F(XdpInterfaceTest, RefusesAnInterfaceThatCannotWorkWithTheReason) {
  EXPECT_THAT(open_port(make_config("absent")).error(), HasSubstr("\"absent\": No such device"));
  EXPECT_THAT(open_port(make_config("lo")).error(), HasSubstr("\"lo\" is not an Ethernet device"));
  EXPECT_THAT(open_port(make_config("host")).error(), HasSubstr("\"host\" has another XDP program"));
  EXPECT_THAT(open_port(make_config("first", XdpMode::automatic, true)).error(),
              HasSubstr("ethtool --offload first rxvlan off"));
}

TEST_F(XdpInterfaceTest, RefusesATimeNamespaceThatShiftsTheClock) {
  const auto open_in_namespace = [] {
    check_system_call(unshare(CLONE_NEWTIME), "create a time namespace");
    std::ofstream("/proc/self/timens_offsets") << "monotonic 60 0";
    fmt::print(stderr, "{}", open_port(make_config("first")).error());
    _exit(0);
  };
  if (!std::ifstream("/proc/self/timens_offsets")) GTEST_SKIP() << "the kernel lacks time namespaces";
  EXPECT_EXIT(open_in_namespace(), testing::ExitedWithCode(0), "shifts CLOCK_MONOTONIC by 60 s");
}

TEST_F(XdpInterfaceTest, NeedsNoRestartWhenTheQueueCountChanges) {
  bridge.run_command("ethtool -L first-port rx 1 tx 1 && ethtool -L first rx 1 tx 1");
  const auto relay = open_or_throw(make_config("first", XdpMode::native));
  bridge.run_command("ethtool -L first rx 4 && ethtool -L first-port rx 4 tx 4");
  std::vector<Frame> frames;
  frames.reserve(64);
  for (int index = 0; index < 64; ++index) {
    frames.push_back(build_host_frame({relay->get_mac_address(), host->get_mac_address()}, 128 * index));
  }
  expect_round_trip(*relay, *host);
  send_frames(host->get_queue(0), frames);
  EXPECT_GE(receive_frames(relay->get_queue(0), frames.size()).size(), frames.size());
  EXPECT_EQ(relay->check_interface_change(), false);
}

// The test stands in for systemd.
TEST_F(XdpInterfaceTest, KeepsAProgramAttachedThroughARestart) {
  const Descriptor notify_socket(socket(AF_UNIX, SOCK_DGRAM, 0));
  const sockaddr_un address{AF_UNIX, "\0notify"};
  ASSERT_EQ(bind(notify_socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(sa_family_t) + 7), 0);
  setenv("NOTIFY_SOCKET", "@notify", 1);
  open_or_throw(make_config("first", XdpMode::native));
  unsetenv("NOTIFY_SOCKET");
  EXPECT_TRUE(try_command("ip link show first | grep -q ' xdp '"));

  const auto restart_port = [&] {
    alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control{};
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    check_system_call(recvmsg(notify_socket.get(), &message, MSG_DONTWAIT), "receive the link");
    dup2(*reinterpret_cast<int*>(CMSG_DATA(CMSG_FIRSTHDR(&message))), 3);
    setenv("LISTEN_PID", std::to_string(getpid()).c_str(), 1);
    setenv("LISTEN_FDS", "1", 1);
    setenv("LISTEN_FDNAMES", fmt::format("xdp-{}-native", find_interface("first").index).c_str(), 1);
    expect_round_trip(*open_or_throw(make_config("first", XdpMode::native)), *host);
    _exit(HasFailure() ? 1 : 0);
  };
  EXPECT_EXIT(restart_port(), testing::ExitedWithCode(0), "");
}

TEST_F(XdpInterfaceTest, ReceivesJumboFrames) {
  bridge.run_command("for name in first first-port host host-port; do ip link set $name mtu 9000; done");
  for (const XdpMode mode : {XdpMode::native, XdpMode::generic}) {
    const auto relay = open_or_throw(make_config("first", mode));
    expect_round_trip(*relay, *host);
    expect_jumbo_frame_delivery(*relay, *host, "host");
  }
}

// As mlx5 does with jumbo frames.
TEST_F(XdpInterfaceTest, ReceivesAFrameWhoseHeadersAreNotInTheFirstBuffer) {
  const auto relay = open_or_throw(make_config("first"));
  std::uint32_t program_id = 0;
  ASSERT_EQ(bpf_xdp_query_id(find_interface("first").index, 0, &program_id), 0);
  const Descriptor program(bpf_prog_get_fd_by_id(program_id));
  const Frame frame = build_host_frame({relay->get_mac_address(), host->get_mac_address()}, /*destination_port=*/2);
  for (const std::uint32_t first_buffer_size : {14, 34, 41, 64}) {
    const xdp_md context{.data_end = first_buffer_size};
    bpf_test_run_opts options{.sz = sizeof(options),
                              .data_in = frame.data(),
                              .data_size_in = static_cast<std::uint32_t>(frame.size()),
                              .ctx_in = &context,
                              .ctx_size_in = sizeof(context)};
    if (bpf_prog_test_run_opts(program.get(), &options) == -EINVAL) GTEST_SKIP() << "needs Linux 6.18";
    EXPECT_EQ(options.retval, XDP_DROP) << first_buffer_size;
    EXPECT_TRUE(receive_frames(relay->get_queue(1), 1, 1s) == std::vector<Frame>{frame}) << first_buffer_size;
  }
}

TEST_F(XdpInterfaceTest, RegistersTheVirtualMacOnlyOnRequest) {
  PortConfig config = make_config("first");
  config.secondary_mac_addresses.clear();
  config.virtual_mac = make_mac_address(99);
  const auto relay = open_or_throw(config);
  EXPECT_TRUE(try_command("ip -details link show first | grep -q 'promiscuity 1'"));
  for (const bool is_registered : {false, true, false}) {
    ASSERT_TRUE(relay->register_virtual_mac(is_registered));
    EXPECT_EQ(try_command("bridge fdb show dev first | grep -q '02:00:00:00:00:63 self'"), is_registered);
    expect_round_trip(*relay, *host);
  }
}

TEST_F(XdpInterfaceTest, WorksOnAVlanDevice) {
  if (!try_command("ip link add link first name voice up type vlan id 100")) GTEST_SKIP() << "the kernel lacks VLANs";
  EXPECT_THAT(open_port(make_config("voice", XdpMode::automatic, true)).error(), HasSubstr("is a VLAN device"));
  expect_round_trip(*open_or_throw(make_config("voice")), *host, 0, 100);
}

TEST_F(XdpInterfaceTest, SurvivesTheLossOfEitherMemberOfABond) {
  if (!add_bond("active-backup")) GTEST_SKIP() << "the kernel lacks bonding";
  EXPECT_THAT(open_port(make_config("first")).error(), HasSubstr("name \"bond\" instead"));
  EXPECT_FALSE(find_interface("bond").bond_hashes_ports);
  for (const XdpMode mode : {XdpMode::native, XdpMode::generic}) {
    const auto relay = open_or_throw(make_config("bond", mode));
    for (const char* member : {"first", "second"}) {
      bridge.run_command(fmt::format("ip link set {}-port down", member));
      expect_round_trip(*relay, *host);
      bridge.run_command(fmt::format("ip link set {}-port up", member));
    }
    EXPECT_EQ(relay->check_interface_change(), false);
  }
}

TEST_F(XdpInterfaceTest, WorksOnATaggedLacpBond) {
  if (!add_bond("802.3ad lacp_rate fast xmit_hash_policy layer3+4")) GTEST_SKIP() << "the kernel lacks bonding";
  EXPECT_TRUE(find_interface("bond").bond_hashes_ports);
  bridge.run_command(
      "ip link add trunk up master bridge0 type bond miimon 10 mode 802.3ad lacp_rate fast && "
      "for name in first-port second-port; do ip link set $name down nomaster; ip link set $name master trunk; done");
  EXPECT_THAT(open_port(make_config("bond", XdpMode::native, true)).error(), HasSubstr("--offload first rxvlan off"));
  bridge.run_command("ethtool --offload first rxvlan off && ethtool --offload second rxvlan off");
  EXPECT_THAT(open_port(make_config("bond", XdpMode::generic, true)).error(), HasSubstr("name its VLAN device"));
  expect_round_trip(*open_or_throw(make_config("bond", XdpMode::native, true)), *host, 100, 100);
  bridge.run_command("ip link add link bond name voice up type vlan id 100");
  expect_round_trip(*open_or_throw(make_config("voice")), *host, 0, 100);
}

TEST_F(XdpInterfaceTest, RefusesABondThatRewritesMacAddresses) {
  if (!add_bond("balance-alb")) GTEST_SKIP() << "the kernel lacks bonding";
  EXPECT_THAT(open_port(make_config("bond")).error(), HasSubstr("expected active-backup, balance-xor or 802.3ad"));
}

// virtio_net adds queues when a program is attached. In Linux 6.1, like i40e and ice, it has no native XDP at an MTU of
// 9000. e1000e, like iavf, has none at all.
TEST(EmulatedNicTest, WorksOnMultiqueueVirtioAndOnADriverWithoutXdp) {
  if (std::getenv("POMONA_HAS_EMULATED_NICS") == nullptr) GTEST_SKIP() << "needs tools/run-on-debian-kernel";
  EXPECT_THAT(open_port(make_config("intel", XdpMode::native)).error(),
              HasSubstr("(driver \"e1000e\", MTU 1500) refuses"));
  PortConfig host_config = make_config("intel");
  host_config.queue_count = 1;
  const auto host = open_or_throw(host_config);
  auto relay = open_or_throw(make_config("virtio", XdpMode::native));
  expect_round_trip(*relay, *host);
  EXPECT_EQ(relay->check_interface_change(), false);

  relay.reset();
  ASSERT_EQ(std::system("ip link set virtio mtu 9000 && ip link set intel mtu 9000"), 0);
  relay = open_or_throw(make_config("virtio"));
  expect_round_trip(*relay, *host);
  expect_jumbo_frame_delivery(*relay, *host, "intel");
}

}  // namespace
}  // namespace pomona::port
