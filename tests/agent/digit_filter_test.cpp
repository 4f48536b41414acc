#include "agent/digit_filter.hpp"

#include <gtest/gtest.h>

namespace pomona::agent {
namespace {

constexpr std::uint8_t kEventType = 101;

DigitFilter make_filter(PartyRoute& route, bool has_tone_output) {
  proto::Codec codec;
  codec.set_name("telephone-event");
  codec.set_payload_type(kEventType);
  codec.set_clock_rate(48000);
  Party party;
  party.sent_codecs = {codec};
  route.types_to_engine[kEventType] = kEventType;
  return {
      party, {{codec, kEventType}}, has_tone_output ? DigitFilter::Output::tones : DigitFilter::Output::events, route};
}

// Returns whether a pause replaces a packet of the digit 5 with a new timestamp that follows `previous_event`.
bool inserts_pause(const packet::TelephoneEvent& previous_event, bool has_marker) {
  PartyRoute route{};
  DigitFilter filter = make_filter(route, /*has_tone_output=*/true);

  std::array<std::uint8_t, packet::kRtpHeaderSize + packet::kTelephoneEventSize> buffer{};
  const auto filter_event = [&](const packet::RtpHeader& header, const packet::TelephoneEvent& event) {
    packet::write_telephone_event(packet::write_rtp_header(buffer.data(), header), event);
    return filter.filter_input(buffer, kEventType, TimePoint{});
  };
  filter_event({false, kEventType, 1, 0}, previous_event);
  return !std::ranges::equal(filter_event({has_marker, kEventType, 2, UINT16_MAX}, {5, false, 10, 960}), buffer);
}

TEST(DigitFilter, InsertsNoPauseBetweenTheSegmentsOfADigit) {
  EXPECT_FALSE(inserts_pause({5, false, 10, UINT16_MAX}, /*has_marker=*/false));
}

TEST(DigitFilter, InsertsAPauseAfterAnEndPacketOrBeforeAMarkerOrAnotherCode) {
  EXPECT_TRUE(inserts_pause({5, true, 10, UINT16_MAX}, /*has_marker=*/false));
  EXPECT_TRUE(inserts_pause({5, false, 10, UINT16_MAX}, /*has_marker=*/true));
  EXPECT_TRUE(inserts_pause({6, false, 10, UINT16_MAX}, /*has_marker=*/false));
}

TEST(DigitFilter, DropsAudioOfAnotherSsrcOnlyDuringATone) {
  for (const bool has_tone_output : {false, true}) {
    PartyRoute route{};
    DigitFilter filter = make_filter(route, has_tone_output);
    std::array<std::uint8_t, packet::kRtpHeaderSize + packet::kTelephoneEventSize> buffer{};
    packet::write_telephone_event(packet::write_rtp_header(buffer.data(), {true, kEventType, 1, 0, Ssrc{2}}),
                                  {5, false, 10, 960});
    filter.filter_input(buffer, kEventType, TimePoint{});
    packet::write_rtp_header(buffer.data(), {false, 0, 1, 0, Ssrc{1}});
    EXPECT_EQ(filter.filter_input(buffer, 0, TimePoint{} + 20ms).empty(), has_tone_output);
    EXPECT_FALSE(filter.filter_input(buffer, 0, TimePoint{} + DigitFilter::kDigitTimeout).empty());
  }
}

}  // namespace
}  // namespace pomona::agent
