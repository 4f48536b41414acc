#include "continuity/rtcp_translator.hpp"

#include <gtest/gtest.h>

namespace pomona::continuity {
namespace {

using Words = std::vector<std::uint32_t>;

constexpr std::uint32_t kLegSsrc = 0xabcdef01;
constexpr std::uint32_t kEngineSsrc = 0xe;
constexpr std::uint32_t kRemoteSsrc = 0x5;

class RtcpTranslatorTest : public testing::Test {
 protected:
  Words send_to_remote(const Words& words) { return translate_words(words, &RtcpTranslator::translate_to_remote); }
  Words send_to_engine(const Words& words) { return translate_words(words, &RtcpTranslator::translate_to_engine); }

  // The source's first packet had sequence number 65,000 and left as 1,000.
  std::optional<SourceView> source = SourceView{.ssrc = Ssrc{kEngineSsrc},
                                                .sequence_offset = 1000U - 65000,
                                                .timestamp_offset = 70,
                                                .first_sequence = 1000,
                                                .highest_sequence = 2000,
                                                .packet_count = 1500,
                                                .octet_count = 240'000};

 private:
  Words translate_words(const Words& words, decltype(&RtcpTranslator::translate_to_remote) translate) {
    std::vector<std::uint8_t> input(4 * words.size());
    for (std::size_t index = 0; index < words.size(); ++index)
      packet::store_big_endian(&input[4 * index], words[index]);
    std::vector<std::uint8_t> output(input.size() + kMaxRtcpGrowth);
    const std::size_t size =
        (translator_.*translate)(packet::parse_rtcp(input).value(), Ssrc{kLegSsrc}, source, output.data());
    Words result;
    for (std::size_t offset = 0; offset < size; offset += 4) {
      result.push_back(packet::load_big_endian<std::uint32_t>(&output[offset]));
    }
    return result;
  }

  RtcpTranslator translator_;
};

TEST_F(RtcpTranslatorTest, MapsASenderReport) {
  EXPECT_EQ(send_to_remote({0x81c8000c, kEngineSsrc, 1, 2, 30, 7, 8, kRemoteSsrc, 1, 2, 3, 4, 5}),
            (Words{0x81c8000c, kLegSsrc, 1, 2, 100, 1500, 240'000, kRemoteSsrc, 1, 2, 3, 4, 5}));
}

TEST_F(RtcpTranslatorTest, TurnsAnotherSourcesSenderReportIntoAReceiverReport) {
  EXPECT_EQ(send_to_remote({0x80c80006, kEngineSsrc + 1, 1, 2, 30, 7, 8}), (Words{0x80c90001, kLegSsrc}));
}

TEST_F(RtcpTranslatorTest, ReplacesTheCnameAndRemovesGoodbye) {
  EXPECT_EQ(send_to_remote({0x80c90001, kEngineSsrc, 0x81ca0002, kEngineSsrc, 0x01017800, 0x81cb0001, kEngineSsrc}),
            (Words{0x80c90001, kLegSsrc, 0x81ca0004, kLegSsrc, 0x01086162, 0x63646566, 0x30310000}));
  EXPECT_EQ(send_to_remote({0x81cb0001, kEngineSsrc}), Words{});
}

TEST_F(RtcpTranslatorTest, RebasesReportBlocksOntoTheCurrentSource) {
  send_to_remote({0x80c80006, kEngineSsrc, 0x1234, 0x56780000, 0, 0, 0});
  // The first report spans the source change, and names a sender report of the previous engine.
  EXPECT_EQ(send_to_engine({0x81c90007, kRemoteSsrc, kLegSsrc, 0x20000032, 1100, 9, 0x11111111, 6}),
            (Words{0x81c90007, kRemoteSsrc, kEngineSsrc, 0, 65100, 9, 0, 0}));
  EXPECT_EQ(send_to_engine({0x81c90007, kRemoteSsrc, kLegSsrc, 0x01000034, 0x70000 + 2000, 9, 0x12345678, 6}),
            (Words{0x81c90007, kRemoteSsrc, kEngineSsrc, 0x01000002, 66000, 9, 0x12345678, 6}));
}

TEST_F(RtcpTranslatorTest, RemovesBlocksThatDescribeNoPacketOfTheCurrentSource) {
  const Words expected{0x80c90001, kRemoteSsrc};
  EXPECT_EQ(send_to_engine({0x81c90007, kRemoteSsrc, kLegSsrc, 0, 999, 0, 0, 0}), expected);
  source.reset();
  EXPECT_EQ(send_to_engine({0x81c90007, kRemoteSsrc, kLegSsrc, 0, 1500, 0, 0, 0}), expected);
}

TEST_F(RtcpTranslatorTest, MapsNacksAndExtendedReports) {
  EXPECT_EQ(send_to_engine({0x81cd0003, kRemoteSsrc, kLegSsrc, 1540U << 16 | 3}),
            (Words{0x81cd0003, kRemoteSsrc, kEngineSsrc, 4U << 16 | 3}));
  EXPECT_EQ(send_to_engine({0x80cf0004, kRemoteSsrc, 0x01000002, kLegSsrc, 1537U << 16 | 1540}),
            (Words{0x80cf0004, kRemoteSsrc, 0x01000002, kEngineSsrc, 1U << 16 | 4}));
}

}  // namespace
}  // namespace pomona::continuity
