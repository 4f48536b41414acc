#include <gmock/gmock.h>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Ssrc kCallerSsrc{9};
constexpr Ssrc kCalleeSsrc{10};

Frame encode_words(const std::vector<std::uint32_t>& words) {
  Frame bytes(4 * words.size());
  for (std::size_t index = 0; index < words.size(); ++index) packet::store_big_endian(&bytes[4 * index], words[index]);
  return bytes;
}

// The caller's leg belongs to worker 0. The parameter is the callee's slot.
class DirectCallTest : public testing::TestWithParam<std::uint32_t>, protected RelayHarness {
 protected:
  DirectCallTest() {
    connect_legs(caller, callee, PinToken{77});
    submit_legs();
    activate_relay();
  }

  void submit_legs() {
    dataplane.submit_command(caller);
    submit_command(callee);
  }

  void send_audio(int count) {
    for (; count > 0; --count, advance_time(20ms)) receive_frame(make_next_frame());
  }

  Frame make_next_frame() { return make_remote_frame(caller, make_rtp(next_index++)); }

  std::vector<std::uint16_t> list_sequence_numbers() const {
    std::vector<std::uint16_t> numbers;
    for (const SentDatagram& datagram : sent.to_remote) {
      EXPECT_EQ(datagram.header.destination, callee.remote);
      EXPECT_EQ(datagram.get_rtp_header().ssrc, callee.ssrc);
      numbers.push_back(datagram.get_rtp_header().sequence_number);
    }
    return numbers;
  }

  SetLeg caller = make_leg(4);
  SetLeg callee = make_leg(GetParam());
  std::uint16_t next_index = 1;
};

// Needs the legs on different workers.
using DirectQueueTest = DirectCallTest;

