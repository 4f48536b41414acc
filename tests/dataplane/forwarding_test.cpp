#include <gtest/gtest.h>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

class ForwardingTest : public testing::Test, protected RelayHarness {
 protected:
  ForwardingTest() {
    leg.first_slot = LegSlot{8};
    leg.leg_index = 1;
    submit_command(leg);
    activate_relay();
  }

  SetLeg leg = make_leg(30001);
};

TEST_F(ForwardingTest, TunnelsRemotePacketsUnchanged) {
  receive_frame(make_remote_frame(leg, make_rtp(7)));
  ASSERT_EQ(sent.to_engine.size(), 1U);
  EXPECT_EQ(sent.to_engine[0].header, (packet::UdpFrameHeader{{kEngine.mac, kRelay.mac},
                                                              {kFirstVirtualAddress, get_tunnel_port(leg.slot)},
                                                              {kEngine.address, get_tunnel_port(leg.first_slot)},
                                                              5,
                                                              46}));
  const auto tunnel = packet::parse_tunnel(sent.to_engine[0].payload).value();
  EXPECT_EQ(tunnel.header, (packet::TunnelHeader{packet::TunnelType::rtp, 1, kGroup, kEpoch, leg.slot, leg.pin_token}));
  EXPECT_TRUE(std::ranges::equal(tunnel.payload, make_rtp(7)));
}

TEST_F(ForwardingTest, ReportsPacketsForAFreeSlotOncePerSecond) {
  const SetLeg free_leg = make_leg(2);
  for (int second = 0; second < 2; ++second) {
    for (std::uint16_t index = 0; index < 5; ++index) receive_frame(make_remote_frame(free_leg, make_rtp(index)));
    advance_time(1s);
  }
  const std::vector<OrphanPacket> reports = get_events<OrphanPacket>();
  ASSERT_EQ(reports.size(), 2U);
  EXPECT_EQ(reports[0].slot, free_leg.slot);
  EXPECT_EQ(reports[0].source, free_leg.remote.address);
}

TEST_F(ForwardingTest, SendsEnginePacketsAsPlainRtpWithTheLegsSsrcAndAChecksum) {
  receive_frame(make_engine_frame(leg, make_rtp(7)));
  inject_frame(make_engine_frame(leg, make_rtp(8)));
  dataplane.poll_worker(1);
  const packet::UdpFrameHeader header{
      {kBorder.mac, config.get_virtual_mac()}, get_local_endpoint(leg.slot), leg.remote, 5, 46};
  EXPECT_EQ(port.take_transmitted_frames(), std::vector<Frame>{packet::build_udp_frame(header, make_rtp(8, leg.ssrc))});
}

TEST_F(ForwardingTest, DropsAndCountsBadFramesWithoutAnswering) {
  const Frame rtp = make_rtp(1);
  const Frame valid = make_remote_frame(leg, rtp);
  const auto corrupt_byte = [&](std::size_t offset) {
    Frame frame = valid;
    frame[offset] ^= 0x10;
    return frame;
  };
  const Endpoint local = get_local_endpoint(leg.slot);
  SetLeg stale_leg = leg;
  stale_leg.pin_token = PinToken{1};
  const std::vector<std::pair<Frame, DropReason>> cases = {
      {Frame(valid.begin(), valid.begin() + 10), DropReason::malformed_frame},
      {Frame(valid.begin(), valid.end() - 1), DropReason::malformed_frame},
      {corrupt_byte(5), DropReason::other_destination},
      {corrupt_byte(22), DropReason::bad_checksum},
      {corrupt_byte(100), DropReason::bad_checksum},
      {make_udp_frame(kBorder, leg.remote.port, {kPeer.address, local.port}, rtp), DropReason::other_destination},
      {make_udp_frame(kBorder, leg.remote.port, {local.address, 53}, rtp), DropReason::other_destination},
      {make_remote_frame(make_leg(2), rtp), DropReason::unknown_leg},
      {make_udp_frame(kBorder, leg.remote.port + 2, local, rtp), DropReason::wrong_source},
      {make_udp_frame(make_host(11), leg.remote.port, local, rtp), DropReason::wrong_source},
      {make_remote_frame(leg, Frame(20)), DropReason::malformed_media},
      {make_remote_frame(leg, Frame(1460, 0x80)), DropReason::oversized},
      {make_engine_frame(stale_leg, rtp), DropReason::stale_pin},
      {make_engine_frame(leg, rtp, kBorder), DropReason::wrong_source},
      {make_engine_frame(make_leg(1 << 30), rtp), DropReason::unknown_leg},
      {make_engine_frame(leg, Frame(5)), DropReason::malformed_media},
  };
  for (const auto& [frame, reason] : cases) {
    const std::uint64_t drop_count = get_drop_count(reason);
    inject_frame(frame);
    dataplane.poll_worker(0);
    dataplane.poll_worker(1);
    EXPECT_EQ(get_drop_count(reason), drop_count + 1) << to_string(reason);
    EXPECT_TRUE(port.take_transmitted_frames().empty());
  }
}

