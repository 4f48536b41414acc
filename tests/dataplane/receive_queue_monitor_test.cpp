#include "dataplane/receive_queue_monitor.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

constexpr Host kSecondPeer = make_host(3);

class ReceiveQueueMonitorTest : public testing::Test, protected RelayHarness {
 protected:
  using LossFilter = std::function<bool(const Host&, std::uint8_t flow_index)>;

  ReceiveQueueMonitorTest() {
    hosts.push_back(kSecondPeer);
    dataplane.set_peer_media_addresses({kPeer.address, kSecondPeer.address});
  }

  // Answers the requests for `duration`. Returns whether the link was up throughout.
  bool run_peers(Duration duration, const LossFilter& is_lost) {
    bool is_up = true;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      sent = {};
      advance_time(5ms);
      for (const Frame& frame : sent.to_peer) answer_request(kPeer, frame, is_lost);
      for (const SentDatagram& datagram : sent.to_remote) answer_request(kSecondPeer, datagram.frame, is_lost);
      is_up &= dataplane.is_media_link_up();
    }
    return is_up;
  }

 private:
  void answer_request(const Host& peer, const Frame& frame, const LossFilter& is_lost) {
    const auto [header, payload] = packet::parse_udp_frame(frame).value();
    if (is_lost(peer, payload[1])) return;
    inject_frame(make_udp_frame(peer, kFirstFlowPort + payload[1], header.source, Frame{2, payload[1]}));
  }
};

TEST_F(ReceiveQueueMonitorTest, ReportsTheLinkDownWhileOneOfEightQueuesIsBlocked) {
  EXPECT_TRUE(run_peers(1s, [](const Host&, std::uint8_t) { return false; }));
  run_peers(450ms, [](const Host&, std::uint8_t flow_index) { return flow_index % 8 == 5; });
  EXPECT_FALSE(dataplane.is_media_link_up());
  run_peers(50ms, [](const Host&, std::uint8_t) { return false; });
  EXPECT_TRUE(dataplane.is_media_link_up());
}

TEST_F(ReceiveQueueMonitorTest, IgnoresRandomLossDeadPeersAndFlowsThatOnePeerLoses) {
  std::minstd_rand random(1);
  EXPECT_TRUE(run_peers(30s, [&](const Host&, std::uint8_t) { return random() % 2 == 0; }));
  EXPECT_TRUE(run_peers(2s, [](const Host&, std::uint8_t) { return true; }));
  EXPECT_TRUE(run_peers(
      2s, [](const Host& peer, std::uint8_t flow_index) { return peer.mac == kPeer.mac && flow_index % 2 == 0; }));
}

TEST_F(ReceiveQueueMonitorTest, AnswersOnlyAPeerAndFromThePortOfTheFlow) {
  advance_time(100ms);
  sent = {};
  for (const Host& host : {kPeer, kBorder}) {
    receive_frame(make_udp_frame(host, kQueueTestPort, {kRelay.address, kQueueTestPort}, Frame{1, 200}));
  }
  EXPECT_TRUE(sent.to_remote.empty());
  ASSERT_EQ(sent.to_peer.size(), 1U);
  const auto [header, payload] = packet::parse_udp_frame(sent.to_peer[0]).value();
  EXPECT_EQ(header.source.port, kFirstFlowPort + 200);
  EXPECT_EQ(header.destination.port, kQueueTestPort);
  EXPECT_TRUE(std::ranges::equal(payload, Frame{2, 200}));
}

// With one peer, a flow that this relay's NIC drops is identical to one that the peer's NIC drops.
TEST_F(ReceiveQueueMonitorTest, BlockedQueueIsDetectedOnlyOnceASecondPeerRuns) {
  const auto is_blocked = [](const Host&, std::uint8_t flow_index) { return flow_index % 8 == 5; };
  dataplane.set_peer_media_addresses({kPeer.address});
  EXPECT_TRUE(run_peers(2s, is_blocked));
  dataplane.set_peer_media_addresses({kPeer.address, kSecondPeer.address});
  run_peers(450ms, is_blocked);
  EXPECT_FALSE(dataplane.is_media_link_up());
}

}  // namespace
}  // namespace pomona::dataplane
