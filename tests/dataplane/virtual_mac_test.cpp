#include <gtest/gtest.h>

#include <set>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

class VirtualMacTest : public testing::Test, protected RelayHarness {
 protected:
  VirtualMacTest() : RelayHarness(make_config(), 4) { submit_command(leg); }

  void receive_media(std::uint16_t index) {
    for (Frame frame : {make_remote_frame(leg, make_rtp(index)), make_engine_frame(leg, make_rtp(index))}) {
      packet::store_mac_address(frame.data(), virtual_mac);
      receive_frame(frame);
    }
  }

  const SetLeg leg = make_leg(1);
  const MacAddress virtual_mac{0x02, 0x56, 198, 18, 1, 0};
};

TEST_F(VirtualMacTest, IsTheAddressOfTheVirtualIpsAndTheSourceTowardTheSbc) {
  activate_relay();
  receive_frame(
      make_arp_frame({{packet::ArpOperation::request, kBorder.mac, kBorder.address, {}, kFirstVirtualAddress + 3}}));
  EXPECT_EQ(sent.claims.back().destination, kBorder.mac);
  for (const SentArp& claim : sent.claims) {
    EXPECT_EQ(claim.source, virtual_mac);
    EXPECT_EQ(claim.packet.message.sender_mac, virtual_mac);
  }
  receive_media(1);
  EXPECT_EQ(sent.to_remote.at(0).header.ethernet.source, virtual_mac);
  EXPECT_EQ(sent.to_engine.at(0).header.ethernet.source, kRelay.mac);
}

TEST_F(VirtualMacTest, IsNotUsedWithoutTheLease) {
  activate_relay();
  dataplane.set_lease(kEpoch, now);
  sent = {};
  receive_media(1);
  submit_command(SendProbes{1});
  advance_time(11s);
  EXPECT_TRUE(sent.claims.empty() && sent.to_remote.empty());
  EXPECT_EQ(sent.probes.at(0).header.ethernet.source, kRelay.mac);
  EXPECT_FALSE(sent.own_arp.empty());
  EXPECT_EQ(std::ranges::count(sent.own_arp, virtual_mac, &SentArp::source), 0);
}

TEST_F(VirtualMacTest, MovesAfterTheEnginesHaveBeenProbedInASwitchover) {
  dataplane.set_lease(kEpoch, TimePoint::max());
  submit_command(SetRole{.is_active = true, .epoch = kEpoch, .follows_switchover = true});
  receive_media(1);
  EXPECT_FALSE(sent.probes.empty());
  EXPECT_EQ(std::ranges::count(sent.claims, virtual_mac, &SentArp::source), 0);
  advance_time(5ms);
  receive_media(2);
  EXPECT_EQ(sent.claims.back().source, virtual_mac);
  EXPECT_EQ(sent.to_remote.at(0).header.ethernet.source, kRelay.mac);
  EXPECT_EQ(sent.to_remote.at(1).header.ethernet.source, virtual_mac);
}

// The previous active may have forwarded the flooded frames, or later ones, so they would reach the SBC out of order.
TEST_F(VirtualMacTest, TakeoverDropsTheFramesThatWereFloodedToTheStandby) {
  submit_command(SetRole{.epoch = kEpoch});
  receive_media(1);
  Frame queued_frame = make_remote_frame(leg, make_rtp(2));
  packet::store_mac_address(queued_frame.data(), virtual_mac);
  inject_frame(queued_frame);

  const Epoch next_epoch{to_underlying(kEpoch) + 1};
  dataplane.set_lease(next_epoch, TimePoint::max());
  submit_command(SetRole{.is_active = true, .epoch = next_epoch});
  receive_media(9);
  ASSERT_EQ(sent.to_engine.size(), 1U);
  EXPECT_TRUE(std::ranges::equal(packet::parse_tunnel(sent.to_engine[0].payload)->payload, make_rtp(9)));
}

