#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>

#include "port/datagram_socket.hpp"
#include "port/steering.hpp"
#include "tests/support/bridge_namespace.hpp"
#include "tests/support/frames.hpp"

namespace pomona::port {
namespace {

using namespace pomona::test;
using testing::ElementsAre;
using testing::HasSubstr;

class XdpPortTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!bridge.is_available()) GTEST_SKIP() << "AF_XDP and network namespaces need root";
    bridge.add_interface("relay", 4);
    bridge.add_interface("host");
    relay = bridge.open_port("relay", kVirtualAddress, 3);
    host = bridge.open_port("host", kHostAddress);
    to_relay = {relay->get_mac_address(), host->get_mac_address()};
  }

  BridgeNamespace bridge;
  std::unique_ptr<Port> relay;
  std::unique_ptr<Port> host;
  packet::EthernetHeader to_relay;
};

// The total exceeds the number of chunks, so it also fails if chunks are not reused.
TEST_F(XdpPortTest, SteersFromEveryDeviceQueueToTheOwningQueue) {
  for (int round = 0; round < 100; ++round) {
    to_relay.vlan_id = round % 2 * 100;
    std::vector<Frame> frames;
    std::array<std::vector<Frame>, 3> expected_frames;
    for (std::uint16_t port = 20000; port < 21000; ++port) {
      frames.push_back(build_host_frame(to_relay, port, round));
      expected_frames[get_steering_bucket(port) % 3].push_back(frames.back());
    }
    std::array<std::future<std::vector<Frame>>, 3> results;
    for (std::size_t index = 0; index < 3; ++index) {
      results[index] = std::async(std::launch::async, [&, index] {
        return receive_frames(relay->get_queue(index), expected_frames[index].size());
      });
    }
    send_frames(host->get_queue(0), frames);
    for (std::size_t index = 0; index < 3; ++index) {
      std::vector<Frame> received_frames = results[index].get();
      std::ranges::sort(received_frames);
      ASSERT_TRUE(received_frames == expected_frames[index]) << "round " << round << ", queue " << index;
    }
  }
  EXPECT_EQ(relay->get_counters().receive_drop_count, 0U);
}

TEST_F(XdpPortTest, DeliversFragmentsAndTaggedArpToQueueZero) {
  Frame fragment = build_host_frame(to_relay, 2);
  fragment.resize(packet::kEthernetHeaderSize + 1500);
  packet::write_ipv4_header(&fragment[packet::kEthernetHeaderSize],
                            {.source = kHostAddress, .destination = kVirtualAddress, .more_fragments = true}, 1480);
  to_relay.vlan_id = 100;
  for (const Frame& frame : {fragment, build_announcement(to_relay, 1)}) {
    send_frames(host->get_queue(0), {frame});
    EXPECT_THAT(receive_frames(relay->get_queue(0), 1), ElementsAre(frame));
  }
}

TEST_F(XdpPortTest, LeavesArpAndOtherAddressesToTheKernel) {
  bridge.run_command("ip address add 198.18.1.2/15 dev relay");
  const Endpoint kernel_endpoint{kVirtualAddress + 1, 5000};
  DatagramSocket kernel_socket(1 << 20);
  kernel_socket.bind_to(kernel_endpoint);

  const Frame request = build_arp_frame(
      to_relay,
      {{.sender_mac = to_relay.source, .sender_address = kHostAddress, .target_address = kernel_endpoint.address}});
  send_frames(host->get_queue(0),
              {request, packet::build_udp_frame({to_relay, {kHostAddress, 1}, kernel_endpoint}, to_bytes("odd"))});
  EXPECT_THAT(receive_frames(relay->get_queue(0), 1), ElementsAre(request));
  const Frame reply = receive_frames(host->get_queue(0), 1).at(0);
  EXPECT_EQ(packet::parse_arp(packet::parse_ethernet(reply)->payload).value().message.sender_address,
            kernel_endpoint.address);

  Waiter().wait_until_readable(kernel_socket.get_descriptor(), 10s);
  DatagramReceiver receiver;
  const auto datagrams = receiver.receive_datagrams(kernel_socket);
  ASSERT_EQ(datagrams.size(), 1U);
  EXPECT_EQ(to_string_view(datagrams[0].bytes), "odd");
}

