#include "common/payload_formats.hpp"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

namespace pomona {
namespace {

proto::Leg parse_leg(const std::string& text) {
  proto::Leg leg;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &leg));
  return leg;
}

TEST(PayloadFormats, BothDirectionsAreEqualWithoutSentCodecs) {
  const proto::Leg leg = parse_leg("codec { name: 'opus' payload_type: 111 clock_rate: 48000 } dtmf_payload_type: 101");
  for (const LegDirection direction : {LegDirection::to_sbc, LegDirection::from_sbc}) {
    const PayloadFormats formats(leg, direction);
    EXPECT_EQ(formats.find_format(is_voice_codec)->payload_type, 111);
    EXPECT_EQ(formats.find_payload_type(101)->clock_rate, 48000U);
    EXPECT_EQ(formats.find_telephone_event(8000)->payload_type, 101);
    EXPECT_EQ(formats.find_payload_type(0), nullptr);
  }
}

TEST(PayloadFormats, PayloadTypeHasOneMeaningPerDirection) {
  const proto::Leg leg = parse_leg(R"(
      codec { name: 'opus' payload_type: 111 clock_rate: 48000 } dtmf_payload_type: 96
      other_codecs { name: 'telephone-event' payload_type: 101 clock_rate: 8000 }
      sent_codecs { name: 'OPUS' payload_type: 96 clock_rate: 48000 })");
  const PayloadFormats sent(leg, LegDirection::from_sbc);
  const PayloadFormats received(leg, LegDirection::to_sbc);
  EXPECT_EQ(received.find_same_encoding(*sent.find_payload_type(96))->payload_type, 111);
  EXPECT_EQ(received.find_telephone_event(48000)->payload_type, 96);
  EXPECT_EQ(received.find_telephone_event(8000)->payload_type, 101);
  EXPECT_EQ(sent.find_telephone_event(48000), nullptr);
}

TEST(PayloadFormats, OnlyParametersThatChangeThePayloadLayoutDistinguishEncodings) {
  const proto::Leg leg = parse_leg(R"(
      codec { name: 'AMR-WB' payload_type: 96 clock_rate: 16000 format_parameters: 'octet-align=0' }
      other_codecs { name: 'AMR-WB' payload_type: 97 clock_rate: 16000 format_parameters: 'max-red=0; octet-align=1' }
      sent_codecs { name: 'AMR-WB' payload_type: 96 clock_rate: 16000 format_parameters: 'octet-align=1' }
      sent_codecs { name: 'AMR-WB' payload_type: 97 clock_rate: 16000 format_parameters: 'mode-set=2' })");
  const PayloadFormats received(leg, LegDirection::to_sbc);
  EXPECT_EQ(received.find_same_encoding(leg.sent_codecs(0))->payload_type, 97);
  EXPECT_EQ(received.find_same_encoding(leg.sent_codecs(1))->payload_type, 96);
}

}  // namespace
}  // namespace pomona