TEST_F(ForwardingTest, StopsUsingAnEndpointOnceItIsDetachedOrCleared) {
  SetLeg detached = leg;
  detached.remote = {};
  for (const Command& command : {Command{detached}, Command{ClearLeg{leg.slot}}, Command{ClearAll{}}}) {
    submit_command(leg);
    submit_command(command);
    receive_frame(make_remote_frame(leg, make_rtp(1)));
    receive_frame(make_engine_frame(leg, make_rtp(1)));
  }
  EXPECT_TRUE(sent.to_engine.empty());
  EXPECT_TRUE(sent.to_remote.empty());
}

TEST_F(ForwardingTest, DoesNotDeliverHeldPacketsToTheNextCallOnASlot) {
  commits_at_once = false;
  receive_frame(make_engine_frame(leg, make_rtp(1)));
  commits_at_once = true;
  submit_command(ClearLeg{leg.slot});
  leg.pin_token = PinToken{5};
  submit_command(leg);
  receive_frame(make_engine_frame(leg, make_rtp(2)));
  ASSERT_EQ(sent.to_remote.size(), 1U);
  EXPECT_EQ(sent.to_remote[0].payload.back(), 2);
}

TEST_F(ForwardingTest, CarriesRtcpOnItsOwnPortOrMultiplexedEvenOnHold) {
  const Frame report{0x80, 201, 0, 1, 0, 0, 0, 9};
  leg.sends_rtp_to_remote = false;
  for (const bool is_multiplexed : {false, true}) {
    leg.rtcp_mux = is_multiplexed;
    submit_command(leg);
    sent = {};
    const Endpoint remote = is_multiplexed ? leg.remote : leg.remote_rtcp;
    Endpoint local = get_local_endpoint(leg.slot);
    local.port += is_multiplexed ? 0 : 1;
    receive_frame(make_udp_frame(kBorder, remote.port, local, report));
    receive_frame(make_engine_frame(leg, make_rtp(1)));
    receive_frame(make_engine_frame(leg, report));
    EXPECT_EQ(packet::parse_tunnel(sent.to_engine.at(0).payload)->header.type, packet::TunnelType::rtcp);
    ASSERT_EQ(sent.to_remote.size(), 1U);
    EXPECT_EQ(sent.to_remote[0].header.source, local);
    EXPECT_EQ(sent.to_remote[0].header.destination, remote);
    EXPECT_EQ(packet::load_big_endian<Ssrc>(&sent.to_remote[0].payload[4]), leg.ssrc);
  }
}

