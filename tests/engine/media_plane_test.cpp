#include "engine/media_plane.hpp"

#include <gmock/gmock.h>

#include "common/virtual_endpoint_space.hpp"
#include "engine/frame_transport.hpp"
#include "packet/arp.hpp"
#include "tests/engine/echo_application.hpp"
#include "tests/engine/relay_messages.hpp"
#include "tests/support/memory_port.hpp"

namespace pomona::test {
namespace {

using engine::HoldBuffer;
using testing::IsEmpty;
using testing::SizeIs;

constexpr GroupId kGroup{3};
constexpr Ipv4Address kEngineAddress{0xc6120005};
constexpr Ipv4Address kVirtualAddress{0xc6120101};
constexpr MacAddress kEngineMac{2, 0, 0, 0, 0, 5};
constexpr MacAddress kFirstRelayMac{2, 0, 0, 0, 1, 1};
constexpr MacAddress kSecondRelayMac{2, 0, 0, 0, 1, 2};
constexpr LegSlot kSlot{70};

class MediaPlaneTest : public testing::Test {
 protected:
  MediaPlaneTest() {
    submit_command(engine::AttachGroup{Incarnation{9}});
    submit_session(1);
    run_tick();
    send_probe(1, 1);
  }

  void submit_command(auto body, GroupId group = kGroup) {
    std::vector<engine::MediaCommand> commands;
    commands.push_back({group, std::move(body)});
    plane.submit_commands(std::move(commands));
  }

  void submit_session(std::uint64_t pin_token) {
    submit_command(engine::SetSession{std::make_unique<engine::SessionDescription>(
        engine::SessionDescription{{kGroup, PinToken{pin_token}, {kSlot}}, make_call()})});
  }

  // This and the following functions return the frames that the engine transmits.
  std::vector<Buffer> run_tick() {
    plane.receive_packets(transport, now);
    plane.handle_tick(now);
    transport.transmit_datagrams();
    return port.take_transmitted_frames();
  }

  std::vector<Buffer> send_datagram(Bytes payload, MacAddress mac = kFirstRelayMac,
                                    Ipv4Address source = kVirtualAddress) {
    port.inject_frame(packet::build_udp_frame(
        {{kEngineMac, mac}, {source, kFirstTunnelPort}, {kEngineAddress, kFirstTunnelPort}}, payload));
    return run_tick();
  }

  static Buffer make_media(std::uint64_t pin_token, std::uint32_t epoch = 1, std::uint8_t content = 0) {
    return make_tunnel_packet({.group = kGroup, .epoch = Epoch{epoch}, .pin_token = PinToken{pin_token}},
                              Buffer{content});
  }

  packet::ProbeReply send_probe(std::uint32_t epoch, std::uint64_t sequence_number, MacAddress mac = kFirstRelayMac,
                                bool is_active = true) {
    const std::vector<Buffer> frames = send_datagram(
        make_probe({kGroup, Epoch{epoch}, {.sequence_number = sequence_number}, is_active}, kVirtualAddress), mac);
    const packet::UdpFrame reply = packet::parse_udp_frame(frames.at(0)).value();
    EXPECT_EQ(reply.header.ethernet.destination, mac);
    return packet::parse_probe_reply(reply.payload, kEngineAddress, {kEngineSecret, packet::kProbeKeyPurpose}).value();
  }

  MacAddress find_return_mac(std::uint32_t epoch) {
    return packet::parse_ethernet(send_datagram(make_media(1, epoch)).at(0))->header.destination;
  }

