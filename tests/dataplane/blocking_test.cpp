#include <gtest/gtest.h>

#include "control/packet_filter.hpp"
#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

constexpr std::uint8_t kEventType = 101;
constexpr std::uint8_t kRedundancyType = 100;

class BlockingTest : public testing::Test, protected RelayHarness {
 protected:
  BlockingTest() {
    leg.remote_payload_types.add_payload_type(kEventType, {8000, true});
    block_type(kEventType);
  }

  void block_type(std::optional<std::uint8_t> payload_type) {
    PacketFilter filter;
    filter.redundancy_types.set(kRedundancyType);
    if (payload_type) filter.blocked_types.set(*payload_type);
    leg.filter = payload_type ? std::make_shared<PacketFilter>(filter) : nullptr;
    submit_command(leg);
  }

  Frame make_frame(std::uint8_t payload_type, const Frame& payload, std::uint32_t timestamp = 0, bool marker = false) {
    return make_remote_frame(leg,
                             test::make_rtp({marker, payload_type, sequence_number++, timestamp, Ssrc{9}}, payload));
  }

  bool is_forwarded(const Frame& frame) {
    sent.to_engine.clear();
    receive_frame(frame);
    return !sent.to_engine.empty();
  }

  // Sends the packet with `index` of a digit, and waits for a ptime.
  bool is_event_forwarded(std::uint32_t timestamp, int index) {
    const bool result = is_forwarded(make_frame(kEventType, make_event(7, 160 * (index + 1)), timestamp, index == 0));
    advance_time(20ms);
    return result;
  }

  // `redundant_block` has `redundant_type`, and precedes the primary block by `offset` timestamp units.
  bool is_redundancy_forwarded(std::uint32_t timestamp, std::uint8_t primary_type, const Frame& primary_block,
                               std::uint8_t redundant_type, const Frame& redundant_block, int offset) {
    Frame payload{static_cast<std::uint8_t>(0x80 | redundant_type), static_cast<std::uint8_t>(offset >> 6),
                  static_cast<std::uint8_t>(offset << 2), static_cast<std::uint8_t>(redundant_block.size()),
                  primary_type};
    for (const Frame* block : {&redundant_block, &primary_block})
      std::ranges::copy(*block, std::back_inserter(payload));
    const bool result = is_forwarded(make_frame(kRedundancyType, payload, timestamp));
    advance_time(20ms);
    return result;
  }

  static Frame make_event(std::uint8_t code, int duration) {
    Frame payload(packet::kTelephoneEventSize);
    packet::write_telephone_event(payload.data(), {code, false, 10, static_cast<std::uint16_t>(duration)});
    return payload;
  }

  SetLeg leg = make_leg(4);
  std::uint16_t sequence_number = 0;
};

TEST_F(BlockingTest, DropsOnlyTheBlockedTypeAndCountsItAsReceived) {
  activate_relay();
  EXPECT_TRUE(is_forwarded(make_frame(0, Frame(160))));
  EXPECT_FALSE(is_event_forwarded(160, 0));
  block_type(0);
  EXPECT_FALSE(is_forwarded(make_frame(0, Frame(160), 320)));
  EXPECT_TRUE(is_event_forwarded(480, 0));
  EXPECT_EQ(get_drop_count(DropReason::blocked), 2U);
  submit_command(QueryLegStatistics{1, leg.slot});
  EXPECT_EQ(get_events<LegStatisticsReply>().at(0).statistics.received_packet_count, 4U);
}

TEST_F(BlockingTest, DropsRedundancyThatContainsABlockedType) {
  activate_relay();
  EXPECT_TRUE(is_forwarded(make_frame(kRedundancyType, {0x80, 0, 0, 1, 0, kEventType, kEventType})));
  EXPECT_FALSE(is_forwarded(make_frame(kRedundancyType, {0x80 | kEventType, 0, 0, 4, 0, 7, 10, 0, 160, 1})));
  EXPECT_FALSE(is_forwarded(make_frame(kRedundancyType, {0x80, 0, 0, 1, kEventType, 1, 7, 10, 0, 160})));
}

TEST_F(BlockingTest, DigitThatBeginsDuringABlockStaysBlocked) {
  activate_relay();
  EXPECT_FALSE(is_event_forwarded(0, 0));
  block_type(std::nullopt);
  for (int index = 1; index < 30; ++index) EXPECT_FALSE(is_event_forwarded(0, index));
  EXPECT_TRUE(is_event_forwarded(8000, 0));
}

TEST_F(BlockingTest, DigitInRedundancyStaysBlockedAndSoDoItsRepetitions) {
  activate_relay();
  const auto is_digit_forwarded = [&](int index) {
    return is_redundancy_forwarded(0, kEventType, make_event(7, 160 * index), kEventType, make_event(7, 160), 0);
  };
  EXPECT_FALSE(is_digit_forwarded(1));
  block_type(std::nullopt);
  for (int index = 2; index < 10; ++index) EXPECT_FALSE(is_digit_forwarded(index));
  advance_time(320ms);
  EXPECT_FALSE(is_redundancy_forwarded(4000, kEventType, make_event(8, 160), kEventType, make_event(7, 1440), 4000));
  EXPECT_FALSE(is_redundancy_forwarded(4160, 0, Frame(160), kEventType, make_event(7, 1440), 4160));
  EXPECT_TRUE(is_redundancy_forwarded(4320, 0, Frame(160), 0, Frame(160), 160));
  EXPECT_TRUE(is_redundancy_forwarded(4480, kEventType, make_event(9, 160), kEventType, make_event(8, 160), 480));
}

TEST_F(BlockingTest, RedundancyDoesNotRepeatBlockedAudio) {
  block_type(0);
  activate_relay();
  EXPECT_FALSE(is_redundancy_forwarded(160, 0, Frame(160), 0, Frame(160), 160));
  block_type(std::nullopt);
  advance_time(5ms);
  EXPECT_FALSE(is_redundancy_forwarded(320, 0, Frame(160), 0, Frame(160), 160));
  EXPECT_TRUE(is_redundancy_forwarded(480, 0, Frame(160), 0, Frame(160), 160));
}

TEST_F(BlockingTest, LongDigitStaysBlockedInItsNextSegment) {
  activate_relay();
  EXPECT_FALSE(is_forwarded(make_frame(kEventType, make_event(7, 65440))));
  block_type(std::nullopt);
  for (int index = 1; index < 20; ++index) EXPECT_FALSE(is_event_forwarded(UINT16_MAX, index));
  EXPECT_TRUE(is_event_forwarded(UINT16_MAX + 3520, 0));
}

TEST_F(BlockingTest, NewActiveBlocksHeldFramesAndTheRestOfAnEarlierDigit) {
  receive_from_peer(make_frame(kEventType, {7, 10, 0, 160}));
  dataplane.set_lease(kEpoch, TimePoint::max());
  submit_command(SetRole{.is_active = true, .epoch = kEpoch, .follows_switchover = true});
  EXPECT_EQ(get_drop_count(DropReason::blocked), 1U);
  block_type(std::nullopt);
  EXPECT_FALSE(is_event_forwarded(8000, 4));
  EXPECT_FALSE(is_event_forwarded(8000, 4));
  EXPECT_TRUE(is_event_forwarded(16000, 1));
}

TEST_F(BlockingTest, NextLegInTheSlotHasNoBlock) {
  activate_relay();
  EXPECT_FALSE(is_event_forwarded(0, 0));
  submit_command(ClearLeg{leg.slot});
  block_type(std::nullopt);
  EXPECT_TRUE(is_event_forwarded(0, 1));
}

}  // namespace
}  // namespace pomona::dataplane
