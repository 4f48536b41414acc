// The open bugs of the data plane, which docs/known-issues.md lists.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control/packet_filter.hpp"
#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

class StatisticsIssueTest : public testing::Test, protected RelayHarness {
 protected:
  StatisticsIssueTest() {
    submit_command(leg);
    activate_relay();
  }

  // The SBC sends a packet per 20 ms, without loss or jitter.
  void send_audio(int packet_count, std::uint8_t payload_type = 0, std::uint32_t clock_rate = 8000) {
    for (int count = 0; count < packet_count; ++count, timestamp += clock_rate / 50) {
      advance_time(20ms);
      const packet::RtpHeader header{false, payload_type, sequence_number++, timestamp, Ssrc{9}};
      receive_frame(make_remote_frame(leg, test::make_rtp(header, Frame(kAudioSize))));
    }
  }

  // `receiver` reports the last packet that it has got.
  void send_receiver_report(const SetLeg& receiver, const SentDatagram& last_packet, std::uint8_t lost_count) {
    Frame report{0x81, 201, 0, 7};
    report.resize(32);
    packet::store_big_endian(&report[8], receiver.ssrc);
    report[15] = lost_count;
    packet::store_big_endian(&report[18], last_packet.get_rtp_header().sequence_number);
    receive_frame(make_remote_frame(receiver, report));
  }

  SetLeg add_direct_peer() {
    SetLeg peer = make_leg(5);
    connect_legs(leg, peer, PinToken{99});
    for (const SetLeg& command : {leg, peer}) submit_command(command);
    return peer;
  }

  LegStatistics get_statistics(const SetLeg& queried_leg) {
    submit_command(QueryLegStatistics{1, queried_leg.slot});
    return get_events<LegStatisticsReply>().back().statistics;
  }

  SetLeg leg = make_leg(4);
  std::uint16_t sequence_number = 0;
  std::uint32_t timestamp = 0;
};

TEST_F(StatisticsIssueTest, KnownIssueSbcThatHasStoppedReceivingIsRatedWithoutLoss) {
  const SetLeg peer = add_direct_peer();
  for (int count = 0; count < 4; ++count) {
    send_audio(50);
    send_receiver_report(peer, sent.to_remote.at(24), 0);
  }
  const LegStatistics statistics = get_statistics(peer);
  ASSERT_EQ(statistics.sent_packet_count, 200U);
  ASSERT_GT(statistics.reported_expected_count, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(statistics.reported_lost_count, 100U), "reported_lost_count");
}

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

TEST_F(StatisticsIssueTest, KnownIssuePacketsDuringAnEngineOutageCountAsLossFromTheSbc) {
  for (const PinToken token : {PinToken{5}, PinToken::none, PinToken{6}}) {
    leg.pin_token = token;
    submit_command(leg);
    send_audio(50);
  }
  ASSERT_EQ(sent.to_engine.size(), 100U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_statistics(leg).lost_packet_count, 0U), "lost_packet_count");
}

TEST_F(StatisticsIssueTest, KnownIssueTimestampJumpCountsAsJitter) {
  send_audio(50);
  ASSERT_LT(get_statistics(leg).jitter_ms, 1);
  timestamp += 1'000'000;
  send_audio(5);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_statistics(leg).jitter_ms, 10), "jitter_ms");
}

TEST_F(StatisticsIssueTest, KnownIssueChangeOfTheClockRateCountsAsJitter) {
  leg.remote_payload_types.add_payload_type(111, {48000, false});
  submit_command(leg);
  send_audio(50);
  ASSERT_LT(get_statistics(leg).jitter_ms, 1);
  send_audio(5, 111, 48000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_statistics(leg).jitter_ms, 10), "jitter_ms");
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
