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

TEST(SocketTransport, DoesNotShareItsPortsWithAnotherEngine) {
  const Ipv4Address address = allocate_loopback_endpoint().address;
  const engine::SocketTransport transport(address);
  EXPECT_THROW(engine::SocketTransport{address}, std::system_error);
}

}  // namespace
}  // namespace pomona::test
