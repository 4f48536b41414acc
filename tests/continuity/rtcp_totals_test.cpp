// The totals in RTCP reports across re-pins and takeovers.
#include <gtest/gtest.h>

#include <random>

#include "continuity/rtcp_translator.hpp"
#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class RtcpTotalsTest : public testing::Test, protected StreamHarness {
 protected:
  // The cumulative loss and the extended highest sequence number.
  using Totals = std::pair<std::uint32_t, std::uint32_t>;

  RtcpTotalsTest() { context.reports_positions = true; }

  // Returns what the engine gets of the SBC's report on the latest packet.
  Totals send_receiver_report(std::uint32_t lost_count) {
    constexpr Ssrc kLegSsrc{99};
    std::array<std::uint8_t, 32> input{0x81, 201, 0, 7};
    packet::store_big_endian(&input[8], kLegSsrc);
    packet::store_big_endian(&input[12], lost_count);
    packet::store_big_endian(&input[18], output.back().header.sequence_number);
    std::array<std::uint8_t, input.size() + kMaxRtcpGrowth> result{};
    translator_.translate_to_engine(packet::parse_rtcp(input).value(), kLegSsrc, stream.find_source(context),
                                    result.data());
    return {packet::load_big_endian<std::uint32_t>(&result[12]), packet::load_big_endian<std::uint32_t>(&result[16])};
  }

  std::uint32_t get_octet_count() { return stream.find_source(context).value().octet_count; }

  Source source{Ssrc{1}, 65500};

 private:
  RtcpTranslator translator_;
};

TEST_F(RtcpTotalsTest, SourceThatOutlastsARepinKeepsItsCyclesAndLoss) {
  send_audio(source, 100);
  EXPECT_EQ(send_receiver_report(12), Totals(12, 65599));
  repin_call();
  send_audio(source, 100);
  EXPECT_EQ(send_receiver_report(13), Totals(13, 65699));
  take_over();
  repin_call();
  send_audio(source, 100);
  EXPECT_EQ(send_receiver_report(14), Totals(14, 65799));
}

TEST_F(RtcpTotalsTest, NewSourceStartsWithoutCyclesOrLoss) {
  send_audio(source, 100);
  send_receiver_report(12);
  source = {Ssrc{2}, 1};
  send_audio(source, 100);
  EXPECT_EQ(send_receiver_report(13), Totals(0, 100));
  EXPECT_EQ(send_receiver_report(15), Totals(2, 100));
}

TEST_F(RtcpTotalsTest, OctetCountIsExactAfterThePayloadGrows) {
  source.payload_size = 1;
  send_audio(source, 10);
  source.payload_size = 160;
  send_audio(source, 200);
  EXPECT_EQ(get_octet_count(), 10U + 200 * 160);
  EXPECT_LE(commit_count, 3);
}

TEST_F(RtcpTotalsTest, OctetCountNeverStepsBack) {
  std::minstd_rand random(1);
  std::uint32_t octet_count = 0;
  for (int round = 0; round < 1000; ++round) {
    if (random() % 3 == 0) random() % 2 == 0 ? take_over() : switch_over();
    if (random() % 5 == 0) repin_call();
    source.payload_size = random() % 2 == 0 ? 1 : 1 + random() % 160;
    send_audio(source, 3 + random() % 100);
    const std::uint32_t previous_count = std::exchange(octet_count, get_octet_count());
    ASSERT_GT(octet_count, previous_count) << round;
  }
}

}  // namespace
}  // namespace pomona::continuity
