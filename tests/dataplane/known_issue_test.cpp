// The open bugs of the data plane, which docs/known-issues.md lists.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control/packet_filter.hpp"
#include "tests/dataplane/statistics_fixture.hpp"

namespace pomona::dataplane {
namespace {

using StatisticsIssueTest = StatisticsTest;

TEST_F(StatisticsIssueTest, KnownIssueBlockedMediaCountsAsLossTowardThePeer) {
  const SetLeg peer = add_direct_peer();
  PacketFilter filter;
  filter.blocked_types.set();
  for (const bool is_blocked : {false, true, false}) {
    leg.filter = is_blocked ? std::make_shared<PacketFilter>(filter) : nullptr;
    submit_command(leg);
    send_audio(50);
  }
  ASSERT_EQ(sent.to_remote.size(), 100U);
  const std::uint16_t sequence_span =
      sent.to_remote.back().get_rtp_header().sequence_number - sent.to_remote.front().get_rtp_header().sequence_number;
  send_receiver_report(peer, sent.to_remote.back(), sequence_span + 1 - sent.to_remote.size());
  const LegStatistics statistics = get_statistics(peer);
  ASSERT_GT(statistics.reported_expected_count, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(statistics.reported_lost_count, 0U), "reported_lost_count");
}

class IcmpLimitIssueTest : public StatisticsIssueTest {
 protected:
  // The SBC sends RTP for 20 ms, and answers the echo requests for which its token bucket has a token.
  void run_sbc(double replies_per_s) {
    send_audio(1);
    token_count_ = std::min(token_count_ + replies_per_s / 50, kBurstSize);
    for (const SentEcho& request : std::exchange(sent.echoes, {})) {
      if (token_count_ < 1) break;
      --token_count_;
      Frame frame(packet::kEthernetHeaderSize + packet::kIpv4HeaderSize + packet::kEchoSize);
      std::uint8_t* output =
          packet::write_ethernet_header(frame.data(), {kRelay.mac, kBorder.mac}, packet::EtherType::ipv4);
      output = packet::write_ipv4_header(
          output, {.source = kBorder.address, .destination = kRelay.address, .protocol = packet::IpProtocol::icmp},
          packet::kEchoSize);
      packet::write_echo(output, {packet::Echo::Type::reply, request.echo.token});
      receive_frame(frame);
    }
  }

  // Returns for how much of 3 s `leg_count` is positive.
  Duration measure_positive_time(const std::atomic<int>& leg_count, double replies_per_s) {
    Duration duration{};
    for (Duration elapsed{}; elapsed < 3s; elapsed += 20ms) {
      run_sbc(replies_per_s);
      if (leg_count > 0) duration += 20ms;
    }
    return duration;
  }

  const MediaPaths& paths = dataplane.get_media_paths();

 private:
  static constexpr double kBurstSize = 5;

  double token_count_ = kBurstSize;
};

// That lowers the active's score, which causes a handover.
TEST_F(IcmpLimitIssueTest, KnownIssueSbcThatLimitsIcmpCountsAsSilentAlthoughItsRtpArrives) {
  ASSERT_EQ(measure_positive_time(paths.silent_leg_count, 1000), 0s);
  const Duration silent_time = measure_positive_time(paths.silent_leg_count, 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(silent_time / 1ms, 0), "silent_time");
}

// Its confirmed score is then 0, so no fault of the active's paths causes a handover.
TEST_F(IcmpLimitIssueTest, KnownIssueStandbyNeverConfirmsAnSbcThatLimitsIcmp) {
  submit_command(SetRole{false, kEpoch});
  ASSERT_LT(measure_positive_time(paths.unconfirmed_leg_count, 1000), 1s);
  ASSERT_EQ(paths.probed_leg_count, 1);
  const Duration unconfirmed_time = measure_positive_time(paths.unconfirmed_leg_count, 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(unconfirmed_time / 1ms, 1000), "unconfirmed_time");
}

}  // namespace
}  // namespace pomona::dataplane