TEST_F(ForwardingTest, KeepsWhatTheSbcReportsOfTheRtpToIt) {
  // The sequence number wraps, which the report need not count.
  for (std::uint16_t index = 0; index < 120; ++index, advance_time(20ms)) {
    const packet::RtpHeader header{.sequence_number = static_cast<std::uint16_t>(index - 50),
                                   .timestamp = index * 160U};
    receive_frame(make_engine_frame(leg, test::make_rtp(header, Frame(kAudioSize))));
  }
  const auto send_report = [&](Ssrc ssrc, std::uint32_t loss, std::uint32_t highest_sequence) {
    Frame report{0x81, 201, 0, 7};
    report.resize(32);
    packet::store_big_endian(&report[8], ssrc);
    packet::store_big_endian(&report[12], loss);
    packet::store_big_endian(&report[16], highest_sequence);
    packet::store_big_endian(&report[20], std::uint32_t{36});
    receive_frame(make_remote_frame(leg, report));
    submit_command(QueryLegStatistics{1, leg.slot});
    const LegStatistics statistics = get_events<LegStatisticsReply>().back().statistics;
    return std::tuple(statistics.reported_expected_count, statistics.reported_lost_count,
                      statistics.reported_jitter_ms);
  };
  EXPECT_EQ(send_report(Ssrc{7}, 10, 49), std::tuple(0, 0, 0));
  EXPECT_EQ(send_report(leg.ssrc, 0x1900'000a, 49), std::tuple(100, 10, 4.5));
  // No packet with this sequence number has been sent.
  EXPECT_EQ(send_report(leg.ssrc, 20, 70), std::tuple(100, 10, 4.5));
  EXPECT_EQ(send_report(leg.ssrc, 0xff'ffff, 0x1'0045), std::tuple(120, 0, 4.5));
  EXPECT_EQ(send_report(leg.ssrc, 5000, 69), std::tuple(120, 120, 4.5));
  // A new active has yet to send a packet.
  activate_relay(Epoch{to_underlying(kEpoch) + 1});
  EXPECT_EQ(send_report(leg.ssrc, 12, 69), std::tuple(120, 12, 4.5));
}

TEST_F(ForwardingTest, MeasuresLossAndJitter) {
  for (std::uint16_t index = 0; index < 200; ++index) {
    advance_time(index % 2 == 0 ? 15ms : 25ms);
    if (index != 10 && index != 11) receive_frame(make_remote_frame(leg, make_rtp(index)));
    receive_frame(make_engine_frame(leg, make_rtp(index)));
  }
  submit_command(QueryLegStatistics{1, leg.slot});
  const LegStatistics statistics = get_events<LegStatisticsReply>().at(0).statistics;
  EXPECT_EQ(statistics.received_packet_count, 198U);
  EXPECT_EQ(statistics.received_byte_count, 198U * 172);
  EXPECT_EQ(statistics.lost_packet_count, 2U);
  EXPECT_NEAR(statistics.jitter_ms, 5, 0.1);
  EXPECT_EQ(statistics.sent_packet_count, 200U);
}

TEST_F(ForwardingTest, ReportsALegOnlyAfterItsIdleTimeout) {
  advance_time(50s);
  receive_frame(make_remote_frame(leg, make_rtp(1)));
  advance_time(59s);
  EXPECT_TRUE(get_events<LegIdle>().empty());
  advance_time(1s + 2 * kIdleReportInterval);
  EXPECT_GE(get_events<LegIdle>().size(), 2U);
}

TEST_F(ForwardingTest, ReportsThatAnIdleLegWithAMappingHasHadMedia) {
  advance_time(60s + 2 * kIdleReportInterval);
  EXPECT_FALSE(get_events<LegIdle>().back().has_received);
  receive_frame(make_engine_frame(leg, make_rtp(1)));
  advance_time(2 * kIdleReportInterval);
  EXPECT_TRUE(get_events<LegIdle>().back().has_received);
}

// rtpengine issue 303.
TEST_F(ForwardingTest, RestartsIdleTimersAfterATakeoverOrAPause) {
  submit_command(SetRole{false, kEpoch});
  advance_time(70s);
  activate_relay(Epoch{0x10007});
  advance_time(5s);
  now += 70s;
  advance_time(5s);
  EXPECT_TRUE(get_events<LegIdle>().empty());
}

TEST_F(ForwardingTest, ReportsNoIdleLegWhileTheFirstWorkerIsStalled) {
  for (const TimePoint end_time = now + 70s; now < end_time; now += 5ms) dataplane.poll_worker(1);
  run_until_idle();
  EXPECT_TRUE(get_events<LegIdle>().empty());
}

TEST_F(ForwardingTest, HoldsEveryFirstPacketOfARepinThatExceedsTheQueues) {
  constexpr std::uint32_t kLegCount = 40'000;
  for (std::uint32_t slot = 0; slot < kLegCount; ++slot) dataplane.submit_command(make_leg(slot));
  submit_command(Barrier{4});
  ASSERT_EQ(get_events<BarrierReached>().size(), 1U);

  commits_at_once = false;
  for (std::uint32_t slot = 0; slot < kLegCount; ++slot) inject_frame(make_engine_frame(make_leg(slot), make_rtp(1)));
  for (std::size_t index = 0; port.has_pending_frames(); ++index) dataplane.poll_worker(index % 2);
  run_until_idle();
  EXPECT_TRUE(sent.to_remote.empty());
  for (const auto& proposal : get_events<MappingProposal>()) {
    dataplane.submit_command(SetMapping{proposal.slot, proposal.mapping});
  }
  run_until_idle();
  EXPECT_EQ(sent.to_remote.size(), kLegCount);
}

TEST_F(ForwardingTest, ForwardsTheFirstPacketOfALegThatIsSetDuringAPoll) {
  const SetLeg new_leg = make_leg(2);
  port.run_before_next_receive([&] {
    dataplane.submit_command(new_leg);
    inject_frame(make_remote_frame(new_leg, make_rtp(1)));
  });
  dataplane.poll_worker(0);
  run_until_idle();
  EXPECT_EQ(sent.to_engine.size(), 1U);
}

TEST_F(ForwardingTest, ForwardsAndProbesWhileCommandsAreQueued) {
  for (std::uint32_t slot = 0; slot < 30'000; ++slot) dataplane.submit_command(make_leg(slot));
  dataplane.submit_command(SendProbes{1});
  inject_frame(make_remote_frame(leg, make_rtp(1)));
  dataplane.poll_worker(0);
  dataplane.poll_worker(1);
  // The packet, the canary, the probe, and the ARP request for the first leg of worker 0.
  EXPECT_EQ(port.take_transmitted_frames().size(), 4U);
}

TEST_F(ForwardingTest, AnswersABarrierOnlyOnceEveryWorkerHasReachedIt) {
  dataplane.submit_command(Barrier{1});
  dataplane.submit_command(Barrier{2});
  dataplane.poll_worker(1);
  dataplane.poll_events(events);
  EXPECT_TRUE(events.empty());
  run_until_idle();
  ASSERT_EQ(events.size(), 2U);
  EXPECT_EQ(get_events<BarrierReached>()[1].sequence_number, 2U);
}

TEST(Forwarding, GatewayOutageRestartsOnlyTheIdleTimersOfTheLegsBehindIt) {
  constexpr Host kGateway = make_host(254);
  DataplaneConfig config = make_config();
  config.on_link_prefix = {kRelay.address, 16};
  config.gateway = kGateway.address;
  RelayHarness relay(config);
  relay.hosts.push_back(kGateway);
  SetLeg routed_leg = make_leg(1);
  SetLeg on_link_leg = make_leg(2);
  routed_leg.remote.address = Ipv4Address{0xc6130001};
  routed_leg.idle_timeout_s = on_link_leg.idle_timeout_s = 5;
  relay.submit_command(routed_leg);
  relay.submit_command(on_link_leg);
  relay.activate_relay();
  const auto is_idle = [&](const SetLeg& leg) {
    return std::ranges::count(relay.get_events<LegIdle>(), leg.slot, &LegIdle::slot) > 0;
  };
  relay.advance_time(1s);
  relay.hosts.pop_back();
  relay.advance_time(10s);
  EXPECT_TRUE(is_idle(on_link_leg));
  relay.hosts.push_back(kGateway);
  relay.advance_time(4900ms);
  EXPECT_FALSE(is_idle(routed_leg));
  relay.advance_time(kIdleReportInterval);
  EXPECT_TRUE(is_idle(routed_leg));
}

TEST(Forwarding, GatewayOutageCutsOffARelayOnlyIfAllLegsAreBehindIt) {
  constexpr Host kGateway = make_host(254);
  DataplaneConfig config = make_config();
  config.on_link_prefix = {kRelay.address, 16};
  config.gateway = kGateway.address;
  RelayHarness relay(config);
  relay.activate_relay();
  relay.advance_time(1s);
  EXPECT_FALSE(relay.dataplane.is_cut_off_by_gateway()) << "no legs";
  SetLeg routed_leg = make_leg(1);
  routed_leg.remote.address = Ipv4Address{0xc6130001};
  relay.submit_command(routed_leg);
  EXPECT_TRUE(relay.dataplane.is_cut_off_by_gateway());
  SetLeg second_leg = make_leg(2);
  relay.submit_command(second_leg);
  EXPECT_FALSE(relay.dataplane.is_cut_off_by_gateway()) << "an on-link leg";
  second_leg.remote = {};
  relay.submit_command(second_leg);
  EXPECT_TRUE(relay.dataplane.is_cut_off_by_gateway()) << "a leg without a remote endpoint";
  relay.hosts.push_back(kGateway);
  relay.advance_time(250ms);
  EXPECT_FALSE(relay.dataplane.is_cut_off_by_gateway());
  relay.hosts.pop_back();
  relay.advance_time(250ms);
  EXPECT_FALSE(relay.dataplane.is_cut_off_by_gateway()) << "a short outage";
  relay.advance_time(300ms);
  EXPECT_TRUE(relay.dataplane.is_cut_off_by_gateway());
}

TEST(Forwarding, UsesTheGatewayAndVlanForOffLinkEndpoints) {
  constexpr Host kGateway = make_host(254);
  DataplaneConfig config = make_config();
  config.on_link_prefix = {kRelay.address, 16};
  config.gateway = kGateway.address;
  config.vlan_id = 42;
  RelayHarness relay(config);
  relay.hosts.push_back(kGateway);
  relay.advance_time(10ms);
  SetLeg leg = make_leg(1);
  leg.remote.address = Ipv4Address{0xc6130001};
  relay.submit_command(leg);
  relay.activate_relay();
  relay.receive_frame(make_engine_frame(leg, make_rtp(1)));
  relay.port.inject_frame(make_remote_frame(leg, make_rtp(1)));
  relay.receive_frame(make_remote_frame(leg, make_rtp(2)));
  EXPECT_EQ(relay.sent.to_remote.at(0).header.ethernet.destination, kGateway.mac);
  EXPECT_EQ(relay.sent.to_engine.at(0).header.ethernet.destination, kEngine.mac);
  EXPECT_EQ(relay.get_drop_count(DropReason::other_destination), 1U);
}

}  // namespace
}  // namespace pomona::dataplane