TEST_F(VirtualMacTest, IsReplacedByTheOwnMacWhileTheNetworkHasFrozenIt) {
  const auto count_announced_addresses = [&](const MacAddress& mac) {
    std::set<Ipv4Address> addresses;
    for (const SentArp& claim : std::exchange(sent.claims, {})) {
      if (claim.packet.message.sender_mac == mac) addresses.insert(claim.packet.message.sender_address);
    }
    return addresses.size();
  };
  is_virtual_mac_frozen = true;
  activate_relay();
  advance_time(25ms);
  EXPECT_EQ(count_announced_addresses(kRelay.mac), config.endpoint_space.address_count);
  receive_media(1);
  EXPECT_EQ(sent.to_remote.back().header.ethernet.source, kRelay.mac);
  advance_time(5s);
  EXPECT_EQ(count_announced_addresses(virtual_mac), 0U);

  is_virtual_mac_frozen = false;
  advance_time(260ms);
  EXPECT_EQ(count_announced_addresses(virtual_mac), config.endpoint_space.address_count);
  EXPECT_FALSE(dataplane.announces_own_mac());
}

TEST_F(VirtualMacTest, DeadLinkIsNotTakenForAFrozenMac) {
  hosts.clear();
  activate_relay();
  advance_time(2s);
  EXPECT_EQ(std::ranges::count(sent.claims, kRelay.mac, &SentArp::source), 0);
}

// The neighbors' caches hold the MAC of the previous active.
TEST_F(VirtualMacTest, SuccessorOfAnActiveThatUsedItsOwnMacUpdatesEveryAddress) {
  submit_command(SetRole{.epoch = kEpoch});
  const packet::ArpMessage announcement{
      packet::ArpOperation::request, kPeer.mac, kFirstVirtualAddress, {}, kFirstVirtualAddress};
  receive_frame(make_arp_frame(
      packet::sign_arp(announcement, config.group, kEpoch, {config.cluster_secret, packet::kArpKeyPurpose})));
  activate_relay(Epoch{to_underlying(kEpoch) + 1});
  advance_time(10ms);
  EXPECT_GE(std::ranges::count(sent.claims, virtual_mac, &SentArp::source), config.endpoint_space.address_count);
}

// The default limit of Dynamic ARP Inspection.
TEST_F(VirtualMacTest, RelaySendsAtMostFifteenArpFramesPerSecondThroughATakeover) {
  const Host other_peer = make_host(3);
  hosts.push_back(other_peer);
  dataplane.set_peer_media_addresses({kPeer.address, other_peer.address});
  for (std::uint8_t index = 1; index < 20; ++index) {
    hosts.push_back(make_host(100 + index));
    SetLeg other_leg = make_leg(100 + index);
    other_leg.remote.address = other_leg.remote_rtcp.address = hosts.back().address;
    submit_command(other_leg);
  }
  advance_time(1s);
  sent = {};
  advance_time(12s);
  std::erase_if(hosts, [](const Host& host) { return host.mac == kPeer.mac || host.mac == kEngine.mac; });
  activate_relay();
  advance_time(30s);

  std::vector<SentArp> frames = sent.claims;
  frames.insert(frames.end(), sent.own_arp.begin(), sent.own_arp.end());
  std::ranges::sort(frames, {}, &SentArp::time);
  ASSERT_GT(frames.size(), 15U);
  for (std::size_t index = 15; index < frames.size(); ++index)
    ASSERT_GE(frames[index].time - frames[index - 15].time, 1s);
}

TEST(SecondMac, LinkIsDownWhileThePortRefusesIt) {
  for (const Host& host : {kPeer, kEngine}) {
    RelayHarness relay;
    relay.hosts = {host};
    relay.accepts_second_mac = false;
    relay.advance_time(5s);
    EXPECT_EQ(relay.dataplane.get_second_mac_state(), SecondMacState::refused);
    EXPECT_FALSE(relay.dataplane.is_media_link_up());
    relay.accepts_second_mac = true;
    relay.advance_time(1s);
    EXPECT_EQ(relay.dataplane.get_second_mac_state(), SecondMacState::accepted);
    EXPECT_TRUE(relay.dataplane.is_media_link_up());
  }
}

}  // namespace
}  // namespace pomona::dataplane