TEST_F(XdpPortTest, DoesNotSendLaterWhatWasTransmittedWhileTheInterfaceWasDown) {
  const packet::EthernetHeader to_host{to_relay.source, to_relay.destination};
  bridge.run_command("ip link set relay down");
  send_frames(relay->get_queue(2), std::vector(3000, build_relay_frame(to_host, 1)));
  bridge.run_command("ip link set relay up");
  std::vector<Frame> frames;
  for (int attempt = 0; attempt < 200 && frames.empty(); ++attempt) {
    send_frames(relay->get_queue(2), {build_relay_frame(to_host, 2)});
    frames = receive_frames(host->get_queue(0), 1, 50ms);
  }
  EXPECT_EQ(frames.at(0), build_relay_frame(to_host, 2));
}

TEST_F(XdpPortTest, DoesNotSendLaterWhatWaitedBehindAStalledLink) {
  const packet::EthernetHeader to_host{to_relay.source, to_relay.destination};
  // The queued frames count against the socket's send buffer, so the others stay in its ring.
  bridge.run_command("tc qdisc add dev host-port root tbf rate 1kbit burst 2000 limit 100mb");
  send_frames(relay->get_queue(2), std::vector(2000, build_relay_frame(to_host, 1)));
  bridge.run_command("tc qdisc delete dev host-port root");
  receive_frames(host->get_queue(0), 2000, 100ms);
  send_frames(relay->get_queue(2), {build_relay_frame(to_host, 2)});
  EXPECT_EQ(receive_frames(host->get_queue(0), 1).at(0), build_relay_frame(to_host, 2));
}

// In copy mode, the kernel also transmits when it polls a socket that has received a frame.
TEST_F(XdpPortTest, DoesNotSendLaterWhatWaitedWhileTheQueueWasIdle) {
  const packet::EthernetHeader to_host{to_relay.source, to_relay.destination};
  Queue& queue = relay->get_queue(0);
  for (const bool is_sleeping : {true, false}) {
    bridge.run_command("tc qdisc add dev host-port root tbf rate 1kbit burst 2000 limit 100mb");
    send_frames(queue, std::vector(1000, build_relay_frame(to_host, 1)));
    for (const TimePoint deadline = Clock::now() + 100ms; Clock::now() < deadline;) {
      is_sleeping ? queue.wait_for_frames(deadline - Clock::now()) : static_cast<void>(queue.receive_frames());
    }
    bridge.run_command("tc qdisc delete dev host-port root");
    receive_frames(host->get_queue(0), 1000, 100ms);
    for (std::uint16_t index = 0; index < 64; ++index) {
      send_frames(host->get_queue(0), {build_host_frame(to_relay, index * 2 * kSteeringBucketCount)});
      ASSERT_EQ(receive_frames(queue, 1).size(), 1U);
    }
    EXPECT_EQ(receive_frames(host->get_queue(0), 1, 100ms).size(), 0U) << "is_sleeping " << is_sleeping;
  }
}

TEST_F(XdpPortTest, ReopensAtOnce) {
  relay.reset();
  relay = bridge.open_port("relay", kVirtualAddress);
  send_frames(host->get_queue(0), {build_host_frame(to_relay, 2)});
  EXPECT_THAT(receive_frames(relay->get_queue(0), 1), ElementsAre(build_host_frame(to_relay, 2)));
}

TEST_F(XdpPortTest, NamesTheInterfaceInErrors) {
  EXPECT_THAT(open_port({.type = PortType::xdp, .needs_vlan_tags = true, .interface_name = "host"}).error(),
              HasSubstr("ethtool --offload host rxvlan off"));
  EXPECT_THAT(open_port({.type = PortType::xdp, .interface_name = "absent"}).error(), HasSubstr("\"absent\""));
  EXPECT_THAT(open_port({.type = PortType::xdp, .queue_count = 2, .interface_name = "host"}).error(),
              HasSubstr("expected at least 2 queues on interface \"host\", got 1"));
}

}  // namespace
}  // namespace pomona::port
