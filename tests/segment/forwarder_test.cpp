#include "lab/segment/forwarder.hpp"

#include <gmock/gmock.h>

#include "lab/traffic/records.hpp"
#include "packet/rtp.hpp"
#include "tests/support/frames.hpp"

namespace pomona::lab {
namespace {

using namespace pomona::test;
using testing::ElementsAre;
using testing::IsEmpty;

packet::EthernetHeader make_header(std::uint8_t source, std::uint8_t destination) {
  return {make_mac_address(destination), make_mac_address(source)};
}

// Port N has the MAC address N. Ports 0 and 1 are relays.
struct TestSwitch : FrameSink {
  explicit TestSwitch(SwitchConfig config = {.relay_ports = {make_mac_address(0), make_mac_address(1)},
                                             .guarded_groups = {{kGroup, {kVirtualAddress}}}})
      : shared_switch(std::move(config)) {
    for (std::uint8_t index = 0; index < 4; ++index) shared_switch.attach_port(make_mac_address(index));
  }

  void deliver_frame(PortIndex egress, std::uint32_t, Bytes frame) override {
    egress_ports.push_back(egress);
    frames.emplace_back(frame.begin(), frame.end());
  }

  // These return the egress ports.
  std::vector<PortIndex> forward_frame(PortIndex ingress, const Frame& frame) {
    egress_ports.clear();
    forwarder.forward_frame(ingress, frame);
    return egress_ports;
  }
  std::vector<PortIndex> send_unicast(std::uint8_t source, std::uint8_t destination, int serial_number = 0) {
    return forward_frame(source, build_host_frame(make_header(source, destination), 0, serial_number));
  }

