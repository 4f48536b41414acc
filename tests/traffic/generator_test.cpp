#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "lab/traffic/leg_table.hpp"
#include "packet/rtcp.hpp"

namespace pomona::lab {
namespace {

class Generator : public testing::Test {
 protected:
  struct SentPacket {
    TimePoint time;
    std::vector<std::uint8_t> bytes;

    packet::RtpHeader get_header() const { return packet::parse_rtp(bytes)->header; }
    Bytes get_payload() const { return packet::parse_rtp(bytes)->payload; }
  };

  LegRecord& start_leg(const CallProfile& profile) {
    LegRecord& leg = legs.create_leg(profile, make_stream_id(profile.call, 1, Direction::to_border), {});
    legs.start_leg(leg, now);
    return leg;
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;)
      now = std::min(legs.send_due_packets(now), end_time);
  }

  static constexpr TimePoint kStartTime{5000s};
  TimePoint now = kStartTime;
  std::deque<SentPacket> packets;
  std::deque<SentPacket> reports;
  RecordStore store{RecordStore::Retention::discard};
  LegTable legs{1023, 1, store, [this](const LegRoute&, bool is_rtcp, std::size_t size) {
                  return (is_rtcp ? reports : packets)
                      .emplace_back(SentPacket{now, std::vector<std::uint8_t>(size)})
                      .bytes.data();
                }};
};

// The codec index, ptime, payload size and timestamp step.
class CodecGenerator : public Generator, public testing::WithParamInterface<std::array<std::uint32_t, 4>> {};

TEST_P(CodecGenerator, SendsTaggedPayloadsOfRealSize) {
  const auto [codec_index, ptime_ms, payload_size, timestamp_step] = GetParam();
  const CallNumber call{kCallNumberLimit - 1};
  start_leg({.call = call, .codec_index = codec_index, .ptime_ms = ptime_ms, .interval_us = ptime_ms * 1000});
  advance_time(1s);
  ASSERT_NEAR(packets.size(), 1000.0 / ptime_ms, 1.5);
  EXPECT_EQ(packets[2].get_payload().size(), payload_size);
  EXPECT_EQ(packets[2].get_header().timestamp - packets[1].get_header().timestamp, timestamp_step);
  const PayloadTag tag = read_payload_tag(packets[2].get_payload(), now + 100s);
  EXPECT_EQ(tag, (PayloadTag{make_stream_id(call, 1, Direction::to_border), 1023, 2, tag.send_time}));
  EXPECT_LT(std::chrono::abs(tag.send_time - packets[2].time), 17us);
}

INSTANTIATE_TEST_SUITE_P(
    Codecs, CodecGenerator,
    testing::ValuesIn(std::vector<std::array<std::uint32_t, 4>>{
        {0, 20, 160, 160}, {2, 30, 240, 240}, {3, 10, 10, 80}, {4, 20, 62, 320}, {5, 20, 80, 960}}));

TEST_F(Generator, ScaledStreamHasConsecutiveSequenceNumbersAndRealTimestamps) {
  // The interval exceeds the range of the timing wheel.
  start_leg({.interval_us = 10'000'000});
  advance_time(40s);
  ASSERT_GE(packets.size(), 4U);
  EXPECT_EQ(packets[2].time - packets[1].time, 10s);
  EXPECT_EQ(packets[2].get_header().sequence_number - packets[1].get_header().sequence_number, 1);
  EXPECT_EQ(packets[2].get_header().timestamp - packets[1].get_header().timestamp, 80'000U);
}

TEST_F(Generator, SendsAtOnceAndThenSpreadsThePhases) {
  for (std::uint32_t index = 0; index < 2000; ++index) start_leg({.call = CallNumber{index}});
  advance_time(100ms);
  EXPECT_EQ(std::ranges::count(packets, kStartTime, &SentPacket::time), 2000);
  for (Duration time = 60ms; time < 80ms; time += 1ms) {
    EXPECT_NEAR(std::ranges::count(packets, kStartTime + time, &SentPacket::time), 100, 40);
  }
}

TEST_F(Generator, TalkspurtsHaveTheRequestedShareAndAMeanOfOneSecond) {
  start_leg({.silence_fraction = 0.6F});
  advance_time(2000s);
  EXPECT_NEAR(packets.size(), 40'000, 2000);
  EXPECT_NEAR(std::ranges::count_if(packets, [](const SentPacket& packet) { return packet.get_header().marker; }), 800,
              10);
}

TEST_F(Generator, DigitsRepeatTheirTimestampAndEndThreeTimes) {
  const LegRecord& leg = start_leg({.dtmf_per_minute = 2});
  advance_time(100min);
  std::set<std::uint32_t> timestamps;
  std::size_t end_count = 0;
  for (const SentPacket& packet : packets) {
    if (packet.get_header().payload_type != 101) continue;
    timestamps.insert(packet.get_header().timestamp);
    end_count += packet::parse_telephone_event(packet.get_payload())->is_end ? 1 : 0;
  }
  const StreamSchedule schedule(leg.sender.get_profile(), get_reverse_stream(leg.checker.get_stream()));
  EXPECT_EQ(timestamps.size(), schedule.list_digits({kStartTime + 500ms, now}).size());
  EXPECT_NEAR(timestamps.size(), 200, 45);
  EXPECT_EQ(end_count, 3 * timestamps.size());
}

TEST_F(Generator, EachSourceEndsWithAGoodbye) {
  start_leg({.source_changes_per_minute = 10});
  advance_time(20min);
  std::set<Ssrc> sources;
  for (const SentPacket& packet : packets) sources.insert(packet.get_header().ssrc);
  std::size_t goodbye_count = 0;
  for (const SentPacket& report : reports) {
    const packet::RtcpCompound compound = packet::parse_rtcp(report.bytes).value();
    for (const packet::RtcpPacket& rtcp : compound) goodbye_count += rtcp.type == packet::RtcpType::goodbye ? 1 : 0;
  }
  EXPECT_NEAR(sources.size(), 200, 45);
  EXPECT_EQ(goodbye_count, sources.size() - 1);
  EXPECT_NEAR(reports.size() - goodbye_count, 240, 20);
}

TEST_F(Generator, BothCountersWrapSoonAfterTheOrigin) {
  const TimePoint origin = kStartTime + 40s;
  start_leg({.interval_us = 400'000, .wrap_origin_ms = origin.time_since_epoch() / 1ms});
  advance_time(100s);
  const auto sequence_wrap =
      std::ranges::is_sorted_until(packets, {}, [](const auto& packet) { return packet.get_header().sequence_number; });
  const auto timestamp_wrap =
      std::ranges::is_sorted_until(packets, {}, [](const auto& packet) { return packet.get_header().timestamp; });
  for (const auto& wrap : {sequence_wrap, timestamp_wrap}) {
    ASSERT_NE(wrap, packets.end());
    EXPECT_TRUE((TimeRange{origin + 1s, origin + 36s}.contains(wrap->time)));
  }
}

TEST_F(Generator, SendsLateMediaAndThenReusesTheLeg) {
  LegRecord& leg = start_leg({.late_media_us = 100'000});
  advance_time(1s);
  packets.clear();
  LegTable::end_leg(leg, now);
  legs.release_leg(leg);
  advance_time(1s);
  EXPECT_EQ(packets.size(), 5U);
  EXPECT_EQ(&start_leg({}), &leg);
}

}  // namespace
}  // namespace pomona::lab
