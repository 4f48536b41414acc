// Failures that other relays' users have reported, where the network or a neighbor plays a part.
#include <gtest/gtest.h>

#include "lab/segment/forwarder.hpp"
#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

using packet::ArpOperation;

class FieldReportTest : public testing::Test, protected RelayHarness {};

// rtpengine issue 1208. FewPortsTest covers the quarantine.
TEST_F(FieldReportTest, DeletedCallThatKeepsSendingDoesNotJoinTheNextCallOnItsPort) {
  const SetLeg deleted_leg = make_leg(1);
  SetLeg leg = make_leg(2);
  leg.slot = leg.first_slot = deleted_leg.slot;
  activate_relay();
  submit_command(deleted_leg);
  receive_frame(make_remote_frame(deleted_leg, make_rtp(0)));
  submit_command(ClearLeg{deleted_leg.slot});
  submit_command(leg);
  for (std::uint16_t index = 1; index <= 10; ++index, advance_time(20ms)) {
    receive_frame(make_remote_frame(deleted_leg, make_rtp(index)));
    receive_frame(make_engine_frame(leg, make_rtp(index)));
  }
  EXPECT_EQ(sent.to_engine.size(), 1U);
  EXPECT_EQ(get_drop_count(DropReason::wrong_source), 10U);
  EXPECT_EQ(sent.to_remote.size(), 10U);
  for (const SentDatagram& datagram : sent.to_remote) EXPECT_EQ(datagram.header.destination, leg.remote);
}

// kube-vip issue 80. With the virtual MAC, a neighbor needs no announcement at all.
TEST(FieldReport, SelectiveNeighborsHaveAudioWithinTheDeadline) {
  using Filter = bool (*)(const packet::ArpMessage&, Duration time_since_takeover);
  const std::array<Filter, 3> filters{
      [](const auto& message, auto) { return message.operation == ArpOperation::request; },
      [](const auto& message, auto) {
        return message.operation == ArpOperation::reply && message.target_mac == message.sender_mac &&
               message.target_address == message.sender_address;
      },
      [](const auto&, auto time_since_takeover) { return time_since_takeover > 400ms; }};
  for (const Filter accepts_message : filters) {
    DataplaneConfig config = make_config();
    config.uses_virtual_mac = false;
    RelayHarness relay(config);
    const SetLeg leg = make_leg(30001);
    relay.submit_command(leg);
    const TimePoint takeover_time = relay.now;
    relay.activate_relay();
    relay.advance_time(480ms);
    EXPECT_TRUE(std::ranges::any_of(relay.sent.claims, [&](const SentArp& claim) {
      return claim.packet.message.sender_address == get_local_endpoint(leg.slot).address &&
             (claim.destination == kBorder.mac || claim.destination == packet::kBroadcastMac) &&
             accepts_message(claim.packet.message, claim.time - takeover_time);
    }));
    relay.receive_frame(make_remote_frame(leg, make_rtp(0)));
    relay.receive_frame(make_engine_frame(leg, make_rtp(0)));
    EXPECT_EQ(relay.sent.to_engine.size(), 1U);
    EXPECT_EQ(relay.sent.to_remote.size(), 1U);
  }
}

class AgeingSwitchTest : public FieldReportTest, lab::FrameSink {
 protected:
  void deliver_frame(lab::PortIndex egress, std::uint32_t, Bytes frame) override {
    if (egress == relay_port) receive_frame({frame.begin(), frame.end()});
  }

  lab::Switch ageing_switch{{.mac_ageing_time = 2s, .floods_unknown_unicast = false}};
  lab::PortIndex relay_port = ageing_switch.attach_port(kRelay.mac).value();
  lab::PortIndex border_port = ageing_switch.attach_port(kBorder.mac).value();
  lab::RecordStore records;
  lab::Forwarder forwarder{ageing_switch, *this, 1, &records};
};

// MetalLB issue 2910. The SBC's ARP entry outlasts the test, so it sends no request.
TEST_F(AgeingSwitchTest, FirstPacketArrivesAfterAnIdlePeriod) {
  activate_relay();
  advance_time(10s);
  for (const SentArp& claim : sent.claims) {
    forwarder.advance_time(claim.time);
    forwarder.forward_frame(relay_port, make_arp_frame(claim.packet));
  }
  const SetLeg leg = make_leg(1);
  submit_command(leg);
  Frame frame = make_remote_frame(leg, make_rtp(0));
  packet::store_mac_address(frame.data(), config.get_virtual_mac());
  forwarder.advance_time(now);
  forwarder.forward_frame(border_port, frame);
  EXPECT_EQ(sent.to_engine.size(), 1U);
  // Without further announcements, the switch does forget the relay.
  forwarder.advance_time(now + 10s);
  forwarder.forward_frame(border_port, frame);
  EXPECT_EQ(sent.to_engine.size(), 1U);
}

}  // namespace
}  // namespace pomona::dataplane