  Switch shared_switch;
  RecordStore records;
  Forwarder forwarder{shared_switch, *this, 1, &records};
  std::vector<PortIndex> egress_ports;
  std::vector<Frame> frames;
};

TEST(Forwarder, LearnsMovesAndAgesAddresses) {
  TestSwitch network;
  EXPECT_THAT(network.send_unicast(2, 3), ElementsAre(0, 1, 3));
  EXPECT_THAT(network.send_unicast(3, 2), ElementsAre(2));
  network.forward_frame(1, build_host_frame(make_header(2, 3)));
  network.forwarder.advance_time(TimePoint{299s});
  EXPECT_THAT(network.send_unicast(3, 2), ElementsAre(1));
  network.forwarder.advance_time(TimePoint{301s});
  EXPECT_THAT(network.send_unicast(0, 2), ElementsAre(1, 2, 3));
  EXPECT_THAT(network.send_unicast(0, 3), ElementsAre(3));
}

TEST(Forwarder, CanDropUnknownUnicastAndRunWithoutTheGuard) {
  TestSwitch network({.relay_ports = {make_mac_address(0)}, .floods_unknown_unicast = false});
  EXPECT_THAT(network.send_unicast(2, 3), IsEmpty());
  EXPECT_EQ(network.forwarder.get_counters()[SegmentCounter::unknown_unicast_frames], 1U);
  EXPECT_THAT(network.forward_frame(0, build_relay_frame({packet::kBroadcastMac, make_mac_address(0)}, 9)),
              ElementsAre(1, 2, 3));
}

TEST(Forwarder, CutsALinkInOneDirection) {
  TestSwitch network;
  network.shared_switch.set_link_rules(
      {{.source = make_mac_address(2), .destination = make_mac_address(3), .impairment = {.loss = 1}}});
  EXPECT_THAT(network.send_unicast(2, 3), ElementsAre(0, 1));
  EXPECT_THAT(network.send_unicast(3, 2), ElementsAre(2));
  network.shared_switch.set_link_rules({});
  EXPECT_THAT(network.send_unicast(2, 3), ElementsAre(3));
}

TEST(Forwarder, GuardLearnsFromDroppedAnnouncementsButNotFromOtherPorts) {
  TestSwitch network;
  network.shared_switch.set_link_rules({{.is_arp_only = true, .impairment = {.loss = 1}}});
  EXPECT_THAT(network.forward_frame(1, build_announcement(make_header(1, 2), 2)), IsEmpty());
  network.forward_frame(2, build_announcement(make_header(2, 3), 9));
  EXPECT_THAT(network.forward_frame(1, build_relay_frame(make_header(1, 2), 2)), ElementsAre(2));
  EXPECT_THAT(network.forward_frame(0, build_relay_frame(make_header(0, 2), 1)), IsEmpty());
}

TEST(Forwarder, ImpairsAtTheGivenRates) {
  TestSwitch network;
  network.send_unicast(3, 3);
  network.shared_switch.set_link_rules({{.impairment = {.loss = 0.2, .duplicate = 0.5, .reorder = 0.25}}});
  for (int index = 0; index < 10'000; ++index) network.send_unicast(2, 3);
  EXPECT_NEAR(network.frames.size(), 9'000, 300);
  EXPECT_EQ(network.forwarder.get_deadline(), TimePoint{40ms});
  network.forwarder.advance_time(TimePoint{40ms});
  EXPECT_NEAR(network.frames.size(), 12'000, 300);
}

TEST(Forwarder, RecordsImpairedFramesButNotThoseOnACutLink) {
  TestSwitch network;
  network.send_unicast(3, 3);
  Frame rtp(packet::kRtpHeaderSize);
  packet::write_rtp_header(rtp.data(), {});
  const LinkRule loss{.impairment = {.loss = 0.999999}};
  for (const auto& rules : std::vector<std::vector<LinkRule>>{
           {loss}, {loss, {.impairment = {.loss = 1}}}, {{.impairment = {.duplicate = 1, .reorder = 1}}}}) {
    network.shared_switch.set_link_rules(rules);
    network.forward_frame(2, packet::build_udp_frame({make_header(2, 3)}, rtp));
  }
  std::vector<ImpairmentEffect> effects;
  visit_records<ImpairmentRecord>(network.records.copy_content(),
                                  [&](const ImpairmentRecord& record) { effects.push_back(record.effect); });
  EXPECT_THAT(effects,
              ElementsAre(ImpairmentEffect::dropped, ImpairmentEffect::duplicated, ImpairmentEffect::reordered));
}

TEST(Forwarder, RecordsOvertakenFramesOnlyOnLinksWithoutARule) {
  TestSwitch network;
  const std::vector<LinkRule> rules{{.source = make_mac_address(2), .impairment = {.delay_ms = 2}}};
  // A rule that was set after the links had returned to the kernel does not count.
  network.shared_switch.set_link_rules({{.impairment = {.delay_ms = 2}}});
  network.forwarder.advance_time(TimePoint{});
  Frame rtp(packet::kRtpHeaderSize);
  packet::write_rtp_header(rtp.data(), {});
  const auto count_records = [&](PortIndex ingress, PortIndex egress) {
    network.forwarder.record_overtaken_frame(rules, ingress, egress,
                                             packet::build_udp_frame({make_header(ingress, egress)}, rtp));
    int record_count = 0;
    visit_records<ImpairmentRecord>(network.records.copy_content(), [&](const ImpairmentRecord&) { ++record_count; });
    return record_count;
  };
  EXPECT_EQ(count_records(2, 3), 0);
  EXPECT_EQ(count_records(3, 2), 1);
}

TEST(Forwarder, KeepsOrderWhenADelayEnds) {
  TestSwitch network;
  network.send_unicast(3, 3);
  network.shared_switch.set_link_rules({{.impairment = {.delay_ms = 10}}});
  network.send_unicast(2, 3, 1);
  network.shared_switch.set_link_rules({});
  network.send_unicast(2, 3, 2);
  EXPECT_THAT(network.frames, IsEmpty());
  network.forwarder.advance_time(TimePoint{10ms});
  EXPECT_THAT(network.frames,
              ElementsAre(build_host_frame(make_header(2, 3), 0, 1), build_host_frame(make_header(2, 3), 0, 2)));
}

TEST(Forwarder, DropsADelayedFrameWhoseEpochHasEnded) {
  TestSwitch network;
  network.forward_frame(0, build_announcement(make_header(0, 2), 1));
  network.shared_switch.set_link_rules({{.source = make_mac_address(0), .impairment = {.delay_ms = 10}}});
  network.forward_frame(0, build_relay_frame(make_header(0, 2), 1));
  network.forward_frame(1, build_announcement(make_header(1, 2), 2));
  network.frames.clear();
  network.forwarder.advance_time(TimePoint{10ms});
  EXPECT_THAT(network.frames, IsEmpty());
}

}  // namespace
}  // namespace pomona::lab
