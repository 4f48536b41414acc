#include "tests/dataplane/statistics_fixture.hpp"

namespace pomona::dataplane {
namespace {

const Frame kEmptyReport{0x80, 201, 0, 1, 0, 0, 0, 0};

TEST_F(StatisticsTest, PacketsToAnSbcThatHasStoppedReceivingAreLost) {
  const SetLeg peer = add_direct_peer();
  for (int count = 0; count < 4; ++count) {
    send_audio(50);
    send_receiver_report(peer, sent.to_remote.at(24), 0);
  }
  LegStatistics statistics = get_statistics(peer);
  EXPECT_EQ(statistics.reported_expected_count, 190U);
  EXPECT_EQ(statistics.reported_lost_count, 165U);
  EXPECT_EQ(statistics.quality.worst_report.loss_fraction, 1);

  send_receiver_report(peer, sent.to_remote.at(24), 0);
  EXPECT_EQ(get_statistics(peer).reported_lost_count, 165U);
  for (const std::uint32_t expected_count : {165, 215}) {
    send_audio(25);
    receive_frame(make_remote_frame(peer, kEmptyReport));
    EXPECT_EQ(get_statistics(peer).reported_lost_count, expected_count);
  }
  send_audio(1);
  send_receiver_report(peer, sent.to_remote.back(), 225);
  statistics = get_statistics(peer);
  EXPECT_EQ(statistics.reported_expected_count, 251U);
  EXPECT_EQ(statistics.reported_lost_count, 225U);
}

TEST_F(StatisticsTest, CopiesAndEmptyReportsBetweenRegularOnesShowNoLoss) {
  const SetLeg peer = add_direct_peer();
  Frame goodbye = kEmptyReport;
  goodbye.insert(goodbye.end(), {0x81, 203, 0, 1, 0, 0, 0, 0});
  for (const Frame& extra_report : {kEmptyReport, goodbye}) {
    sent.to_remote.clear();
    send_audio(50);
    for (int count = 0; count < 2; ++count) send_receiver_report(peer, sent.to_remote.at(20), 0);
    send_audio(50);
    for (int count = 0; count < 2; ++count) receive_frame(make_remote_frame(peer, extra_report));
  }
  send_audio(50);
  receive_frame(make_remote_frame(peer, goodbye));
  const LegStatistics statistics = get_statistics(peer);
  EXPECT_EQ(statistics.reported_lost_count, 0U);
  EXPECT_EQ(statistics.quality.worst_report.loss_fraction, 0);
}

TEST_F(StatisticsTest, ReportsThatLagOrMeetAPauseOrAreFromAnotherSsrcShowNoLoss) {
  const SetLeg peer = add_direct_peer();
  for (int count = 0; count < 4; ++count) {
    sent.to_remote.clear();
    send_audio(50);
    send_receiver_report(peer, sent.to_remote.at(0), 0);
  }
  const SentDatagram last_packet = sent.to_remote.at(49);
  receive_frame(make_remote_frame(peer, Frame{0x80, 201, 0, 1, 0, 0, 0, 1}));
  send_receiver_report(peer, last_packet, 0);
  send_audio(5);
  send_receiver_report(peer, last_packet, 0);
  const LegStatistics statistics = get_statistics(peer);
  EXPECT_EQ(statistics.reported_lost_count, 0U);
  EXPECT_EQ(statistics.quality.worst_report.loss_fraction, 0);
}

TEST_F(StatisticsTest, PacketsDuringAnEngineOutageCountAsReceived) {
  for (const PinToken token : {PinToken{5}, PinToken::none, PinToken{6}}) {
    leg.pin_token = token;
    submit_command(leg);
    send_audio(50);
  }
  ASSERT_EQ(sent.to_engine.size(), 100U);
  const LegStatistics statistics = get_statistics(leg);
  EXPECT_EQ(statistics.received_packet_count, 150U);
  EXPECT_EQ(statistics.lost_packet_count, 0U);
}

TEST_F(StatisticsTest, TimestampJumpIsNoJitter) {
  for (const std::int32_t step : {1'000'000, -8000, 4800}) {
    send_audio(5);
    timestamp += step;
    send_audio(5);
    EXPECT_LT(get_statistics(leg).jitter_ms, 1) << "step=" << step;
  }
}

TEST_F(StatisticsTest, JitterStaysAcrossAChangeOfTheClockRateAndAnUpdate) {
  leg.remote_payload_types.add_payload_type(111, {48000, false});
  submit_command(leg);
  for (int count = 0; count < 100; ++count) {
    timestamp += count % 2 == 0 ? 240 : -240;
    send_audio(1, 111, 48000);
  }
  ASSERT_NEAR(get_statistics(leg).jitter_ms, 5, 0.5);
  submit_command(leg);
  EXPECT_NEAR(get_statistics(leg).jitter_ms, 5, 0.5);
  send_audio(1);
  EXPECT_NEAR(get_statistics(leg).jitter_ms, 5, 0.5);
}

}  // namespace
}  // namespace pomona::dataplane
