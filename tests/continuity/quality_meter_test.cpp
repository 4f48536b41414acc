#include "continuity/quality_meter.hpp"

#include <gmock/gmock.h>

#include "continuity/position_message.hpp"

namespace pomona::continuity {
namespace {

using packet::store_big_endian;
using testing::FieldsAre;
using testing::FloatNear;

constexpr Ssrc kSsrc{5};

class QualityMeterTest : public testing::Test {
 protected:
  void send_sender_report(std::uint32_t identifier) {
    std::array<std::uint8_t, 28> report{0x80, 200, 0, 6};
    store_big_endian(&report[10], identifier);
    meter.record_sent_rtcp(report, now);
  }

  void receive_report(std::uint8_t loss_fraction, std::uint32_t jitter, std::uint32_t identifier = 0,
                      std::uint32_t delay = 0, Ssrc ssrc = kSsrc) {
    std::array<std::uint8_t, 32> report{0x81, 201, 0, 7};
    store_big_endian(&report[8], ssrc);
    report[12] = loss_fraction;
    store_big_endian(&report[16], std::uint32_t{99});
    store_big_endian(&report[20], jitter);
    store_big_endian(&report[24], identifier);
    store_big_endian(&report[28], delay);
    meter.record_received_rtcp(packet::parse_rtcp(report).value(), report.size(), kSsrc, OutputView{0, 99, 8000}, now);
  }

  QualityMeter meter;
  const LegQuality& quality = meter.get_quality();
  // The microseconds wrap around 32 bits within a second.
  GroupTime now{(std::int64_t{400'000} << 32) - 500'000};
};

TEST_F(QualityMeterTest, KeepsTheWorstAndTheBestReport) {
  for (const auto& [loss_fraction, jitter] : {std::pair{16, 80}, {64, 8}, {0, 160}, {0, 40}, {32, 32}}) {
    receive_report(loss_fraction, jitter);
    now += 5s;
  }
  receive_report(255, 8000, 0, 0, Ssrc{6});
  EXPECT_THAT(quality.worst_report, FieldsAre(5, 0.25, 1));
  EXPECT_THAT(quality.best_report, FieldsAre(15, 0, 5));
  EXPECT_THAT(quality.reported_jitter_ms, FieldsAre(5, FloatNear(8, 0.001), 20));
  EXPECT_EQ(quality.rtcp_packet_count, 6U);
  EXPECT_EQ(quality.rtcp_byte_count, 6U * 32);
}

TEST_F(QualityMeterTest, KeepsThePreviousJitterInsteadOfAnImpossibleOne) {
  receive_report(0, 80);
  receive_report(64, UINT32_MAX);
  EXPECT_THAT(quality.reported_jitter_ms, FieldsAre(2, 10, 10));
  EXPECT_THAT(quality.worst_report, FieldsAre(0, 0.25, 10));
}

TEST_F(QualityMeterTest, MeasuresTheRoundTripOfEitherOfTheLastTwoSenderReports) {
  receive_report(0, 0);
  for (const std::uint32_t identifier : {1, 2, 3}) {
    send_sender_report(identifier);
    now += 1s;
  }
  now += 30ms;
  receive_report(0, 0, 1, 3 << 16);
  // The SBC cannot have had the report for that long.
  receive_report(0, 0, 3, 2 << 16);
  EXPECT_EQ(quality.round_trip_ms.count, 0U);
  receive_report(0, 0, 2, 2 << 16);
  now += 20ms;
  receive_report(0, 0, 3, 1 << 16);
  EXPECT_THAT(quality.round_trip_ms, FieldsAre(2, 40, 50));
}

TEST_F(QualityMeterTest, SamplesJitterOnlyWhilePacketsArrive) {
  ReceptionStatistics received{.packet_count = 1, .ssrc = 9, .scaled_jitter = 16 * kJitterScale, .has_source = true};
  EXPECT_TRUE(meter.sample_reception(received, 8000, now));
  received.scaled_jitter *= 3;
  ++received.packet_count;
  EXPECT_FALSE(meter.sample_reception(received, 8000, now));
  meter.sample_reception(received, 8000, now);
  EXPECT_THAT(quality.jitter_ms, FieldsAre(2, 4, 6));
  EXPECT_EQ(quality.remote_ssrc, Ssrc{9});
}

TEST_F(QualityMeterTest, CopyArrivesWholeAndAnOlderOneIsIgnored) {
  const QualityCopy copy{LegSlot{1},
                         Ssrc{2},
                         {3, Ssrc{4}, {5, 6, 7}, 8, 9, {10, 11, 12}, {13, 14, 15}, {16, 17, 18}, {19, 20, 21}},
                         {22, 23, 24}};
  QualityBatch batch;
  batch.copies.assign(batch.copies.capacity(), copy);
  const Authenticator key("secret", kPositionKeyPurpose);
  const EncodedPositionMessage encoded = encode_position_message(batch, Ipv4Address{1}, key);
  EXPECT_EQ(decode_position_message({encoded.data(), encoded.size()}, Ipv4Address{1}, key), PositionMessage(batch));

  meter.adopt_copy(copy.quality, copy.receiver_report);
  meter.adopt_copy({.rtcp_packet_count = 12}, {});
  EXPECT_EQ(quality, copy.quality);
  EXPECT_EQ(meter.get_receiver_report(), copy.receiver_report);
}

}  // namespace
}  // namespace pomona::continuity
