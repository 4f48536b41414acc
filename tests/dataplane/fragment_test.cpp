// Media that arrives in IPv4 fragments.
#include <gtest/gtest.h>

#include "packet/rtcp.hpp"
#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

// What an MTU of 576 leaves.
constexpr std::size_t kFragmentSize = 552;

DataplaneConfig make_fragment_config(bool is_border_a_proxy) {
  DataplaneConfig config = make_config();
  config.control_ports = {2223};
  if (is_border_a_proxy) config.control_sources = {{kBorder.address, 32}};
  return config;
}

// The parameter is whether the SBC's address may send ng requests.
class FragmentTest : public testing::TestWithParam<bool>, protected RelayHarness {
 protected:
  FragmentTest() : RelayHarness(make_fragment_config(GetParam())) {
    for (const SetLeg& leg : legs) submit_command(leg);
    activate_relay();
  }

  static Frame make_large_rtp(std::uint8_t content, std::size_t size = 652) {
    return test::make_rtp({.sequence_number = 1, .ssrc = Ssrc{9}}, Frame(size - packet::kRtpHeaderSize, content));
  }

  void receive_fragments(const Frame& frame) {
    for (const Frame& fragment : split_frame(frame, kFragmentSize, ++identification)) receive_frame(fragment);
  }

  Frame get_engine_media(std::size_t index) const {
    const Bytes media = packet::parse_tunnel(sent.to_engine.at(index).payload).value().payload;
    return {media.begin(), media.end()};
  }

  // On both workers, and on the first virtual IP and another.
  const std::array<SetLeg, 4> legs{make_leg(0), make_leg(1), make_leg(100'000), make_leg(100'001)};
  std::uint16_t identification = 0;
};

INSTANTIATE_TEST_SUITE_P(Sources, FragmentTest, testing::Bool());

TEST_P(FragmentTest, RtpAndRtcpAreForwardedInBothDirections) {
  const Frame rtp = make_large_rtp(7);
  Frame rtcp(652);
  packet::write_rtcp_header(rtcp.data(), packet::RtcpType::application, 0, rtcp.size() - packet::kRtcpHeaderSize);
  for (const SetLeg& leg : legs) {
    sent = {};
    const Endpoint local = get_local_endpoint(leg.slot);
    receive_fragments(make_remote_frame(leg, rtp));
    receive_fragments(make_udp_frame(kBorder, leg.remote_rtcp.port,
                                     {local.address, static_cast<std::uint16_t>(local.port + 1)}, rtcp));
    receive_fragments(make_engine_frame(leg, rtp));
    EXPECT_EQ(get_engine_media(0), rtp);
    EXPECT_EQ(get_engine_media(1), rtcp);
    ASSERT_EQ(sent.to_remote.size(), 1U);
    EXPECT_EQ(sent.to_remote[0].header.destination, leg.remote);
    EXPECT_EQ(sent.to_remote[0].payload.size(), rtp.size());
  }
}

TEST_P(FragmentTest, ReorderedFragmentsWithOneIdentificationStayWithTheirVirtualIp) {
  const auto first_fragments = split_frame(make_remote_frame(legs[1], make_large_rtp(1)), kFragmentSize, 5);
  const auto second_fragments = split_frame(make_remote_frame(legs[2], make_large_rtp(2)), kFragmentSize, 5);
  for (const Frame& frame : {first_fragments[1], second_fragments[0], first_fragments[0], second_fragments[1]}) {
    receive_frame(frame);
  }
  EXPECT_EQ(get_engine_media(0), make_large_rtp(1));
  EXPECT_EQ(get_engine_media(1), make_large_rtp(2));
}

TEST_P(FragmentTest, DatagramIsCheckedLikeAWholeOne) {
  SetLeg stranger = legs[1];
  stranger.remote.port += 2;
  receive_fragments(make_remote_frame(stranger, make_large_rtp(1)));
  Frame corrupt_frame = make_remote_frame(legs[1], make_large_rtp(1));
  ++corrupt_frame.back();
  receive_fragments(corrupt_frame);
  for (const std::size_t size : {1452, 1453, 1500})
    receive_fragments(make_remote_frame(legs[1], make_large_rtp(1, size)));
  EXPECT_EQ(sent.to_engine.size(), 1U);
  EXPECT_EQ(get_drop_count(DropReason::wrong_source), 1U);
  EXPECT_EQ(get_drop_count(DropReason::bad_checksum), 1U);
  EXPECT_EQ(get_drop_count(DropReason::oversized), 2U);
}

TEST_P(FragmentTest, IncompleteDatagramsAreBoundedInNumberAndTime) {
  const Frame frame = make_remote_frame(legs[2], make_large_rtp(1));
  while (identification < 1100) receive_frame(split_frame(frame, kFragmentSize, ++identification)[0]);
  EXPECT_EQ(get_drop_count(DropReason::incomplete_datagram), 1100U - 1024);
  receive_frame(split_frame(frame, kFragmentSize, 100)[1]);
  advance_time(100ms);
  receive_frame(split_frame(frame, kFragmentSize, 101)[1]);
  EXPECT_EQ(sent.to_engine.size(), 1U);
  EXPECT_EQ(get_drop_count(DropReason::incomplete_datagram), 1099U);
}

TEST_P(FragmentTest, DatagramThatWaitedForAStalledWorkerIsDropped) {
  for (const Frame& frame : split_frame(make_remote_frame(legs[1], make_large_rtp(1)), kFragmentSize, 5)) {
    inject_frame(frame);
  }
  dataplane.poll_worker(0);
  now += 1s;
  run_until_idle();
  EXPECT_EQ(sent.to_engine.size(), 0U);
  EXPECT_EQ(get_drop_count(DropReason::queued_during_stall), 1U);
}

}  // namespace
}  // namespace pomona::dataplane
