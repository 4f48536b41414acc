#include <gmock/gmock.h>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

const Frame kRtcpLikeDatagram{0x80, 201, 0, 9, 1, 2, 3};

// The legs belong to different workers.
class OpaqueStreamTest : public testing::Test, protected RelayHarness {
 protected:
  OpaqueStreamTest() {
    set_route(PinToken{77}, /*is_opaque=*/true);
    activate_relay();
  }

  void set_route(PinToken token, bool is_opaque) {
    connect_legs(caller, callee, token);
    caller.is_opaque = callee.is_opaque = is_opaque;
    dataplane.submit_command(caller);
    submit_command(callee);
  }

  void send_to_rtcp_port(const Frame& payload) {
    Endpoint local = get_local_endpoint(caller.slot);
    ++local.port;
    receive_frame(make_udp_frame(kBorder, caller.remote_rtcp.port, local, payload));
  }

  std::vector<std::uint16_t> list_destination_ports() const {
    std::vector<std::uint16_t> ports;
    ports.reserve(sent.to_remote.size());
    for (const SentDatagram& datagram : sent.to_remote) ports.push_back(datagram.header.destination.port);
    return ports;
  }

  SetLeg caller = make_leg(4);
  SetLeg callee = make_leg(7);
};

TEST_F(OpaqueStreamTest, ForwardsEveryDatagramUnchangedAndInOrder) {
  const std::vector<Frame> payloads{
      {}, {1}, make_rtp(900), make_rtp(900), make_rtp(3), kRtcpLikeDatagram, Frame(kMaxUdpPayloadSize, 0x80)};
  for (const Frame& payload : payloads) {
    Frame frame = make_remote_frame(caller, payload);
    constexpr std::size_t kMinEthernetFrameSize = 60;
    frame.resize(std::max(frame.size(), kMinEthernetFrameSize), 0xee);
    receive_frame(frame);
  }
  ASSERT_THAT(sent.to_remote, SizeIs(payloads.size()));
  for (std::size_t index = 0; const SentDatagram& datagram : sent.to_remote) {
    EXPECT_EQ(datagram.payload, payloads[index++]);
    EXPECT_EQ(datagram.header.source, get_local_endpoint(callee.slot));
    EXPECT_EQ(datagram.header.destination, callee.remote);
  }
  EXPECT_THAT(get_events<MappingProposal>(), IsEmpty());
}

TEST_F(OpaqueStreamTest, DirectionStopsMediaButNotRtcp) {
  callee.sends_rtp_to_remote = false;
  submit_command(callee);
  receive_frame(make_remote_frame(caller, make_rtp(1)));
  send_to_rtcp_port({5});
  caller.rtcp_mux = true;
  submit_command(caller);
  receive_frame(make_remote_frame(caller, kRtcpLikeDatagram));
  EXPECT_THAT(list_destination_ports(), ElementsAre(callee.remote_rtcp.port, callee.remote_rtcp.port));
  EXPECT_EQ(sent.to_remote.at(0).header.source.port, get_local_endpoint(callee.slot).port + 1);
  EXPECT_EQ(sent.to_remote.at(1).payload, kRtcpLikeDatagram);
}

TEST_F(OpaqueStreamTest, DropsOtherSourcesAndSendsNothingToAnUnconfirmedOrDetachedLeg) {
  receive_frame(make_udp_frame(kBorder, 9, get_local_endpoint(caller.slot), Frame{1}));
  receive_frame(make_engine_frame(callee, Frame{1}));
  EXPECT_EQ(get_drop_count(DropReason::wrong_source), 2U);
  for (const bool is_detached : {false, true}) {
    callee.awaits_source = !is_detached;
    if (is_detached) callee.remote = {};
    submit_command(callee);
    receive_frame(make_remote_frame(caller, Frame{1}));
    send_to_rtcp_port({1});
  }
  EXPECT_THAT(sent.to_remote, IsEmpty());
}

TEST_F(OpaqueStreamTest, QueuedDatagramReachesNeitherTheNextCallNorALaterEpoch) {
  const auto queue_datagram = [&] {
    port.inject_frame(make_remote_frame(caller, Frame{1}));
    dataplane.poll_worker(0);
  };
  queue_datagram();
  set_route(PinToken{78}, /*is_opaque=*/true);
  EXPECT_EQ(get_drop_count(DropReason::stale_pin), 1U);
  queue_datagram();
  activate_relay(Epoch{to_underlying(kEpoch) + 2});
  EXPECT_EQ(get_drop_count(DropReason::late_or_duplicate), 1U);
  EXPECT_THAT(sent.to_remote, IsEmpty());
}

TEST_F(OpaqueStreamTest, SendsNothingWithoutTheLease) {
  dataplane.set_lease(kEpoch, now + 10ms);
  advance_time(20ms);
  receive_frame(make_remote_frame(caller, Frame{1}));
  advance_time(300ms);
  EXPECT_THAT(sent.to_remote, IsEmpty());
}

TEST_F(OpaqueStreamTest, AudioThatReturnsContinuesTheLegsStream) {
  const auto send_audio = [&](std::uint16_t first_index) {
    for (std::uint16_t index = first_index; index < first_index + 5; ++index, advance_time(20ms))
      receive_frame(make_remote_frame(caller, make_rtp(index)));
  };
  set_route(PinToken{78}, /*is_opaque=*/false);
  send_audio(500);
  const packet::RtpHeader last = sent.to_remote.back().get_rtp_header();
  set_route(PinToken{79}, /*is_opaque=*/true);
  send_audio(9000);
  advance_time(10s);
  set_route(PinToken{80}, /*is_opaque=*/false);
  sent = {};
  send_audio(1);
  ASSERT_THAT(sent.to_remote, SizeIs(5));
  const packet::RtpHeader first = sent.to_remote.front().get_rtp_header();
  EXPECT_EQ(first.ssrc, callee.ssrc);
  EXPECT_EQ(first.sequence_number, last.sequence_number + 1);
  EXPECT_NEAR(first.timestamp - last.timestamp, 8 * 10'120, 160);
}

}  // namespace
}  // namespace pomona::dataplane
