#include <gtest/gtest.h>

#include "common/claim_datagram.hpp"
#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

constexpr Endpoint kLocal{kFirstVirtualAddress, 2223};
constexpr Endpoint kRemote{kBorder.address, 5000};

DataplaneConfig make_control_config() {
  DataplaneConfig config = make_config();
  config.control_ports = {kLocal.port};
  config.control_sources = {{kBorder.address, 32}};
  config.hold_capacity_bytes = 1 << 16;
  return config;
}

std::vector<Frame> make_fragments(const std::string& payload, std::uint16_t identification) {
  return split_frame(make_udp_frame(kBorder, kRemote.port, kLocal, to_bytes(payload)), 1000, identification);
}

std::string make_text(std::size_t size) {
  std::string text;
  while (text.size() < size) text += std::to_string(text.size());
  return text.substr(0, size);
}

class ControlSocketTest : public testing::Test, protected RelayHarness {
 protected:
  ControlSocketTest() : RelayHarness(make_control_config()) { activate_relay(); }
};

TEST_F(ControlSocketTest, AcceptsOnlyAllowedSources) {
  receive_frame(make_udp_frame(make_host(11), kRemote.port, kLocal, to_bytes("denied")));
  receive_frame(make_udp_frame(kBorder, kRemote.port, kLocal, to_bytes("ping")));
  const auto datagrams = get_events<ControlDatagram>();
  ASSERT_EQ(datagrams.size(), 1U);
  EXPECT_EQ(datagrams[0].payload, "ping");
  EXPECT_EQ(datagrams[0].remote, kRemote);
  EXPECT_EQ(get_drop_count(DropReason::control_source_denied), 1U);
}

TEST_F(ControlSocketTest, AcceptsOnlyAuthenticatedClaimsFromAnySource) {
  const Endpoint local{kLocal.address, kClaimPort};
  std::string payload = "claim";
  ClaimAuthenticator(make_config().cluster_secret).append_tag(payload);
  receive_frame(make_udp_frame(kBorder, kClaimPort, local, to_bytes(payload + "x")));
  receive_frame(make_udp_frame(make_host(11), kClaimPort, kLocal, to_bytes(payload)));
  receive_frame(make_udp_frame(make_host(11), kClaimPort, local, to_bytes(payload)));
  const auto datagrams = get_events<ControlDatagram>();
  ASSERT_EQ(datagrams.size(), 1U);
  EXPECT_EQ(datagrams[0].local, local);
  EXPECT_EQ(datagrams[0].payload, payload);
}

TEST_F(ControlSocketTest, ReplacedSourcesApplyToTheNextDatagram) {
  dataplane.set_control_sources({{make_host(11).address, 32}});
  receive_frame(make_udp_frame(kBorder, kRemote.port, kLocal, to_bytes("denied")));
  receive_frame(make_udp_frame(make_host(11), kRemote.port, kLocal, to_bytes("ping")));
  const auto datagrams = get_events<ControlDatagram>();
  ASSERT_EQ(datagrams.size(), 1U);
  EXPECT_EQ(datagrams[0].payload, "ping");
}

