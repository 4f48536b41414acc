// Streams that real endpoints send: reordered, in bursts, with a wrong clock, or switching among payload types.
#include <gtest/gtest.h>

#include <random>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class IrregularStreamTest : public testing::Test, protected StreamHarness {
 protected:
  IrregularStreamTest() { context.reports_positions = true; }

  void expect_no_loss(std::size_t packet_count) {
    advance_time(200ms);
    EXPECT_EQ(find_violation(), "");
    ASSERT_EQ(output.size(), packet_count);
    for (std::size_t index = 1; index < packet_count; ++index) ASSERT_EQ(get_sequence_step(index), 1) << index;
  }

  // Sends two packets, the first of them `delay` after the second.
  void send_swapped_pair(StreamTime delay) {
    const TestPacket late_packet = source.make_audio(context.now + 20ms);
    send_audio(source, 1, 40ms);
    advance_time(delay);
    send_packet(late_packet);
  }

  Source source{Ssrc{1}, 65500, 1000};
};

TEST_F(IrregularStreamTest, EveryTenthPacketArrivesAfterItsSuccessor) {
  for (int round = 0; round < 25; ++round) {
    send_audio(source, 8);
    send_swapped_pair(1ms);
  }
  expect_no_loss(250);
  EXPECT_EQ(commit_count, 1);
}

TEST_F(IrregularStreamTest, CompletedWaitDoesNotDelayTheNextSource) {
  for (int round = 0; round < 3; ++round) {
    send_audio(source, 8);
    send_swapped_pair(5ms);
  }
  source = {Ssrc{2}, 7, 8};
  send_audio(source, 1, 15ms);
  EXPECT_EQ(output.size(), 31U);
}

TEST_F(IrregularStreamTest, RestartMayRepeatTheLatestSequenceNumber) {
  send_audio(source, 10);
  --source.sequence_number;
  source.timestamp_origin += 3871;
  send_audio(source, 10);
  expect_no_loss(20);
}

TEST_F(IrregularStreamTest, SourceMayRestartTwiceWithTheSameSequenceNumber) {
  send_audio(source, 50);
  for (int round = 0; round < 3; ++round) {
    source.sequence_number -= 45;
    send_audio(source, 45);
  }
  expect_no_loss(185);
}

TEST_F(IrregularStreamTest, LatePacketDoesNotDisplaceTheFirstPacketOfARestart) {
  send_audio(source, 10, 30ms);
  const TestPacket late_packet = source.make_audio(context.now + 30ms);
  advance_time(30ms);
  send_audio(source, 2, 30ms);
  source = {source.ssrc, 15785, 585'853'828};
  send_audio(source, 1, 30ms);
  advance_time(40ms);
  send_packet(late_packet);
  ++source.sequence_number;
  send_audio(source, 1, 20ms);
  send_audio(source, 5, 30ms);
  EXPECT_EQ(output.size(), 19U);
  EXPECT_EQ(find_violation(), "");
}

TEST_F(IrregularStreamTest, SourceChangeAfterASlowClockIsNoGapOf100Milliseconds) {
  for (int packet_count = 1; packet_count < 20; ++packet_count) {
    // Ends the correction of the previous round's clock.
    send_audio(source, 2000 + packet_count);
    for (int index = 0; index < packet_count; ++index) {
      source.timestamp_origin -= 133;
      send_audio(source, 1);
    }
    source.ssrc = Ssrc{to_underlying(source.ssrc) + 1};
    send_audio(source, 1);
    EXPECT_LT(get_timestamp_step(output.size() - 1), 8 * 100) << packet_count;
  }
}

// The first packet follows the leg's creation at once, so that interval says nothing about the source's ptime.
TEST(IrregularStream, ChangeOfTheClockRateJustAfterASetupWithASlowClockIsNoGap) {
  for (const bool reports_positions : {false, true}) {
    for (int packet_count = 1; packet_count < 10; ++packet_count) {
      StreamHarness harness;
      harness.context.reports_positions = reports_positions;
      harness.parameters.payload_types.add_payload_type(96, {16000, false});
      harness.stream.set_parameters(harness.parameters);
      harness.install_initial_mapping();
      Source source{Ssrc{1}, 100, 1000, 8000 / 6};
      harness.send_audio(source, 1, 1ms);
      harness.send_audio(source, packet_count - 1);
      harness.advance_time(20ms);
      TestPacket packet = source.make_audio(harness.context.now);
      packet.header.payload_type = 96;
      harness.send_packet(packet);
      ASSERT_EQ(harness.output.size(), packet_count + 1);
      for (std::size_t index = 1; index < harness.output.size(); ++index)
        EXPECT_LE(harness.get_timestamp_step(index), 2 * 160) << "packet_count=" << packet_count << " index=" << index;
    }
  }
}

