#include "engine/socket_transport.hpp"

#include <gmock/gmock.h>

#include "common/virtual_endpoint_space.hpp"
#include "tests/engine/relay_messages.hpp"
#include "tests/support/loopback.hpp"

namespace pomona::test {
namespace {

TEST(SocketTransport, DeliversProbesAndCanariesAheadOfMediaThatOverflowsItsBuffer) {
  const Ipv4Address address = allocate_loopback_endpoint().address;
  engine::SocketTransport transport(address);
  port::DatagramSocket relay(1 << 20);
  relay.connect_to({address, kFirstTunnelPort});
  EXPECT_FALSE(transport.take_overflow_flag());
  const Buffer media = make_tunnel_packet({.pin_token = PinToken{1}}, Buffer(1000));
  for (int count = 0; count < 3000; ++count) relay.send_datagram(media);
  const std::array urgent_packets{make_tunnel_packet({}, Buffer(12)), make_probe({}, address)};
  for (const Buffer& packet : urgent_packets) relay.send_datagram(packet);

  const std::span<const engine::Datagram> datagrams = transport.receive_datagrams();
  ASSERT_GT(datagrams.size(), urgent_packets.size());
  for (std::size_t index = 0; index < urgent_packets.size(); ++index) {
    EXPECT_THAT(datagrams[index].payload, testing::ElementsAreArray(urgent_packets[index]));
  }
  EXPECT_TRUE(transport.take_overflow_flag());
}

TEST(SocketTransport, EachShardGetsTheDatagramsOfItsPortsWholeAndInOrder) {
  const Ipv4Address address = allocate_loopback_endpoint().address;
  engine::SocketTransport sender(address + (1 << 22));
  std::array shards{engine::SocketTransport(address, {0, 2, false}), engine::SocketTransport(address, {1, 2, true})};
  std::array<std::vector<Buffer>, 2> expected;
  // Runs of one size, which the kernel segments and coalesces, and more datagrams than a batch has.
  for (std::size_t index = 0; index < 400; ++index) {
    const Buffer& payload = expected[index % 2].emplace_back(100 + index / 150, index);
    std::ranges::copy(payload,
                      sender.allocate_datagram({address}, get_tunnel_port(LegSlot(1 + index % 2)), payload.size()));
  }
  sender.transmit_datagrams();
  for (std::size_t index = 0; index < shards.size(); ++index) {
    std::vector<Buffer> received;
    for (const TimePoint deadline = Clock::now() + 10s;
         received.size() < expected[index].size() && Clock::now() < deadline;) {
      for (const engine::Datagram& datagram : shards[index].receive_datagrams())
        received.emplace_back(datagram.payload.begin(), datagram.payload.end());
    }
    EXPECT_EQ(received, expected[index]);
  }
}

TEST(SocketTransport, DoesNotShareItsPortsWithAnotherEngine) {
  const Ipv4Address address = allocate_loopback_endpoint().address;
  const engine::SocketTransport transport(address);
  EXPECT_THROW(engine::SocketTransport{address}, std::system_error);
}

}  // namespace
}  // namespace pomona::test
