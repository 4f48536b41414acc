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

class XdpPortTest : public testing::TestWithParam<XdpMode> {
 protected:
  void SetUp() override {
    if (!bridge.is_available()) GTEST_SKIP() << "XDP and network namespaces need root";
    bridge.add_interface("relay", 4);
    bridge.add_interface("host");
    relay = bridge.open_port("relay", kVirtualAddress, 3, GetParam());
    host = bridge.open_port("host", kHostAddress);
    to_relay = {relay->get_mac_address(), host->get_mac_address()};
  }

  BridgeNamespace bridge;
  std::unique_ptr<Port> relay;
  std::unique_ptr<Port> host;
  packet::EthernetHeader to_relay;
};

INSTANTIATE_TEST_SUITE_P(Modes, XdpPortTest, testing::Values(XdpMode::native, XdpMode::generic),
                         [](const auto& mode) { return boost::describe::enum_to_string(mode.param, ""); });

TEST_P(XdpPortTest, SteersFromEveryDeviceQueueToTheOwningQueue) {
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

TEST_P(XdpPortTest, DeliversFragmentsAndTaggedArpToQueueZero) {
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

TEST_P(XdpPortTest, LeavesArpAndOtherAddressesToTheKernel) {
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

TEST_P(XdpPortTest, DoesNotSendLaterWhatWasTransmittedWhileTheInterfaceWasDown) {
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

TEST_P(XdpPortTest, DoesNotQueueInTheQdiscOfTheInterface) {
  bridge.run_command("tc qdisc add dev relay root tbf rate 8bit burst 2000 limit 100mb");
  send_frames(relay->get_queue(1), std::vector(200, build_relay_frame({to_relay.source, to_relay.destination}, 1)));
  EXPECT_EQ(receive_frames(host->get_queue(0), 200).size(), 200U);
}

TEST_P(XdpPortTest, ChecksTheLeaseTheEpochAndTheExpiryTimeInTheKernel) {
  const packet::EthernetHeader to_host{to_relay.source, to_relay.destination};
  Queue& queue = relay->get_queue(1);
  const auto is_transmitted = [&](const TransmitCondition& condition) {
    const Frame frame = build_relay_frame(to_host, 1);
    std::ranges::copy(frame, queue.allocate_frame(frame.size()));
    queue.transmit_frames_if(condition);
    send_frames(queue, {build_relay_frame(to_host, 2)});
    const std::vector<Frame> frames = receive_frames(host->get_queue(0), 1);
    if (frames == std::vector<Frame>{frame}) receive_frames(host->get_queue(0), 1);
    return frames.at(0) == frame;
  };
  EXPECT_FALSE(is_transmitted({Epoch{0}}));
  relay->set_lease(Epoch{5}, Clock::now() + 1h);
  EXPECT_TRUE(is_transmitted({Epoch{5}}));
  EXPECT_FALSE(is_transmitted({Epoch{4}}));
  EXPECT_FALSE(is_transmitted({Epoch{5}, Clock::now()}));
  relay->set_lease(Epoch{5}, Clock::now() + 5ms);
  std::this_thread::sleep_for(5ms);
  EXPECT_FALSE(is_transmitted({Epoch{5}}));
  relay->set_lease(Epoch{5}, TimePoint::min());
  EXPECT_FALSE(is_transmitted({Epoch{5}}));
  EXPECT_EQ(relay->get_counters().transmit_drop_count, 5U);
}

TEST_P(XdpPortTest, TransmitsABatchOfAnySizeInOrderAndOnlyUnderTheLease) {
  const packet::EthernetHeader to_host{to_relay.source, to_relay.destination};
  Queue& queue = relay->get_queue(2);
  relay->set_lease(Epoch{5}, TimePoint::max());
  std::vector<Frame> frames;
  while (frames.size() < 36) {
    frames.push_back(packet::build_udp_frame({to_host, {kVirtualAddress, 2}, {kHostAddress, 2}},
                                             Frame(1472 - frames.size() * 661 % 1450, frames.size())));
    for (const Epoch epoch : {Epoch{4}, Epoch{5}}) {
      for (const Frame& frame : frames) std::ranges::copy(frame, queue.allocate_frame(frame.size()));
      queue.transmit_frames_if({epoch});
    }
    ASSERT_EQ(receive_frames(host->get_queue(0), frames.size()), frames);
  }
}

TEST_P(XdpPortTest, CountsFramesForWhichTheRingHasNoSpace) {
  host.reset();
  host = open_port({.type = PortType::xdp,
                    .receive_buffer_size = 16384,
                    .local_addresses = {{kHostAddress}},
                    .interface_name = "host"})
             .value();
  // The second round needs the space that the first one has used.
  for (std::size_t frame_count = 0; const std::size_t expected_count : {100, 200}) {
    send_frames(relay->get_queue(0), std::vector(100, build_relay_frame({to_relay.source, to_relay.destination}, 1)));
    frame_count += receive_frames(host->get_queue(0), 51).size();
    EXPECT_EQ(frame_count, expected_count * 51 / 100);
    EXPECT_EQ(frame_count + host->get_counters().receive_drop_count, expected_count);
  }
}

TEST_P(XdpPortTest, DatesABatchByTheArrivalOfItsFirstFrame) {
  Queue& queue = relay->get_queue(1);
  for (const Duration delay : {50ms, 0ms}) {
    const TimePoint send_time = Clock::now();
    send_frames(host->get_queue(0), {build_host_frame(to_relay, 2)});
    Waiter().wait_until_readable(queue.get_descriptor(), 10s);
    std::this_thread::sleep_for(delay);
    ASSERT_EQ(queue.receive_frames().size(), 1U);
    const Duration age = queue.get_batch_age();
    EXPECT_GE(age, delay);
    EXPECT_LE(age, Clock::now() - send_time + 1ms);
  }
}

TEST_P(XdpPortTest, ReopensAtOnce) {
  relay.reset();
  relay = bridge.open_port("relay", kVirtualAddress);
  send_frames(host->get_queue(0), {build_host_frame(to_relay, 2)});
  EXPECT_THAT(receive_frames(relay->get_queue(0), 1), ElementsAre(build_host_frame(to_relay, 2)));
}

}  // namespace
}  // namespace pomona::port