  TimePoint now{1h};
  port::MemoryPort port{kEngineMac};
  engine::FrameTransport transport{port, 0, kEngineAddress};
  EchoApplication application;
  engine::MediaPlane plane{kEngineAddress, kEngineSecret, application};
};

TEST_F(MediaPlaneTest, AnswersArpForItsAddressOnly) {
  for (const Ipv4Address target : {kEngineAddress + 1, kEngineAddress}) {
    const packet::EthernetHeader ethernet{packet::kBroadcastMac, kFirstRelayMac};
    Buffer frame(packet::get_arp_frame_size(ethernet));
    packet::write_arp_frame(frame.data(), ethernet,
                            {{packet::ArpOperation::request, kFirstRelayMac, kVirtualAddress, {}, target}});
    port.inject_frame(frame);
  }
  const std::vector<Buffer> frames = run_tick();
  ASSERT_THAT(frames, SizeIs(1));
  EXPECT_EQ(
      packet::parse_arp(packet::parse_ethernet(frames[0])->payload)->message,
      (packet::ArpMessage{packet::ArpOperation::reply, kEngineMac, kEngineAddress, kFirstRelayMac, kVirtualAddress}));
}

TEST_F(MediaPlaneTest, ConfirmsAnUpdateOnceItIsApplied) {
  submit_command(engine::SetSession{std::make_unique<engine::SessionDescription>(engine::SessionDescription{
                                        .address = {kGroup, PinToken{1}, {kSlot}}, .call = make_call(), .version = 2}),
                                    /*needs_confirmation=*/true});
  EXPECT_THAT(plane.take_results(), IsEmpty());
  run_tick();
  EXPECT_THAT(plane.take_results(), testing::ElementsAre(testing::Field(&engine::SessionResult::version, 2U)));
}

TEST_F(MediaPlaneTest, SendsToTheTunnelPortOfTheSlot) {
  const std::vector<Buffer> frames = send_datagram(make_media(1));
  const packet::UdpFrame udp = packet::parse_udp_frame(frames.at(0)).value();
  EXPECT_EQ(udp.header.destination, (Endpoint{kVirtualAddress, get_tunnel_port(kSlot)}));
  EXPECT_EQ(packet::parse_tunnel(udp.payload)->header,
            (packet::TunnelHeader{packet::TunnelType::rtp, 0, kGroup, Epoch{1}, kSlot, PinToken{1}}));
}

TEST_F(MediaPlaneTest, SuspendsMediaWithoutAnActiveAndReportsTheOutage) {
  now += engine::MediaPlane::kReturnPathTimeout - 1ms;
  EXPECT_THAT(send_datagram(make_media(1)), SizeIs(1));
  now += 1ms;
  send_probe(1, 2, kSecondRelayMac, /*is_active=*/false);
  EXPECT_THAT(send_datagram(make_media(1)), IsEmpty());
  now += 100s;
  EXPECT_EQ(send_probe(2, 3, kSecondRelayMac).media_outage_s, 100);
  EXPECT_THAT(send_datagram(make_media(1, 2)), IsEmpty());
  now += engine::MediaPlane::kResumeDelay;
  // The worker that reads replies may be stalled, so one probe does not resume the media.
  EXPECT_THAT(send_datagram(make_media(1, 2)), IsEmpty());
  EXPECT_EQ(send_probe(2, 4, kSecondRelayMac).media_outage_s, 0);
  EXPECT_EQ(find_return_mac(2), kSecondRelayMac);
}

TEST_F(MediaPlaneTest, FollowsATakeoverAndFencesThePreviousActive) {
  send_probe(2, 1, kSecondRelayMac);
  EXPECT_EQ(send_probe(1, 99).epoch, Epoch{2});
  EXPECT_THAT(send_datagram(make_media(1, 1)), IsEmpty());
  EXPECT_EQ(plane.get_drop_counters().stale_epoch, 1U);
  EXPECT_EQ(find_return_mac(2), kSecondRelayMac);
}

TEST_F(MediaPlaneTest, ReplayedAndStandbyProbesDoNotRedirectMedia) {
  send_probe(1, 1, kSecondRelayMac);
  send_probe(1, 5, kSecondRelayMac, false);
  EXPECT_EQ(find_return_mac(1), kFirstRelayMac);
}

TEST_F(MediaPlaneTest, UnauthenticatedPacketsDoNotRaiseTheEpoch) {
  EXPECT_THAT(send_datagram(make_probe({kGroup, Epoch{5}, {}, true}, kVirtualAddress, "another secret")), IsEmpty());
  send_datagram(make_media(1, 5));
  EXPECT_EQ(send_probe(1, 2).epoch, Epoch{1});
}

TEST_F(MediaPlaneTest, DropsMediaWithAWrongSourceGroupOrLeg) {
  const packet::TunnelHeader wrong_group{.group = GroupId{4}, .epoch = Epoch{1}, .pin_token = PinToken{1}};
  const packet::TunnelHeader wrong_leg{.leg_index = 1, .group = kGroup, .epoch = Epoch{1}, .pin_token = PinToken{1}};
  EXPECT_THAT(send_datagram(make_media(1), kFirstRelayMac, kVirtualAddress + 1), IsEmpty());
  EXPECT_THAT(send_datagram(make_tunnel_packet(wrong_group, {})), IsEmpty());
  EXPECT_THAT(send_datagram(make_tunnel_packet(wrong_leg, {})), IsEmpty());
}

TEST_F(MediaPlaneTest, CountsCanariesAndMediaOnlyWhileHealthy) {
  for (const bool is_stalled : {false, true}) {
    application.is_stalled = is_stalled;
    EXPECT_THAT(send_datagram(make_media(0)), IsEmpty());
    send_datagram(make_media(1));
    EXPECT_EQ(send_probe(1, 2).consumed_packet_count, 2U);
  }
}

TEST_F(MediaPlaneTest, DeliversEarlyPacketsInOrderUpToTheLimit) {
  for (std::uint8_t content = 0; content < 100; ++content)
    EXPECT_THAT(send_datagram(make_media(2, 1, content)), IsEmpty());
  submit_session(2);
  const std::vector<Buffer> frames = run_tick();
  ASSERT_THAT(frames, SizeIs(HoldBuffer::kMaxPacketCountPerToken));
  for (std::size_t index = 0; index < frames.size(); ++index) EXPECT_EQ(frames[index].back(), index);
}

TEST_F(MediaPlaneTest, ReportsPacketsWithoutASessionExceptCanaries) {
  for (const int pin_token : {0, 1, 2}) send_datagram(make_media(pin_token));
  EXPECT_EQ(application.unmatched_pin_tokens, std::vector{PinToken{2}});
}

TEST_F(MediaPlaneTest, DropsEarlyPacketsThatExpireOrBecomeStale) {
  send_datagram(make_media(2, 2));
  now += HoldBuffer::kHoldTime;
  send_datagram(make_media(3, 1));
  submit_command(engine::RaiseEpoch{Epoch{2}});
  submit_session(2);
  submit_session(3);
  EXPECT_THAT(run_tick(), IsEmpty());
}

TEST_F(MediaPlaneTest, DeletedTokenDoesNotReachTheSessionThatReusesItsIndex) {
  submit_command(engine::DeleteSession{PinToken{1}});
  submit_session(2);
  run_tick();
  ASSERT_TRUE(application.sessions.contains(0));
  EXPECT_THAT(send_datagram(make_media(1)), IsEmpty());
  EXPECT_EQ(plane.get_drop_counters().unknown_session, 1U);
}

TEST_F(MediaPlaneTest, AnswersProbesBetweenPartsOfALargeBatch) {
  for (std::uint64_t pin_token = 2; pin_token <= 5000; ++pin_token) submit_session(pin_token);
  run_tick();
  EXPECT_EQ(send_probe(1, 2).engine_incarnation, Incarnation{9});
  EXPECT_TRUE(plane.has_pending_commands());
  while (plane.has_pending_commands()) run_tick();
  EXPECT_THAT(application.sessions, SizeIs(5000));
}

TEST_F(MediaPlaneTest, DetachingStopsSessionsAndProbeReplies) {
  submit_command(engine::DetachGroup{});
  run_tick();
  EXPECT_THAT(application.sessions, IsEmpty());
  EXPECT_THAT(send_datagram(make_probe({kGroup, Epoch{1}}, kVirtualAddress)), IsEmpty());
}

TEST_F(MediaPlaneTest, RecordingResumesOnlyAfterThePacketsThatWereQueuedDuringThePause) {
  engine::SessionDescription description = application.sessions.at(0);
  description.call.mutable_service()->set_record(true);
  submit_command(engine::SetSession{std::make_unique<engine::SessionDescription>(description)});
  for (int count = 0; count < 20; ++count) EXPECT_THAT(send_datagram(make_media(1)), SizeIs(1));
  EXPECT_FALSE(application.sessions.at(0).call.service().record());
  plane.record_empty_transports();
  run_tick();
  EXPECT_TRUE(application.sessions.at(0).call.service().record());
}

TEST_F(MediaPlaneTest, EndlessBacklogDelaysTheStartOfARecordingByALimitedNumberOfTicks) {
  engine::SessionDescription description = application.sessions.at(0);
  description.call.mutable_service()->set_record(true);
  submit_command(engine::SetSession{std::make_unique<engine::SessionDescription>(description)});
  for (std::size_t count = 0; count <= engine::MediaPlane::kMaxBacklogTickCount; ++count) send_datagram(make_media(1));
  EXPECT_TRUE(application.sessions.at(0).call.service().record());
}

}  // namespace
}  // namespace pomona::test