INSTANTIATE_TEST_SUITE_P(CalleeSlot, DirectCallTest, testing::Values(6, 7), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(CalleeSlot, DirectQueueTest, testing::Values(7), testing::PrintToStringParamName());

TEST_P(DirectCallTest, SendsEachLegsRtpFromThePeersEndpointWithThePeersSsrc) {
  receive_frame(make_remote_frame(caller, make_rtp(7, kCallerSsrc)));
  receive_frame(make_remote_frame(callee, make_rtp(30, kCalleeSsrc)));
  advance_time(20ms);
  sent = {};
  receive_frame(make_remote_frame(caller, make_rtp(8, kCallerSsrc)));
  receive_frame(make_remote_frame(callee, make_rtp(31, kCalleeSsrc)));
  const auto make_output = [&](const SetLeg& leg, std::uint16_t index) {
    return packet::build_udp_frame(
        {{kBorder.mac, config.get_virtual_mac()}, get_local_endpoint(leg.slot), leg.remote, 5, 46},
        make_rtp(index, leg.ssrc));
  };
  ASSERT_THAT(sent.to_remote, SizeIs(2));
  EXPECT_EQ(sent.to_remote[0].frame, make_output(callee, 8));
  EXPECT_EQ(sent.to_remote[1].frame, make_output(caller, 31));
  EXPECT_THAT(sent.to_engine, IsEmpty());
  submit_command(QueryLegStatistics{1, caller.slot});
  const LegStatistics statistics = get_events<LegStatisticsReply>().at(0).statistics;
  EXPECT_EQ(statistics.received_packet_count, 2U);
  EXPECT_EQ(statistics.sent_packet_count, 2U);
}

TEST_P(DirectCallTest, AcceptsOnlyTheSignaledSourceAndNoTunnelFrameFromTheNetwork) {
  SetLeg stranger = caller;
  stranger.remote.port += 2;
  receive_frame(make_remote_frame(stranger, make_rtp(1)));
  receive_frame(make_engine_frame(callee, make_rtp(1)));
  EXPECT_THAT(sent.to_remote, IsEmpty());
  EXPECT_EQ(get_drop_count(DropReason::wrong_source), 2U);
}

// The sender's three end packets leave together, so no later one reaches the new route.
TEST_P(DirectCallTest, MoveOffAnEngineKeepsTheEndPacketsThatAreOnTheirWay) {
  callee.payload_types.add_payload_type(101, {8000, true});
  SetLeg pinned = callee;
  pinned.peer.reset();
  pinned.pin_token = PinToken{78};
  submit_command(pinned);
  const auto make_event = [&](std::uint16_t index, bool is_end) {
    Frame payload(packet::kTelephoneEventSize);
    packet::write_telephone_event(payload.data(), {5, is_end, 10, static_cast<std::uint16_t>(is_end ? 320 : 160)});
    return test::make_rtp({!is_end, 101, index, 160, Ssrc{9}}, payload);
  };
  receive_frame(make_engine_frame(pinned, test::make_rtp({false, 0, 0, 0, Ssrc{9}}, Frame(160))));
  advance_time(20ms);
  receive_frame(make_engine_frame(pinned, make_event(1, false)));
  advance_time(20ms);
  submit_legs();
  receive_frame(make_engine_frame(pinned, make_event(2, true), kBorder));
  ASSERT_THAT(sent.to_remote, SizeIs(2));
  for (const std::uint16_t index : {2, 3, 4}) receive_frame(make_engine_frame(pinned, make_event(index, true)));
  receive_frame(make_engine_frame(pinned, test::make_rtp({false, 0, 5, 480, Ssrc{9}}, Frame(160))));
  advance_time(20ms);
  ASSERT_THAT(sent.to_remote, SizeIs(5));
  EXPECT_EQ(sent.to_remote[4].get_rtp_header().timestamp, sent.to_remote[1].get_rtp_header().timestamp);
}

TEST_P(DirectCallTest, RenumbersAudioAndDigits) {
  caller.remote_payload_types.add_payload_type(101, {8000, true});
  callee.payload_types.add_payload_type(96, {8000, true});
  caller.peer->payload_types.add_payload_type(101, 96);
  caller.peer->payload_types.add_payload_type(96, 101);
  submit_legs();
  receive_frame(make_remote_frame(caller, test::make_rtp({false, 96, 1, 160, kCallerSsrc}, Frame(kAudioSize))));
  advance_time(20ms);
  receive_frame(make_remote_frame(caller, test::make_rtp({true, 101, 2, 320, kCallerSsrc}, Frame{7, 10, 0, 160})));
  ASSERT_THAT(sent.to_remote, SizeIs(2));
  EXPECT_EQ(sent.to_remote[0].get_rtp_header().payload_type, 101);
  EXPECT_EQ(sent.to_remote[1].payload, test::make_rtp({true, 96, 2, 320, callee.ssrc}, Frame{7, 10, 0, 160}));
}

TEST_P(DirectCallTest, RenumbersSteadyAudio) {
  caller.peer->payload_types.add_payload_type(0, 96);
  submit_legs();
  send_audio(4);
  EXPECT_THAT(list_sequence_numbers(), ElementsAre(1, 2, 3, 4));
  for (const SentDatagram& datagram : sent.to_remote) EXPECT_EQ(datagram.get_rtp_header().payload_type, 96);
}

TEST_P(DirectCallTest, SteadyStreamStopsWhenOnlyThePeerLegChanges) {
  send_audio(3);
  callee.sends_rtp_to_remote = false;
  submit_command(callee);
  send_audio(1);
  callee.sends_rtp_to_remote = true;
  callee.pin_token = PinToken{78};
  submit_command(callee);
  send_audio(1);
  submit_command(ClearLeg{callee.slot});
  send_audio(1);
  EXPECT_THAT(list_sequence_numbers(), ElementsAre(1, 2, 3));
  for (const DropReason reason : {DropReason::remote_not_receiving, DropReason::stale_pin, DropReason::unknown_leg})
    EXPECT_EQ(get_drop_count(reason), 1U);
}

TEST_P(DirectCallTest, TranslatesRtcpForBothStreams) {
  // The callee restarts its source, which gives the stream to the caller a sequence offset of 2 - 500.
  receive_frame(make_remote_frame(callee, make_rtp(1, Ssrc{11})));
  advance_time(20ms);
  receive_frame(make_remote_frame(callee, make_rtp(500, kCalleeSsrc)));
  send_audio(3);
  sent = {};
  const auto get_rtcp_endpoint = [](const SetLeg& leg) {
    Endpoint endpoint = get_local_endpoint(leg.slot);
    ++endpoint.port;
    return endpoint;
  };
  receive_frame(make_udp_frame(kBorder, caller.remote_rtcp.port, get_rtcp_endpoint(caller),
                               encode_words({0x81c8000c, to_underlying(kCallerSsrc), 1, 2, 480, 9, 9,
                                             to_underlying(caller.ssrc), 0, 2, 5, 0, 0})));
  ASSERT_THAT(sent.to_remote, SizeIs(1));
  EXPECT_EQ(sent.to_remote[0].header.source, get_rtcp_endpoint(callee));
  EXPECT_EQ(sent.to_remote[0].header.destination, callee.remote_rtcp);
  EXPECT_EQ(sent.to_remote[0].payload, encode_words({0x81c8000c, to_underlying(callee.ssrc), 1, 2, 480, 3,
                                                     3 * kAudioSize, to_underlying(kCalleeSsrc), 0, 500, 5, 0, 0}));
}

TEST_P(DirectCallTest, MovesToAnEngineAndBackAsOneStream) {
  send_audio(3);
  for (SetLeg* leg : {&caller, &callee}) {
    leg->peer.reset();
    leg->pin_token = PinToken{78};
  }
  submit_legs();
  for (std::uint16_t index = 700; index < 702; ++index, advance_time(20ms)) {
    receive_frame(make_next_frame());
    receive_frame(make_engine_frame(callee, make_rtp(index, Ssrc{50})));
  }
  EXPECT_THAT(sent.to_engine, SizeIs(2));
  const Frame late_frame = make_engine_frame(callee, make_rtp(702, Ssrc{50}));
  connect_legs(caller, callee, PinToken{79});
  submit_legs();
  receive_frame(late_frame);
  send_audio(2);
  EXPECT_THAT(list_sequence_numbers(), ElementsAre(1, 2, 3, 4, 5, 6, 7));
  EXPECT_EQ(get_drop_count(DropReason::stale_pin), 1U);
}

TEST_P(DirectCallTest, IgnoresTheFailureOfAnEngine) {
  send_audio(1);
  submit_command(ExpectRepin{EngineIndex{0}});
  receive_frame(make_next_frame());
  submit_command(SetEngine{EngineIndex{0}});
  receive_frame(make_next_frame());
  advance_time(20ms);
  EXPECT_THAT(list_sequence_numbers(), ElementsAre(1, 2, 3));
}

TEST_P(DirectCallTest, SendsNothingWithoutTheLease) {
  send_audio(1);
  dataplane.set_lease(kEpoch, TimePoint::min());
  send_audio(2);
  EXPECT_THAT(list_sequence_numbers(), ElementsAre(1));
  dataplane.set_lease(kEpoch, TimePoint::max());
  send_audio(1);
  EXPECT_THAT(list_sequence_numbers(), ElementsAre(1, 2, 3, 4));
}

TEST_P(DirectQueueTest, AsksAnSbcToConfirmTheFenceAtGrowingIntervals) {
  const auto list_requests = [&] {
    std::vector<SentArp> requests = sent.claims;
    std::erase_if(requests, [](const SentArp& arp) {
      return arp.packet.message.target_address == arp.packet.message.sender_address;
    });
    return requests;
  };
  const Frame reply = make_arp_frame(
      {{packet::ArpOperation::reply, kBorder.mac, kBorder.address, config.get_virtual_mac(), kFirstVirtualAddress}});
  submit_command(CheckFence{});
  receive_frame(reply);
  EXPECT_THAT(list_requests(), IsEmpty());
  EXPECT_THAT(get_events<FenceConfirmed>(), IsEmpty());
  for (int round = 0; round < 500; ++round, advance_time(2ms)) submit_command(CheckFence{});
  EXPECT_THAT(list_requests(), SizeIs(testing::AllOf(testing::Ge(10), testing::Le(16))));
  for (const SentArp& request : list_requests()) {
    EXPECT_EQ(request.destination, kBorder.mac);
    EXPECT_EQ(request.packet.epoch.value().epoch, kEpoch);
  }
  receive_frame(reply);
  EXPECT_EQ(get_events<FenceConfirmed>().at(0).epoch, kEpoch);
  activate_relay(Epoch{to_underlying(kEpoch) + 2});
  receive_frame(reply);
  EXPECT_THAT(get_events<FenceConfirmed>(), SizeIs(1));
}

TEST_P(DirectQueueTest, WakesThePeersWorker) {
  port.take_wake_request(1);
  port.inject_frame(make_next_frame());
  dataplane.poll_worker(0);
  EXPECT_TRUE(port.take_wake_request(1));
}

TEST_P(DirectQueueTest, DeliversNothingToTheNextCallOnThePeersSlot) {
  send_audio(1);
  sent = {};
  port.inject_frame(make_next_frame());
  dataplane.poll_worker(0);
  SetLeg next_caller = make_leg(8);
  connect_legs(next_caller, callee, PinToken{78});
  dataplane.submit_command(ClearLeg{callee.slot});
  submit_command(callee);
  EXPECT_THAT(sent.to_remote, IsEmpty());
  EXPECT_EQ(get_drop_count(DropReason::stale_pin), 1U);
}

TEST_P(DirectQueueTest, AppliesThePeersSetLegBeforeItsFirstFrame) {
  connect_legs(caller, callee, PinToken{78});
  port.run_before_next_receive([&] {
    dataplane.submit_command(caller);
    dataplane.submit_command(callee);
    port.inject_frame(make_next_frame());
    dataplane.poll_worker(0);
  });
  dataplane.poll_worker(1);
  run_until_idle();
  EXPECT_THAT(sent.to_remote, SizeIs(1));
}

TEST_P(DirectQueueTest, DropsWhatAStalledWorkerFindsAndBoundsItsQueue) {
  send_audio(1);
  for (std::size_t count = 0; count < WorkerChannel::kDirectBatchCapacity + 5; ++count) {
    port.inject_frame(make_next_frame());
    dataplane.poll_worker(0);
  }
  EXPECT_EQ(get_drop_count(DropReason::hold_overflow), 5U);
  now += 301ms;
  run_until_idle();
  EXPECT_THAT(list_sequence_numbers(), ElementsAre(1));
  EXPECT_EQ(get_drop_count(DropReason::queued_during_stall), WorkerChannel::kDirectBatchCapacity);
}

TEST(DirectQueueSizeTest, HoldsAWorkersShareOfTheHoldCapacity) {
  DataplaneConfig config = make_config();
  SetLeg caller = make_leg(4);
  SetLeg callee = make_leg(7);
  const Frame frame = make_remote_frame(caller, make_rtp(1));
  config.hold_capacity_bytes = 2 * 100 * (frame.size() + packet::kTunnelHeaderSize);
  RelayHarness relay(config);
  connect_legs(caller, callee, PinToken{77});
  for (const SetLeg& leg : {caller, callee}) relay.submit_command(leg);
  relay.activate_relay();
  for (std::uint64_t round = 1; round <= 2; ++round, relay.run_until_idle()) {
    for (int poll = 0; poll < 3; ++poll) {
      for (int count = 0; count < 60; ++count) relay.inject_frame(frame);
      relay.dataplane.poll_worker(0);
    }
    EXPECT_EQ(relay.get_drop_count(DropReason::hold_overflow), round * 80);
    relay.submit_command(ClearLeg{callee.slot});
  }
}

TEST_P(DirectQueueTest, PassesAQueuedFrameToTheSuccessorInASwitchover) {
  send_audio(1);
  port.inject_frame(make_next_frame());
  dataplane.poll_worker(0);
  submit_command(SetRole{false, kEpoch, kPeer.mac});
  receive_frame(make_next_frame());
  ASSERT_THAT(sent.to_peer, SizeIs(2));

  RelayHarness successor;
  for (const SetLeg& leg : {caller, callee}) successor.submit_command(leg);
  const Epoch epoch{to_underlying(kEpoch) + 1};
  successor.advance_time(20ms);
  successor.dataplane.set_lease(epoch, TimePoint::max());
  successor.submit_command(SetRole{.is_active = true, .epoch = epoch, .follows_switchover = true});
  // Both harnesses have the same address, so the tunnel frame gets another one.
  const auto tunnel_frame = packet::parse_udp_frame(sent.to_peer[0]).value();
  successor.receive_frame(
      make_udp_frame(kPeer, kFirstTunnelPort, tunnel_frame.header.destination, tunnel_frame.payload));
  successor.advance_time(20ms);
  successor.receive_from_peer(sent.to_peer[1]);
  sent = successor.sent;
  EXPECT_THAT(list_sequence_numbers(), ElementsAre(2, 3));
}

TEST_P(DirectQueueTest, DropsAQueuedFrameOfAnEarlierEpoch) {
  send_audio(1);
  port.inject_frame(make_next_frame());
  dataplane.poll_worker(0);
  activate_relay(Epoch{to_underlying(kEpoch) + 2});
  advance_time(20ms);
  EXPECT_THAT(list_sequence_numbers(), ElementsAre(1));
  EXPECT_EQ(get_drop_count(DropReason::late_or_duplicate), 1U);
}

}  // namespace
}  // namespace pomona::dataplane