TEST_F(IrregularStreamTest, CopyThatArrivesWhileASlowClockIsCorrectedIsNoRestart) {
  source.clock_rate = 4000;
  send_audio(source, 1);
  commits_at_once = false;
  TestPacket sent_packet;
  TestPacket packet;
  for (Verdict verdict = Verdict::forward; verdict == Verdict::forward;) {
    advance_time(20ms);
    sent_packet = std::exchange(packet, source.make_audio(context.now));
    verdict = send_packet(packet);
  }
  const std::size_t packet_count = output.size();
  // The anchor stays unused.
  expire_held_packets();
  commits_at_once = true;
  advance_time(1ms);
  EXPECT_EQ(send_packet(sent_packet), Verdict::late_or_duplicate);
  expect_no_loss(packet_count);
}

// A successor extrapolates the checkpoint's rate over the outage.
TEST(IrregularStream, SkippedSequenceNumbersDoNotRaiseTheStepAfterAnOutage) {
  for (const int skipped_count : {300, 900}) {
    for (const StreamTime outage : {100ms, 4700ms, 70'000ms}) {
      StreamHarness harness;
      harness.context.reports_positions = true;
      Source source{Ssrc{1}, 100, 1000};
      harness.send_audio(source, 60);
      source.sequence_number += skipped_count;
      harness.send_audio(source, 15);
      harness.context.now += outage;
      harness.take_over();
      harness.repin_call();
      source = {Ssrc{2}, 7, 8};
      harness.send_audio(source, 1, 50ms);
      ASSERT_EQ(harness.output.size(), 76U);
      EXPECT_LE(harness.get_sequence_step(75), outage == 100ms ? 25 : 950 + outage / 20ms)
          << "outage=" << outage.count();
    }
  }
}

TEST_F(IrregularStreamTest, SourceWithHalfTheSignaledPtimeNeedsNoFurtherCheckpoints) {
  send_audio(source, 2000, 10ms);
  const int initial_count = commit_count;
  send_audio(source, 6000, 10ms);
  EXPECT_EQ(commit_count, initial_count);
}

TEST_F(IrregularStreamTest, FastClockIsRecognizedAtItsSecondCorrection) {
  send_audio(source, 1);
  for (int index = 0; index < 100; ++index) {
    source.timestamp_origin += 160;
    send_audio(source, 1);
  }
  expect_no_loss(101);
  EXPECT_LE(output.back().header.timestamp - output.front().header.timestamp, 8U * (2000 + 2 * 80));
}

TEST_F(IrregularStreamTest, OverloadedRelayDoesNotWaitForAMissingPacket) {
  send_audio(source, 10);
  context.is_overloaded = true;
  ++source.sequence_number;
  send_audio(source, 1, 40ms);
  ASSERT_EQ(output.size(), 11U);
  EXPECT_EQ(get_sequence_step(10), 2);
}

TEST_F(IrregularStreamTest, TwoPacketsExchangeTheirArrivalTimes) {
  send_audio(source, 10);
  const std::array packets{source.make_audio(context.now + 20ms), source.make_audio(context.now + 40ms)};
  for (const int index : {1, 0}) {
    advance_time(20ms);
    send_packet(packets[index]);
  }
  expect_no_loss(12);
}

TEST_F(IrregularStreamTest, BurstsOfThreeArriveInAnyOrder) {
  commits_at_once = false;
  std::array order{2, 1, 0};
  for (int round = 0; round < 60; ++round, std::ranges::next_permutation(order)) {
    const std::array packets{source.make_audio(context.now), source.make_audio(context.now + 20ms),
                             source.make_audio(context.now + 40ms)};
    for (const int index : order) send_packet(packets[index]);
    commits_at_once = true;
    advance_time(60ms);
  }
  expect_no_loss(180);
  for (std::size_t index = 1; index < output.size(); ++index) EXPECT_EQ(get_timestamp_step(index), 160);
  EXPECT_LE(commit_count, 3);
}

TEST_F(IrregularStreamTest, LossDelaysOnePacketByTheTimeout) {
  send_audio(source, 10);
  ++source.sequence_number;
  send_audio(source, 1, 40ms);
  send_audio(source, 1);
  EXPECT_EQ(get_sequence_step(10), 2);
  EXPECT_EQ(output.at(10).time, context.now - 20ms + kWaitTimeout);
  EXPECT_EQ(output.at(11).time, context.now);
}

TEST_F(IrregularStreamTest, LongerReorderingCostsOnlyItsFirstPacket) {
  for (int round = 0; round < 10; ++round) {
    send_audio(source, 8);
    send_swapped_pair(30ms);
  }
  EXPECT_EQ(output.size(), 99U);
}

TEST_F(IrregularStreamTest, SkippedPacketIsNoRestartIfItArrivesAfterALongPause) {
  const TestPacket late_packet = source.make_audio(context.now + 20ms);
  send_audio(source, 1, 700ms);
  advance_time(20ms);
  const std::size_t packet_count = output.size();
  send_packet(late_packet);
  advance_time(100ms);
  EXPECT_EQ(output.size(), packet_count);
}

TEST_F(IrregularStreamTest, SkippedPacketsDoNotReplaceAnUnusedAnchor) {
  send_audio(source, 10);
  const std::array late_packets{source.make_audio(context.now + 20ms), source.make_audio(context.now + 40ms)};
  send_audio(source, 1, 60ms);
  commits_at_once = false;
  source.timestamp_origin += 2400;
  send_audio(source, 1, 23ms);
  const std::size_t packet_count = output.size();
  advance_time(1ms);
  for (const TestPacket& packet : late_packets) send_packet(packet);
  commits_at_once = true;
  advance_time(100ms);
  EXPECT_EQ(output.size(), packet_count + 1);
}

TEST_F(IrregularStreamTest, OvertakenDigitDoesNotAdmitTheLateAudioBehindIt) {
  send_audio(source, 10);
  const std::array late_packets{source.make_event(1, context.now + 20ms, 9), source.make_audio(context.now + 220ms)};
  advance_time(220ms);
  send_audio(source, 5);
  send_packet(late_packets[0]);
  advance_time(kWaitTimeout);
  send_packet(late_packets[1]);
  send_audio(source, 5);
  EXPECT_EQ(output.size(), 21U);
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(IrregularStreamTest, OnePacketWithAnotherSsrcCostsNoAudio) {
  send_audio(source, 10);
  const std::size_t packet_count = output.size();
  Source keepalive_source{Ssrc{77}, 7};
  send_audio(keepalive_source, 1, 10ms);
  send_audio(source, 1, 10ms);
  send_audio(source, 20);
  EXPECT_EQ(output.size(), packet_count + 22);
}

TEST_F(IrregularStreamTest, SequenceNumbersStepBackWhileTheClockRunsOn) {
  for (int round = 0; round < 3; ++round) {
    send_audio(source, 50);
    source.sequence_number -= 45;
  }
  expect_no_loss(150);
}

TEST_F(IrregularStreamTest, BothCountersRestartJustBehindThemselves) {
  send_audio(source, 50);
  source.sequence_number -= 33;
  source.timestamp_origin -= 2345;
  send_audio(source, 50);
  expect_no_loss(100);
}

TEST_F(IrregularStreamTest, BothCountersRestartWithinAFewPackets) {
  send_audio(source, 10);
  source.sequence_number -= 4;
  source.timestamp_origin -= 2345;
  send_audio(source, 10);
  expect_no_loss(20);
}

TEST_F(IrregularStreamTest, SparseStreamLosesNoPacketAtARestart) {
  for (int round = 0; round < 3; ++round, source.sequence_number -= 45) send_audio(source, 5, 400ms);
  expect_no_loss(15);
}

TEST_F(IrregularStreamTest, SenderSwitchesAmongCodecsWithDifferentClocks) {
  constexpr std::uint8_t kOpusType = 111;
  parameters.payload_types.add_payload_type(kOpusType, {48000});
  stream.set_parameters(parameters);
  packet::RtpHeader header{.ssrc = source.ssrc};
  for (int index = 0; index < 400; ++index, ++header.sequence_number) {
    const bool is_opus = index / 100 % 2 == 1;
    header.payload_type = is_opus ? kOpusType : index % 2 * 8;
    advance_time(20ms);
    send_packet({header});
    header.timestamp += is_opus ? 960 : 160;
  }
  expect_no_loss(400);
  EXPECT_EQ(commit_count, 7);
}

TEST_F(IrregularStreamTest, OutageDoesNotCountAtAClockRateThatWasNeverUsed) {
  parameters.payload_types.add_payload_type(111, {48000});
  stream.set_parameters(parameters);
  send_audio(source, 10);
  commits_at_once = false;
  TestPacket packet = source.make_audio(context.now + 20ms);
  packet.header.payload_type = 111;
  send_packet(packet);
  context.now += 400ms;
  take_over(/*has_pending_proposal=*/true);
  commits_at_once = true;
  send_audio(source, 10);
  EXPECT_EQ(output.size(), 20U);
  EXPECT_EQ(find_violation(), "");
}

// All audio at the new clock rate expires during the commit of its anchor.
TEST_F(IrregularStreamTest, DigitDoesNotCountAnOutageAtAClockRateThatWasNeverUsed) {
  constexpr std::uint8_t kOpusType = 111;
  parameters.payload_types = PayloadTypeTable(8000);
  parameters.payload_types.add_payload_type(kOpusType, {48000});
  parameters.payload_types.add_payload_type(kEventPayloadType, {48000, true});
  stream.set_parameters(parameters);
  for (const bool resumes_with_opus : {false, true}) {
    send_audio(source, 10);
    const auto set_clock_rate = [&](std::uint32_t clock_rate) {
      source.timestamp_origin += to_ticks(context.now, source.clock_rate) - to_ticks(context.now, clock_rate);
      source.clock_rate = clock_rate;
    };
    const auto send_opus = [&] {
      for (int index = 0; index < 15; ++index) {
        advance_time(20ms);
        TestPacket packet = source.make_audio(context.now);
        packet.header.payload_type = kOpusType;
        send_packet(packet);
      }
    };
    const std::size_t packet_count = output.size();
    commits_at_once = false;
    set_clock_rate(48000);
    send_opus();
    expire_held_packets();
    commits_at_once = true;
    send_digit(source, 5);
    if (!resumes_with_opus) set_clock_rate(8000);
    resumes_with_opus ? send_opus() : send_audio(source, 15);
    EXPECT_EQ(output.size() - packet_count, 12U + 15U);
    EXPECT_EQ(find_violation(), "");
  }
  EXPECT_EQ(list_digits(), "55");
}

TEST_F(IrregularStreamTest, ClockThatStopsInEachSilenceNeedsNoCommitPerTalkspurt) {
  for (int round = 0; round < 100; ++round) {
    send_audio(source, 50);
    advance_time(1s);
    source.timestamp_origin -= 8000;
  }
  expect_no_loss(5000);
  EXPECT_LE(commit_count, 8);
}

TEST_F(IrregularStreamTest, ClockThatStopsInEachDigitLosesNoPacket) {
  for (std::uint8_t code = 0; code < 8; ++code) {
    send_audio(source, 10);
    send_digit(source, code);
    source.timestamp_origin -= 11 * 160;
  }
  send_audio(source, 10);
  EXPECT_EQ(output.size(), 8U * 22 + 10);
  EXPECT_EQ(list_digits(), "01234567");
}

TEST_F(IrregularStreamTest, CorrectionEndsOnceTheClockIsRight) {
  for (int index = 0; index < 50; ++index, source.timestamp_origin -= 160) send_audio(source, 1);
  EXPECT_FALSE(stream.export_steady_state(context));
  send_audio(source, 3000);
  EXPECT_TRUE(stream.export_steady_state(context));
  expect_no_loss(3050);
}

// The negotiated clock rate, the source's timestamp step per 20 ms, and the jitter in milliseconds.
class WrongClockTest : public IrregularStreamTest,
                       public testing::WithParamInterface<std::tuple<std::pair<int, int>, int>> {
 protected:
  WrongClockTest() {
    parameters.payload_types = make_payload_types(clock_rate);
    stream.set_parameters(parameters);
  }

  void send_packets(int packet_count) {
    for (int index = 0; index < packet_count; ++index, ++header.sequence_number) {
      due_time += 20ms;
      advance_time(std::max(
          due_time + 1ms * std::uniform_int_distribution(0, std::get<1>(GetParam()))(random) - context.now, 0ms));
      header.timestamp += std::get<0>(GetParam()).second;
      send_packet({header});
    }
  }

  const int clock_rate = std::get<0>(GetParam()).first;
  packet::RtpHeader header{.ssrc = source.ssrc};
  StreamTime due_time = context.now;
  std::minstd_rand random;
};

TEST_P(WrongClockTest, LosesNoPacketAndNeedsFewCommits) {
  send_packets(30'000);
  expect_no_loss(30'000);
  EXPECT_LE(commit_count, 8);
  // A larger step would be heard as silence.
  const int max_step = std::max(clock_rate / 10, std::get<0>(GetParam()).second);
  for (std::size_t index = 1; index < output.size(); ++index) ASSERT_LE(get_timestamp_step(index), max_step) << index;
}

TEST_P(WrongClockTest, SurvivesTakeoversWithoutACommit) {
  send_packets(3000);
  const int initial_commit_count = commit_count;
  for (int round = 0; round < 3; ++round) {
    switch_over();
    send_packets(53);
  }
  expect_no_loss(3159);
  take_over();
  due_time = context.now;
  send_packets(50);
  EXPECT_EQ(output.size(), 3209U);
  EXPECT_LE(get_sequence_step(3159), 25);
  EXPECT_EQ(find_violation(), "");
  EXPECT_EQ(commit_count, initial_commit_count);
}

INSTANTIATE_TEST_SUITE_P(Clocks, WrongClockTest,
                         testing::Combine(testing::Values(std::pair(48000, 480), std::pair(48000, 160),
                                                          std::pair(8000, 320), std::pair(8000, 0),
                                                          std::pair(8000, 960), std::pair(8000, 150),
                                                          std::pair(8000, 168)),
                                          testing::Values(0, 15)));

}  // namespace
}  // namespace pomona::continuity
