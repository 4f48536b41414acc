#include "codec/amr_payload.hpp"

#include "tests/native/session_rig.hpp"

namespace pomona::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// One AMR frame of 7.4 kbit/s, which has 148 bits, all 1. RFC 4867, sections 4.3.5.1 and 4.4.
Buffer make_payload(bool is_octet_aligned) {
  Buffer payload = is_octet_aligned ? Buffer{0xf0, 0x24} : Buffer{0xf2, 0x7f};
  payload.insert(payload.end(), is_octet_aligned ? 18 : 17, 0xff);
  payload.push_back(is_octet_aligned ? 0xf0 : 0xfc);
  return payload;
}

TEST(AmrPayload, ConvertsBetweenTheLayoutsOfTheRfc) {
  for (const bool is_octet_aligned : {false, true}) {
    const codec::AmrFrames frames = codec::parse_amr_payload(make_payload(is_octet_aligned), {false, is_octet_aligned});
    ASSERT_THAT(frames, SizeIs(1));
    EXPECT_EQ(codec::write_amr_payload(frames, {false, !is_octet_aligned}), make_payload(!is_octet_aligned));
  }
}

TEST(AmrPayload, RejectsReservedTypesWrongSizesAndEndlessTables) {
  Buffer longer = make_payload(true);
  longer.push_back(0);
  for (const Buffer& payload : {Buffer{0xf0, 9 << 3 | 4}, Buffer{0xf0, 0x24, 0}, longer, Buffer(100, 0xfc)})
    EXPECT_THAT(codec::parse_amr_payload(payload, {false, true}), IsEmpty());
}

using AmrModeTest = SessionRig;

TEST_F(AmrModeTest, EncodesInAModeOfTheReceiversSet) {
  for (const auto& [mode_set, expected_mode] :
       {std::pair("", 2), {"mode-set=0,1", 1}, {"mode-set=8,4", 4}, {"mode-set=1,8", 1}}) {
    const auto encoder = create_codec(make_format("AMR-WB", 96, 16000, fmt::format("octet-align=1; {}", mode_set)));
    EXPECT_EQ(encoder->encode_samples(audio::Samples(160)).at(1) >> 3, expected_mode) << mode_set;
  }
}

}  // namespace
}  // namespace pomona::test
