#include <gmock/gmock.h>

#include "port/datagram_socket.hpp"
#include "port/port_config.hpp"
#include "port/steering.hpp"
#include "tests/support/frames.hpp"
#include "tests/support/loopback.hpp"

namespace pomona::port {
namespace {

using namespace pomona::test;
using testing::ElementsAre;
using testing::HasSubstr;

Result<PortConfig> read_config(std::string_view text) { return config::read_text(text, "port.toml", read_port_config); }

TEST(PortConfig, ReadsBothTypes) {
  const PortConfig segment = read_config("segment = '127.0.0.1:7300'\nmac_address = '02-00-00-00-00-1A'").value();
  EXPECT_EQ(segment.segment.port, 7300);
  EXPECT_EQ(segment.mac_address, make_mac_address(0x1a));
  EXPECT_EQ(segment.transport, SegmentTransport::udp);
  EXPECT_EQ(read_config("type = 'xdp'\ninterface = 'media0'").value().interface_name, "media0");
}

TEST(PortConfig, NamesMistakes) {
  EXPECT_THAT(read_config("type = 'xdp'").error(), HasSubstr("interface"));
  EXPECT_THAT(read_config("max_datagram_size = 1000").error(), HasSubstr("max_datagram_size"));
  EXPECT_THAT(read_config("transport = 'tcp'").error(), HasSubstr("shared_memory"));
  EXPECT_THAT(open_port({.queue_count = 65}).error(), HasSubstr("queue_count of 1 to 64, got 65"));
  for (const char* text : {"", "02:00:00:00:00", "02:00:00:00:00:1g", "01:00:00:00:00:01", "00:00:00:00:00:00"}) {
    EXPECT_FALSE(parse_mac_address(text)) << text;
  }
}

TEST(Steering, SelectsByPortPairForUnfragmentedUdpOnly) {
  EXPECT_EQ(select_queue(build_host_frame({}, 4), 3), 2U);
  EXPECT_EQ(select_queue(build_host_frame({.vlan_id = 9}, 128 + 5), 3), 2U);
  EXPECT_EQ(select_queue(build_announcement({}, 1), 3), 0U);
  Frame fragment = build_host_frame({}, 4);
  packet::write_ipv4_header(&fragment[packet::kEthernetHeaderSize], {.more_fragments = true}, 16);
  EXPECT_EQ(select_queue(fragment, 3), 0U);
}

// A plain socket stands in for the segment.
class SegmentPortTest : public testing::Test {
 protected:
  void SetUp() override {
    segment.bind_to(allocate_loopback_endpoint());
    port = open_port({.name = "relay-0",
                      .segment = segment.get_local_endpoint(),
                      .mac_address = make_mac_address(1),
                      .max_datagram_size = kMinDatagramSize})
               .value();
    queue = &port->get_queue(0);
    const auto datagrams = receive_datagrams();
    ASSERT_FALSE(datagrams.empty());
    ASSERT_EQ(parse_datagram_header(datagrams[0].bytes).value().port_name, "relay-0");
    port_endpoint = datagrams[0].source;
  }

  std::span<const ReceivedDatagram> receive_datagrams() {
    Waiter().wait_until_readable(segment.get_descriptor(), 10s);
    return receiver.receive_datagrams(segment);
  }

  void send_frame(DatagramSocket& socket, const MacAddress& port_mac, const Frame& frame) const {
    DatagramWriter writer({{port_mac}}, kMinDatagramSize);
    std::ranges::copy(frame, writer.allocate_frame(frame.size()));
    socket.connect_to(port_endpoint);
    socket.send_datagram(writer.get_datagram());
  }

  DatagramSocket segment{1 << 20};
  DatagramReceiver receiver;
  std::unique_ptr<Port> port;
  Queue* queue = nullptr;
  Endpoint port_endpoint;
};

TEST_F(SegmentPortTest, ReceivesOnlyItsOwnDatagramsFromItsSegment) {
  DatagramSocket other_socket(1 << 20);
  send_frame(other_socket, make_mac_address(1), {1});
  send_frame(segment, make_mac_address(2), {2});
  send_frame(segment, make_mac_address(1), {3});
  EXPECT_THAT(receive_frames(*queue, 1), ElementsAre(Frame{3}));
  EXPECT_EQ(port->get_counters().receive_drop_count, 1U);
}

TEST_F(SegmentPortTest, NeverTransmitsAFullBatchThatIsDiscarded) {
  while (queue->allocate_frame(kMaxFrameSize) != nullptr) {
  }
  queue->discard_frames();
  send_frames(*queue, {{42}});
  std::vector<std::size_t> body_sizes;
  for (const TimePoint deadline = Clock::now() + 10s; body_sizes.empty() && Clock::now() < deadline;) {
    for (const auto& [source, bytes, arrival_time] : receive_datagrams()) {
      if (bytes.size() > kDatagramHeaderSize) body_sizes.push_back(bytes.size() - kDatagramHeaderSize);
    }
  }
  EXPECT_THAT(body_sizes, ElementsAre(kFramePrefixSize + 1));
}

TEST_F(SegmentPortTest, RemembersAWakeBeforeTheWait) {
  const TimePoint start_time = Clock::now();
  queue->wake();
  queue->wait_for_frames(60s);
  EXPECT_LT(Clock::now() - start_time, 30s);
}

}  // namespace
}  // namespace pomona::port
