// Announcements without a virtual MAC, neighbor resolution and the link check.
#include <gtest/gtest.h>

#include <set>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

using packet::ArpOperation;

constexpr Host kProxy = make_host(30);

class ArpTest : public testing::Test, protected RelayHarness {
 protected:
  ArpTest() : RelayHarness(make_config_without_virtual_mac()) {}

  static DataplaneConfig make_config_without_virtual_mac() {
    DataplaneConfig result = make_config();
    result.uses_virtual_mac = false;
    result.control_sources = {{kProxy.address, 32}};
    return result;
  }

  std::size_t count_claims(const MacAddress& destination, Duration duration) {
    sent = {};
    advance_time(duration);
    return std::ranges::count(sent.claims, destination, &SentArp::destination);
  }

  void receive_request(Ipv4Address target) {
    receive_frame(make_arp_frame({{ArpOperation::request, kBorder.mac, kBorder.address, {}, target}}));
  }

  const std::size_t round_size = 2 * config.endpoint_space.address_count;
};

TEST_F(ArpTest, AnswersForVirtualAddressesOnlyWhileActive) {
  sent = {};
  receive_request(kRelay.address);
  receive_request(kFirstVirtualAddress + 3);
  EXPECT_EQ(sent.own_arp.size(), 1U);
  EXPECT_TRUE(sent.claims.empty());

  activate_relay();
  sent = {};
  receive_request(kFirstVirtualAddress + 3);
  receive_request(kFirstVirtualAddress + 16);
  ASSERT_EQ(sent.claims.size(), 1U);
  const packet::ArpMessage reply{ArpOperation::reply, kRelay.mac, kFirstVirtualAddress + 3, kBorder.mac,
                                 kBorder.address};
  EXPECT_EQ(sent.claims[0].packet, packet::sign_arp(reply, kGroup, kEpoch, {"secret", packet::kArpKeyPurpose}));
}

// kube-vip issue 80.
TEST_F(ArpTest, AnnouncesEveryAddressInBothFormsAndRepeatsTheBurst) {
  activate_relay();
  for (std::uint32_t index = 0; index < config.endpoint_space.address_count; ++index) {
    const Ipv4Address address = kFirstVirtualAddress + index;
    EXPECT_EQ(sent.claims.at(2 * index).packet.message,
              (packet::ArpMessage{ArpOperation::request, kRelay.mac, address, {}, address}));
    EXPECT_EQ(sent.claims.at(2 * index + 1).packet.message,
              (packet::ArpMessage{ArpOperation::reply, kRelay.mac, address, kRelay.mac, address}));
  }
  EXPECT_GE(count_claims(packet::kBroadcastMac, 100ms), 4 * round_size);
}

TEST_F(ArpTest, AnnouncesOnEachQueueBeforeItsFirstMedia) {
  const SetLeg leg = make_leg(1);
  submit_command(leg);
  receive_frame(make_remote_frame(leg, make_rtp(1)));
  dataplane.set_lease(kEpoch, TimePoint::max());
  dataplane.submit_command(SetRole{true, kEpoch});
  dataplane.poll_worker(1);
  const auto frames = port.take_transmitted_frames();
  EXPECT_EQ(packet::parse_ethernet(frames.at(0))->ether_type, packet::EtherType::arp);
  EXPECT_EQ(packet::parse_tunnel(packet::parse_udp_frame(frames.back())->payload)->header.pin_token, leg.pin_token);
}

// MetalLB issue 2910.
TEST_F(ArpTest, KeepsAnnouncingWhileIdle) {
  activate_relay();
  advance_time(20s);
  sent = {};
  advance_time(round_size * 1s);
  std::set<std::pair<Ipv4Address, ArpOperation>> announcements;
  for (const SentArp& claim : sent.claims) {
    announcements.emplace(claim.packet.message.sender_address, claim.packet.message.operation);
  }
  EXPECT_EQ(sent.claims.size(), round_size);
  EXPECT_EQ(announcements.size(), round_size);
}