TEST_F(ControlSocketTest, ReassemblesReorderedAndDuplicatedFragments) {
  const std::string text = make_text(65'507);
  auto fragments = make_fragments(text, 1);
  fragments.push_back(fragments[5]);
  std::ranges::reverse(fragments);
  for (const Frame& fragment : fragments) receive_frame(fragment);
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(get_events<ControlDatagram>()[0].payload, text);
}

TEST_F(ControlSocketTest, BoundsIncompleteDatagramsInNumberAndTime) {
  const std::string text = make_text(3000);
  for (std::uint16_t identification = 0; identification < 100; ++identification) {
    receive_frame(make_fragments(text, identification)[1]);
  }
  EXPECT_EQ(get_drop_count(DropReason::incomplete_datagram), 36U);
  for (const Frame& fragment : make_fragments(text, 100)) receive_frame(fragment);
  advance_time(1s);
  EXPECT_EQ(get_drop_count(DropReason::incomplete_datagram), 100U);
  EXPECT_EQ(events.size(), 1U);
}

TEST_F(ControlSocketTest, FragmentsOnlyRepliesAboveTheMtu) {
  submit_command(ControlDatagram{kLocal, kRemote, make_text(1248)});
  EXPECT_EQ(sent.to_remote.at(0).header.identification, packet::to_identification(kEpoch));

  const std::string text = make_text(4001);
  submit_command(ControlDatagram{kLocal, kRemote, text});
  Frame datagram;
  for (const Frame& frame : sent.fragments) {
    const auto [header, bytes] = packet::parse_ipv4(packet::parse_ethernet(frame)->payload).value();
    EXPECT_EQ(header.fragment_offset, datagram.size());
    EXPECT_EQ(header.more_fragments, &frame != &sent.fragments.back());
    datagram.insert(datagram.end(), bytes.begin(), bytes.end());
  }
  EXPECT_EQ(to_string_view(packet::parse_udp({{kLocal.address, kRemote.address}, datagram}).value().payload), text);
}

TEST_F(ControlSocketTest, ForwardsRequestsThatItCanNoLongerAnswerToTheSuccessor) {
  submit_command(SetRole{.is_active = false, .epoch = kEpoch, .successor = kPeer.mac});
  const std::vector<std::string> requests = {"answered", make_text(4001)};
  submit_command(ControlDatagram{kLocal, kRemote, "reply", requests[0]});
  submit_command(SetRole{.is_active = false, .epoch = Epoch{to_underlying(kEpoch) + 2}});
  submit_command(ControlDatagram{kLocal, kRemote, "", requests[1]});
  EXPECT_TRUE(sent.to_remote.empty());

  RelayHarness successor(make_control_config());
  for (const Frame& frame : sent.to_peer) successor.receive_from_peer(frame);
  successor.activate_relay();
  std::vector<std::string> payloads;
  for (const ControlDatagram& datagram : successor.get_events<ControlDatagram>()) {
    EXPECT_EQ(datagram.remote, kRemote);
    payloads.push_back(datagram.payload);
  }
  EXPECT_TRUE(std::ranges::is_permutation(payloads, requests));
}

TEST_F(ControlSocketTest, DoesNotForwardARequestThatWaitedThroughAStall) {
  receive_frame(make_udp_frame(kBorder, kRemote.port, kLocal, to_bytes("offer")));
  ControlDatagram reply = get_events<ControlDatagram>().at(0);
  std::swap(reply.payload, reply.request);
  advance_time(2s);
  submit_command(SetRole{.is_active = false, .epoch = kEpoch, .successor = kPeer.mac});
  submit_command(reply);
  EXPECT_TRUE(sent.to_peer.empty());
}

TEST_F(ControlSocketTest, SuccessorCompletesARequestWhoseFragmentsSpanTheSwitchover) {
  const std::string text = make_text(4500);
  const std::vector<Frame> fragments = make_fragments(text, 1);
  for (const int index : {0, 1, 4}) receive_frame(fragments[index]);
  submit_command(SetRole{.is_active = false, .epoch = kEpoch, .successor = kPeer.mac});
  for (const int index : {2, 3}) receive_frame(fragments[index]);

  RelayHarness successor(make_control_config());
  successor.activate_relay();
  for (const Frame& frame : sent.to_peer) successor.receive_from_peer(frame);
  EXPECT_EQ(successor.get_events<ControlDatagram>().at(0).payload, text);
}

TEST_F(ControlSocketTest, AFloodLeavesSpaceForBarriers) {
  for (int index = 0; index < 10'000; ++index) inject_frame(make_udp_frame(kBorder, 1, kLocal, to_bytes("ping")));
  while (port.has_pending_frames()) dataplane.poll_worker(1);
  EXPECT_GT(get_drop_count(DropReason::control_overflow), 0U);
  dataplane.submit_command(Barrier{1});
  dataplane.poll_worker(0);
  dataplane.poll_worker(1);
  dataplane.poll_events(events);
  EXPECT_EQ(get_events<BarrierReached>().size(), 1U);
}

TEST_F(ControlSocketTest, HeldFramesStayWithinTheirCapacity) {
  submit_command(SetRole{false, kEpoch});
  for (int index = 0; index < 1000; ++index) receive_frame(make_udp_frame(kBorder, 1, kLocal, to_bytes("ping")));
  activate_relay();
  // Each of the two workers has 32 KiB, in cells of 64 bytes.
  EXPECT_EQ(events.size(), 512U);
  EXPECT_EQ(get_drop_count(DropReason::hold_overflow), 488U);
}

TEST_F(ControlSocketTest, RepliesFitAPathMtuOf1280Bytes) {
  for (const std::size_t size : {1253, 1400, 1472, 4001})
    submit_command(ControlDatagram{kLocal, kRemote, make_text(size)});
  EXPECT_TRUE(sent.to_remote.empty());
  EXPECT_EQ(sent.fragments.size(), 10U);
  for (const Frame& frame : sent.fragments) EXPECT_LE(packet::parse_ethernet(frame)->payload.size(), 1280U);
}

}  // namespace
}  // namespace pomona::dataplane
