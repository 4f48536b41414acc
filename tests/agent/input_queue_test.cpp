#include "agent/input_queue.hpp"

#include <gmock/gmock.h>

#include <random>

#include "tests/engine/relay_messages.hpp"

namespace pomona::test {
namespace {

using testing::ElementsAre;

// Sends one packet every 10 ms toward a transcoder, and returns the original numbers of those that it gets.
std::vector<int> transcode_packets(const std::vector<int>& numbers) {
  Route route{.parties = {{.closes_gaps = 1}}};
  agent::InputQueue queue;
  std::vector<int> received;
  const auto receive_packet = [&](std::size_t /*party_index*/, Bytes bytes) {
    const packet::RtpHeader header = packet::parse_rtp(bytes).value().header;
    EXPECT_EQ(header.sequence_number, static_cast<std::uint16_t>(numbers[0] + received.size()));
    received.push_back(static_cast<int>(header.timestamp));
  };
  TimePoint now;
  for (const int number : numbers) {
    const packet::RtpHeader header{.sequence_number = static_cast<std::uint16_t>(number),
                                   .timestamp = static_cast<std::uint32_t>(number)};
    queue.add_packet({{.epoch = Epoch{1}}, make_rtp(header, Buffer(160))}, now += 10ms);
    queue.release_packets(route, now, receive_packet);
  }
  queue.release_packets(route, now + 1s, receive_packet);
  EXPECT_TRUE(queue.is_empty());
  return received;
}

TEST(InputQueue, NoPacketFollowsAnEventUntilTheTranscoderHasSentItOrATimeout) {
  proto::Codec events;
  events.set_name("telephone-event");
  events.set_payload_type(101);
  events.set_clock_rate(8000);
  Route route{.parties = {{.closes_gaps = 1}}};
  route.parties[0].types_to_engine[101] = route.parties[0].types_from_engine[101] = 101;
  agent::DigitFilter filter({{events}, {events}}, {{events, 101}}, agent::DigitFilter::Output::events,
                            route.parties[0]);
  agent::InputQueue queue;
  const TimePoint start_time(1h);
  Buffer bytes;
  for (std::uint16_t number = 0; number < 5; ++number) {
    bytes = make_rtp({.payload_type = 101, .sequence_number = number}, Buffer{5, 10, 0, 160});
    queue.add_packet({{.epoch = Epoch{1}}, bytes}, start_time);
  }
  const auto count_packets = [&](Duration time) {
    int count = 0;
    queue.release_packets(route, start_time + time, [&](std::size_t /*party_index*/, Bytes /*bytes*/) { ++count; },
                          {&filter, 1});
    return count;
  };
  EXPECT_EQ(count_packets(0ms), 1);
  EXPECT_EQ(count_packets(150ms), 0);
  ASSERT_TRUE(filter.filter_output(bytes));
  filter.confirm_event();
  EXPECT_EQ(count_packets(150ms), 1);
  EXPECT_EQ(count_packets(400ms), 3);
}

TEST(InputQueue, RestoresTheOrderAcrossTheWraparound) {
  EXPECT_THAT(transcode_packets({65534, 1, 0, 65535, 2}), ElementsAre(65534, 65535, 0, 1, 2));
}

TEST(InputQueue, AcceptsAMissingPacketThatArrivesAtTheTimeout) {
  EXPECT_THAT(transcode_packets({50, 52, 53, 54, 51}), ElementsAre(50, 51, 52, 53, 54));
}

TEST(InputQueue, ClosesGapsAndDropsLateAndRepeatedPackets) {
  EXPECT_THAT(transcode_packets({50, 52, 53, 54, 55, 51, 55, 20, 56, 58}), ElementsAre(50, 52, 53, 54, 55, 56, 58));
}

TEST(InputQueue, KeepsEveryPacketOfARestartedStream) {
  EXPECT_THAT(transcode_packets({50, 51, 6, 7, 8, 9000, 9001}), ElementsAre(50, 51, 6, 7, 8, 9000, 9001));
}

TEST(InputQueue, LatePacketsWithConsecutiveNumbersAreNoRestart) {
  EXPECT_THAT(transcode_packets({50, 21, 51, 52, 20, 53}), ElementsAre(50, 51, 52, 53));
  EXPECT_THAT(transcode_packets({50, 20, 21, 22, 23, 51, 52}), ElementsAre(50, 51, 52));
  EXPECT_THAT(transcode_packets({50, 23, 22, 21, 20}), ElementsAre(50));
}

// SIPp replays a recorded digit with its recorded counters.
TEST(InputQueue, KeepsARestartThatStepsBackByAFewPackets) {
  EXPECT_THAT(transcode_packets({50, 51, 52, 53, 50, 51, 52, 53}), ElementsAre(50, 51, 52, 53, 50, 51, 52, 53));
}

TEST(InputQueue, DropsALatePacketFromBeforeARestart) {
  EXPECT_THAT(transcode_packets({50, 51, 9000, 52, 9001, 49, 9002}), ElementsAre(50, 51, 9000, 9001, 9002));
}

TEST(InputQueue, KeepsTheNumbersOfTwoInterleavedSourcesConsecutive) {
  Route route{.parties = {{.closes_gaps = 1}}};
  agent::InputQueue queue;
  std::vector<int> numbers;
  for (const auto& [ssrc, number] : {std::pair<Ssrc, std::uint16_t>{Ssrc{1}, 50},
                                     {Ssrc{2}, 7},
                                     {Ssrc{1}, 51},
                                     {Ssrc{2}, 8},
                                     {Ssrc{1}, 50},
                                     {Ssrc{1}, 52}}) {
    queue.add_packet({{.epoch = Epoch{1}}, make_rtp({.sequence_number = number, .ssrc = ssrc}, Buffer(160))}, {});
    queue.release_packets(route, {}, [&](std::size_t /*party_index*/, Bytes bytes) {
      numbers.push_back(packet::parse_rtp(bytes).value().header.sequence_number);
    });
  }
  EXPECT_THAT(numbers, ElementsAre(50, 51, 51, 52, 52));
}

TEST(InputQueue, LimitsABurstAndLeavesNoGapInTheNumbers) {
  Route route{.parties = {{.closes_gaps = 1}}};
  agent::InputQueue queue;
  int received_count = 0;
  for (std::uint16_t number = 0; number <= 400; ++number) {
    const TimePoint now(number < 400 ? 0ms : 20ms);
    queue.add_packet({{.epoch = Epoch{1}}, make_rtp({.sequence_number = number}, Buffer(160))}, now);
    queue.release_packets(route, now, [&](std::size_t /*party_index*/, Bytes bytes) {
      EXPECT_EQ(packet::parse_rtp(bytes).value().header.sequence_number, received_count++);
    });
  }
  EXPECT_EQ(received_count, 101);
}

TEST(InputQueue, SeparatesThePacketsOfABurst) {
  Route route{.parties = {{.closes_gaps = 1, .min_input_interval_ns = 2ms / 1ns}}};
  agent::InputQueue queue;
  for (const std::uint16_t number : {50, 51, 53, 54}) {
    queue.add_packet({{.epoch = Epoch{1}}, make_rtp({.sequence_number = number}, Buffer(160))}, TimePoint(1s));
  }
  int received_count = 0;
  for (const auto& [time, expected_count] : {std::pair{0ms, 1}, {2ms, 2}, {29ms, 2}, {30ms, 3}, {31ms, 3}, {32ms, 4}}) {
    queue.release_packets(route, TimePoint(1s + time),
                          [&](std::size_t /*party_index*/, Bytes /*bytes*/) { ++received_count; });
    EXPECT_EQ(received_count, expected_count);
  }
}

TEST(InputQueue, SeparatesAllPacketsOfTheLongestBurstOfBothParties) {
  constexpr PartyRoute kParty{.closes_gaps = 1, .min_input_interval_ns = 2ms / 1ns};
  constexpr int kPacketCount = kMaxBurstDurationMs / kMinPacketDurationMs;
  Route route{.parties = {kParty, kParty}};
  agent::InputQueue queue;
  std::array<int, 2> received_counts{};
  const auto count_packet = [&](std::size_t party_index, Bytes /*bytes*/) { ++received_counts.at(party_index); };
  for (const std::uint8_t leg_index : {0, 1}) {
    for (int index = 0; index < kPacketCount; ++index) {
      queue.add_packet({{.leg_index = leg_index, .epoch = Epoch{1}},
                        make_rtp({.sequence_number = static_cast<std::uint16_t>(index)}, Buffer(80))},
                       TimePoint(1s));
      queue.release_packets(route, TimePoint(1s), count_packet);
    }
  }
  for (int count = 1; count <= kPacketCount; ++count) {
    ASSERT_THAT(received_counts, ElementsAre(count, count));
    queue.release_packets(route, TimePoint(1s + count * 2ms), count_packet);
  }
}

TEST(InputQueue, EmptiesAfterRandomSequenceNumbersSourcesAndEpochs) {
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    Route route{.parties = {{.closes_gaps = 1, .min_input_interval_ns = 2ms / 1ns}, {.closes_gaps = 1}}};
    agent::InputQueue queue;
    TimePoint now(1s);
    const auto release_packets = [&] {
      queue.release_packets(route, now, [](std::size_t /*party_index*/, Bytes /*bytes*/) {});
    };
    for (std::uint32_t count = 0; count < 200; ++count) {
      const packet::RtpHeader header{.sequence_number = static_cast<std::uint16_t>(count - random() % (2 << seed % 9)),
                                     .ssrc = static_cast<Ssrc>(random() % (1 + seed % 4))};
      queue.add_packet({{.leg_index = static_cast<std::uint8_t>(random() % 2), .epoch = Epoch{1 + count / 90}},
                        make_rtp(header, Buffer(160))},
                       now += 1ms * (random() % (1 + seed % 50)));
      release_packets();
    }
    for (const TimePoint end_time = now + 1s; now < end_time; now += 10ms) release_packets();
    ASSERT_TRUE(queue.is_empty()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace pomona::test