TEST_F(ArpTest, AnnouncesTheFirstAddressToEnginesAndProxiesByUnicast) {
  receive_frame(make_arp_reply(kProxy));
  activate_relay();
  for (const Host& host : {kEngine, kProxy}) EXPECT_GE(count_claims(host.mac, 100ms), 2U);
}

TEST_F(ArpTest, AnnouncesAtOnceWhenTheLinkReturns) {
  activate_relay();
  advance_time(20s);
  const auto reachable_hosts = std::exchange(hosts, {});
  advance_time(1s);
  while (count_claims(packet::kBroadcastMac, 5ms) == 0) {
  }
  advance_time(300ms);
  hosts = reachable_hosts;
  EXPECT_EQ(count_claims(packet::kBroadcastMac, 100ms), 1U);
}

// keepalived issue 166.
TEST_F(ArpTest, AnswersARivalAtOnceButAtALimitedRate) {
  activate_relay();
  advance_time(20s);
  while (count_claims(packet::kBroadcastMac, 5ms) == 0) {
  }
  advance_time(500ms);
  sent = {};
  for (int index = 0; index < 100; ++index) {
    receive_frame(make_arp_frame({{ArpOperation::request, kPeer.mac, kFirstVirtualAddress + 5, {}, kBorder.address}}));
  }
  advance_time(1ms);
  ASSERT_EQ(sent.claims.size(), 1U);
  EXPECT_EQ(sent.claims[0].packet.message.sender_address, kFirstVirtualAddress + 5);
}

TEST_F(ArpTest, AnnouncesByUnicastUntilANeighborSendsDirectly) {
  const SetLeg leg = make_leg(30001);
  submit_command(leg);
  activate_relay();
  advance_time(5ms);
  receive_from_peer(make_remote_frame(leg, make_rtp(1)));
  EXPECT_EQ(count_claims(kBorder.mac, 100ms), 20U);
  receive_frame(make_remote_frame(leg, make_rtp(2)));
  EXPECT_EQ(count_claims(kBorder.mac, 100ms), 0U);
}

TEST_F(ArpTest, KeepsNeighborsResolvedOnAStandby) {
  const SetLeg leg = make_leg(1);
  submit_command(leg);
  const Host replacement{make_host(99).mac, kBorder.address};
  hosts = {replacement};
  advance_time(11s);
  EXPECT_TRUE(sent.claims.empty());
  hosts = {};
  activate_relay();
  receive_frame(make_engine_frame(leg, make_rtp(1)));
  EXPECT_EQ(sent.to_remote.at(0).header.ethernet.destination, replacement.mac);
}

TEST_F(ArpTest, HoldsPacketsWhileResolving) {
  hosts = {};
  const SetLeg leg = make_leg(1);
  submit_command(leg);
  activate_relay();
  for (std::uint16_t index = 0; index < 3; ++index) {
    receive_frame(make_engine_frame(leg, make_rtp(index)));
    advance_time(20ms);
  }
  EXPECT_TRUE(sent.to_remote.empty());
  hosts = {kBorder};
  advance_time(20ms);
  EXPECT_EQ(sent.to_remote.size(), 3U);
}

TEST_F(ArpTest, ReportsTheDelayOfASlowReply) {
  hosts = {kPeer, kEngine};
  submit_command(make_leg(1));
  // Requests leave after 0, 10, 30, 70, 150 and 310 ms.
  advance_time(500ms);
  receive_frame(make_arp_reply(kBorder));
  advance_time(10ms);
  const NextHopDelay report = get_events<NextHopDelay>().at(0);
  EXPECT_EQ(report.address, kBorder.address);
  EXPECT_NEAR(report.round_trip_time / 1.0ms, 160, 30);
}

