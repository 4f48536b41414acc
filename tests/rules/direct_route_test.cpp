#include "rules/direct_route.hpp"

#include <gtest/gtest.h>

#include <functional>

namespace pomona::rules {
namespace {

proto::Codec make_codec(const std::string& name, std::uint32_t payload_type, std::uint32_t clock_rate = 8000) {
  proto::Codec codec;
  codec.set_name(name);
  codec.set_payload_type(payload_type);
  codec.set_clock_rate(clock_rate);
  return codec;
}

class DirectRouteTest : public testing::Test {
 protected:
  DirectRouteTest() {
    call.mutable_service()->set_type(proto::Service::TYPE_BRIDGE);
    for (proto::Leg* leg : {&first, &second}) {
      *leg->mutable_codec() = make_codec("PCMU", 0);
      leg->set_dtmf_payload_type(101);
      leg->set_ptime_ms(20);
    }
  }

  void add_codecs(const proto::Codec& first_codec, const proto::Codec& second_codec) {
    *first.add_other_codecs() = first_codec;
    *second.add_other_codecs() = second_codec;
  }

  proto::Call call;
  proto::Leg& first = *call.add_legs();
  proto::Leg& second = *call.add_legs();
};

TEST_F(DirectRouteTest, EachServiceAndEachConversionNeedsAnEngine) {
  EXPECT_FALSE(needs_engine(call));
  const std::vector<std::function<void(proto::Call&)>> changes{
      [](proto::Call& copy) { copy.set_requires_engine(true); },
      [](proto::Call& copy) { copy.set_may_need_conversion(true); },
      [](proto::Call& copy) { copy.mutable_service()->set_type(proto::Service::TYPE_ECHO); },
      [](proto::Call& copy) { copy.mutable_service()->set_record(true); },
      [](proto::Call& copy) { copy.mutable_service()->set_engine_parameters("x"); },
      [](proto::Call& copy) { *copy.mutable_legs(1)->mutable_codec() = make_codec("PCMA", 8); },
      [](proto::Call& copy) { *copy.mutable_legs(0)->add_other_codecs() = make_codec("CN", 13); },
      [](proto::Call& copy) { *copy.mutable_legs(1)->add_other_codecs() = make_codec("G722", 9); },
      [](proto::Call& copy) { copy.mutable_legs(1)->set_dtmf_payload_type(0); },
      [](proto::Call& copy) { copy.mutable_legs(1)->set_ptime_ms(30); }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    proto::Call copy = call;
    changes[index](copy);
    EXPECT_TRUE(needs_engine(copy)) << "index=" << index;
  }
}

TEST_F(DirectRouteTest, LegsMayDifferInWhatTheOtherDoesNotSend) {
  *second.add_other_codecs() = make_codec("G722", 9);
  *second.add_sent_codecs() = second.codec();
  second.set_ptime_ms(30);
  first.set_sent_ptime_ms(30);
  second.set_sent_ptime_ms(20);
  EXPECT_FALSE(needs_engine(call));
}

TEST_F(DirectRouteTest, AmrNeedsTheSamePayloadLayout) {
  add_codecs(make_codec("AMR", 97), make_codec("amr", 97));
  EXPECT_FALSE(needs_engine(call));
  second.mutable_other_codecs(0)->set_format_parameters("octet-align=1");
  EXPECT_TRUE(needs_engine(call));
}

TEST_F(DirectRouteTest, RenumbersUpToEightPayloadTypes) {
  second.set_dtmf_payload_type(96);
  for (std::uint32_t index = 0; index < 7; ++index) {
    add_codecs(make_codec(std::to_string(index), 102 + index), make_codec(std::to_string(index), 112 + index));
  }
  EXPECT_FALSE(needs_engine(call));
  EXPECT_EQ(map_payload_types(call, 0)->map_payload_type(101), 96);
  EXPECT_EQ(map_payload_types(call, 0)->map_payload_type(0), 0);
  EXPECT_EQ(map_payload_types(call, 1)->map_payload_type(118), 108);
  add_codecs(make_codec("7", 109), make_codec("7", 119));
  EXPECT_TRUE(needs_engine(call));
}

TEST_F(DirectRouteTest, RedundancyNeedsEqualPayloadTypes) {
  add_codecs(make_codec("red", 99), make_codec("red", 99));
  EXPECT_FALSE(needs_engine(call));
  second.set_dtmf_payload_type(96);
  EXPECT_TRUE(needs_engine(call));
}

}  // namespace
}  // namespace pomona::rules
