#include "agent/redundancy.hpp"

#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

std::optional<Buffer> unwrap_payload(const Buffer& payload) {
  return agent::unwrap_redundancy(make_rtp({true, 99, 7, 160, Ssrc{1}}, payload), {99});
}

TEST(Redundancy, UnwrapsThePrimaryBlock) {
  const Buffer expected_packet = make_rtp({true, 8, 7, 160, Ssrc{1}}, Buffer{5, 6});
  EXPECT_EQ(unwrap_payload({8, 5, 6}), expected_packet);
  EXPECT_EQ(unwrap_payload({0x80, 5, 0, 1, 0x88, 2, 0x80, 2, 8, 1, 2, 3, 5, 6}), expected_packet);
}

TEST(Redundancy, RejectsTruncatedBlocksAndRtcpTypes) {
  for (const Buffer& payload : {Buffer{}, {0x88, 2, 0x80, 0}, {0x88, 2, 0x80, 2, 8, 1}, {72, 1}})
    EXPECT_EQ(unwrap_payload(payload), std::nullopt);
}

TEST(Redundancy, PassesOnlyIfTheReceiverHasItsFormatAndTheTypesOfItsBlocks) {
  const proto::Codec redundancy = make_codec("red", 99, 48000);
  const proto::Codec opus = make_codec("opus", 111, 48000);
  const auto list_types = [&](const agent::Codecs& codecs) {
    return agent::list_unwrapped_types({.parties = {{{{opus, redundancy}, {opus, redundancy}}, {codecs, codecs}}}}, 0);
  };
  EXPECT_THAT(list_types({opus, make_codec("red", 100, 48000)}), testing::IsEmpty());
  EXPECT_THAT(list_types({opus}), testing::ElementsAre(99));
  EXPECT_THAT(list_types({make_codec("opus", 96, 48000), redundancy}), testing::ElementsAre(99));
  EXPECT_THAT(list_types({opus, make_codec("PCMU", 0), redundancy}), testing::ElementsAre(99));
}

}  // namespace
}  // namespace pomona::test