TEST_F(ArpTest, RequestsOfANeighborDoNotPostponeItsRefresh) {
  submit_command(make_leg(1));
  sent = {};
  for (int count = 0; count < 4; ++count) {
    receive_frame(
        make_arp_frame({{packet::ArpOperation::request, kBorder.mac, kBorder.address, {}, kBorder.address + 1}}));
    advance_time(3s);
  }
  const auto get_target = [](const SentArp& arp) { return arp.packet.message.target_address; };
  EXPECT_GE(std::ranges::count(sent.own_arp, kBorder.address, get_target), 1);
}

TEST_F(ArpTest, FirstHeldPacketEndsTheRequestBackoff) {
  hosts = {kPeer, kEngine};
  const SetLeg leg = make_leg(1);
  submit_command(leg);
  activate_relay();
  advance_time(900ms);
  hosts.push_back(kBorder);
  receive_frame(make_engine_frame(leg, make_rtp(1)));
  advance_time(2ms);
  EXPECT_EQ(sent.to_remote.size(), 1U);
}

// The link check asks too, but only until any host answers.
TEST_F(ArpTest, RequestsOfTheLinkCheckDoNotProlongTheRequestBackoff) {
  for (std::uint8_t index = 0; index < 10; ++index) {
    const Host host = make_host(40 + index);
    hosts = {};
    submit_command(SetEngine{EngineIndex{index}, host.address});
    advance_time(1s + index * 25ms);
    hosts = {kPeer};
    advance_time(30ms);
    sent = {};
    advance_time(230ms);
    const auto get_target = [](const SentArp& arp) { return arp.packet.message.target_address; };
    EXPECT_GE(std::ranges::count(sent.own_arp, host.address, get_target), 1) << "index " << int{index};
  }
}

TEST_F(ArpTest, ReportsTheLinkUpWhileAnyHostAnswers) {
  for (const Host& host : {kPeer, kEngine}) {
    hosts = {};
    advance_time(150ms);
    EXPECT_FALSE(dataplane.is_media_link_up());
    hosts = {host};
    advance_time(100ms);
    for (int step = 0; step < 100; ++step, advance_time(10ms)) ASSERT_TRUE(dataplane.is_media_link_up());
  }
}

TEST_F(ArpTest, ReportsALinkThatOnlyReceivesAsDown) {
  hosts = {};
  for (int step = 0; step < 20; ++step, advance_time(10ms)) receive_request(kRelay.address);
  EXPECT_FALSE(dataplane.is_media_link_up());
}

TEST_F(ArpTest, ReportsTheLinkDownWhileTheTransmitQueueOfAnyWorkerIsBlocked) {
  for (const std::size_t worker_index : {0, 1}) {
    blocked_worker_index = worker_index;
    // The time for which the workers do not run is not counted.
    now += 300ms;
    advance_time(50ms);
    EXPECT_TRUE(dataplane.is_media_link_up());
    advance_time(100ms);
    EXPECT_FALSE(dataplane.is_media_link_up());
    blocked_worker_index.reset();
    advance_time(30ms);
    EXPECT_TRUE(dataplane.is_media_link_up());
  }
}

TEST_F(ArpTest, ReportsTheLinkUpWhileASaturatedTransmitQueuePassesSomeFrames) {
  for (const std::size_t worker_index : {0, 1}) {
    for (int step = 0; step < 100; ++step, advance_time(10ms)) {
      blocked_worker_index = step % 10 < 7 ? std::optional(worker_index) : std::nullopt;
      ASSERT_TRUE(dataplane.is_media_link_up());
    }
  }
}

TEST_F(ArpTest, DoesNotCountItsOwnStallAgainstTheLink) {
  hosts = {};
  now += 3s;
  EXPECT_EQ(dataplane.get_progress_time(), now - 3s);
  advance_time(20ms);
  EXPECT_TRUE(dataplane.is_media_link_up());
  EXPECT_EQ(dataplane.get_progress_time(), now);
}

}  // namespace
}  // namespace pomona::dataplane
