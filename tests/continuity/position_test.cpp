// Reported positions, which make the step small when relay and source change together.
#include <gtest/gtest.h>

#include "continuity/position_message.hpp"
#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class ReportingHarness : public StreamHarness {
 public:
  ReportingHarness() { context.reports_positions = true; }

  // Returns the index of the first packet after the failure.
  std::size_t fail_relay_and_engine(StreamTime takeover_delay = 30ms) {
    const std::size_t index = output.size();
    context.now += takeover_delay;
    take_over();
    repin_call();
    source = {Ssrc{to_underlying(source.ssrc) + 1}, 7, source.timestamp_origin + 123'456'789};
    send_packet(source.make_audio(context.now));
    return index;
  }

  StreamTime get_timestamp_lead(std::size_t index) const {
    return to_stream_time(get_timestamp_step(index), 8000) - (output.at(index).time - output.at(index - 1).time);
  }

  Source source{Ssrc{1}, 65500, 1000};
};

class PositionTest : public testing::Test, protected ReportingHarness {
 protected:
  void TearDown() override { EXPECT_EQ(find_violation(), ""); }
};

TEST(JointFailure, StepIsSmallAtAnyInstant) {
  for (const std::uint16_t ptime_ms : {10, 20, 60}) {
    for (int packet_count = 1; packet_count < 30; ++packet_count) {
      for (const StreamTime silence : {0ms, 70ms, 1000ms, 60'000ms}) {
        SCOPED_TRACE(fmt::format("ptime_ms={} packet_count={} silence={}", ptime_ms, packet_count, silence.count()));
        ReportingHarness harness;
        harness.parameters.ptime_ms = ptime_ms;
        harness.repin_call();
        for (int round = 0; round < 3; ++round) {
          harness.send_audio(harness.source, packet_count);
          harness.advance_time(silence);
          const std::size_t index = harness.fail_relay_and_engine(15ms + round * 20ms);
          ASSERT_LE(harness.get_sequence_step(index), 25);
          ASSERT_LE(harness.get_timestamp_lead(index), 12ms);
        }
        ASSERT_EQ(harness.find_violation(), "");
      }
    }
  }
}

TEST_F(PositionTest, LeadStaysSmallWithADriftingClock) {
  for (const int drift_ticks : {-1, 1}) {
    // 125 ppm for 50 minutes.
    for (int index = 0; index < 3000; ++index, source.timestamp_origin += drift_ticks) send_audio(source, 50);
    EXPECT_LE(get_timestamp_lead(fail_relay_and_engine()), 20ms);
  }
  EXPECT_LT(commit_count, 20);
}

TEST_F(PositionTest, ExpiredPositionIsNotUsed) {
  send_audio(source, 50);
  delivers_reports = false;
  send_audio(source, 100, 10ms);
  EXPECT_GT(get_sequence_step(fail_relay_and_engine()), 25);
}

TEST_F(PositionTest, PositionOfAnEpochBeforeThePreviousOneIsNotUsed) {
  send_audio(source, 50);
  take_over();
  context.reports_positions = false;
  source.sequence_number += 100;
  send_audio(source, 1);
  EXPECT_GT(get_sequence_step(fail_relay_and_engine()), 25);
}

TEST_F(PositionTest, PacketBeyondAPositionWaitsForACommit) {
  send_audio(source, 50);
  advance_time(2s);
  source.sequence_number += 100;
  commits_at_once = false;
  send_audio(source, 2);
  EXPECT_EQ(output.size(), 50U);
  EXPECT_TRUE(stream.is_proposal_awaited());
  commits_at_once = true;
  advance_time(0ms);
  EXPECT_EQ(output.size(), 52U);
  EXPECT_LE(get_sequence_step(fail_relay_and_engine()), 25);
}

TEST_F(PositionTest, WithoutCommitsAStreamResumesWhenItsPositionsExpire) {
  send_audio(source, 50);
  advance_time(2s);
  source.sequence_number += 100;
  commits_at_once = false;
  send_audio(source, kPositionLifetime / 20ms + 2);
  EXPECT_EQ(output.back().time, context.now);
}

TEST_F(PositionTest, StepBackDuringAnOutageIsNotForwarded) {
  for (const int lost_count : {0, 2, 10, 40, 43, 45}) {
    for (const int step : {-45, -4}) {
      const std::size_t packet_count = output.size();
      send_audio(source, 103);
      context.now += lost_count * 20ms;
      source.sequence_number += lost_count + step;
      take_over();
      send_audio(source, 10);
      EXPECT_GE(output.size(), packet_count + 112);
    }
  }
}

TEST_F(PositionTest, SequenceRestartAfterAHoldWithATakeoverIsNotForwarded) {
  for (const bool is_switchover : {true, false}) {
    send_audio(source, 400);
    advance_time(1500ms);
    is_switchover ? switch_over() : take_over();
    advance_time(1500ms);
    source.sequence_number -= 400;
    send_audio(source, 50);
  }
  EXPECT_EQ(output.size(), 900U);
}

TEST_F(PositionTest, TimestampStepBackDuringATakeoverIsNotForwarded) {
  for (int packet_count = 100; packet_count < 105; ++packet_count) {
    for (const StreamTime step : {40ms, 60ms, 100ms, 200ms, 400ms}) {
      send_audio(source, packet_count * 10 + 1);
      context.now += 20ms;
      ++source.sequence_number;
      take_over();
      source.timestamp_origin -= to_ticks(step, 8000);
      send_audio(source, 10);
    }
  }
  EXPECT_EQ(output.back().time, context.now);
}

TEST_F(PositionTest, StepBackDuringAnOutageOfTwoEpochsIsNotForwarded) {
  send_audio(source, 104);
  take_over();
  advance_time(41 * 20ms);
  take_over();
  source.sequence_number += 41 - 45;
  send_audio(source, 10);
  EXPECT_EQ(output.size(), 114U);
}

TEST_F(PositionTest, OvertakenPacketDoesNotResumeAStream) {
  for (int round = 0; round < 10; ++round) {
    send_audio(source, 20);
    const TestPacket late_packet = source.make_audio(context.now + 20ms);
    send_audio(source, 1, 40ms);
    advance_time(20ms);
    round % 2 == 0 ? take_over() : switch_over();
    send_packet(late_packet);
    send_audio(source, 1, 0ms);
  }
  EXPECT_EQ(output.size(), 220U);
  EXPECT_EQ(commit_count, 1);
}

TEST_F(PositionTest, PacketsBehindTheReportedOneAreNoRestart) {
  send_audio(source, 20);
  const std::array late_packets{source.make_audio(context.now + 20ms), source.make_audio(context.now + 40ms)};
  advance_time(40ms);
  send_audio(source, 6);
  take_over();
  for (const TestPacket& packet : late_packets) send_packet(packet);
  advance_time(100ms);
  EXPECT_EQ(output.size(), 26U);
}

TEST_F(PositionTest, AudioThatTheFirstDigitAfterATakeoverHasOvertakenIsLate) {
  send_audio(source, 20);
  take_over();
  advance_time(400ms);
  const TestPacket late_packet = source.make_audio(context.now);
  send_digit(source, 1, 0, 1);
  send_packet(late_packet);
  send_digit(source, 1, 2);
  send_audio(source, 5);
  EXPECT_EQ(output.size(), 37U);
  for (std::size_t index = 1; index < output.size(); ++index) EXPECT_GE(get_timestamp_step(index), 0) << index;
}

TEST_F(PositionTest, SwitchoverWithinADigitLosesNoPacketOfASourceWithAFastClock) {
  source.clock_rate = 16000;
  send_audio(source, 50);
  const StreamTime start_time = context.now + 20ms;
  for (int index = 0; index < 12; ++index) {
    advance_time(20ms);
    if (index == 4) switch_over();
    send_packet(source.make_event(1, start_time, index));
    send_packet(source.make_audio(context.now));
  }
  advance_time(100ms);
  EXPECT_EQ(output.size(), 74U);
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(PositionTest, SwitchoverLosesNoReorderedPacketOfAnInsertedDigit) {
  send_audio(source, 50);
  Source event_source{Ssrc{2}};
  const StreamTime start_time = context.now + 20ms;
  send_digit(event_source, 1, 0, 3);
  const TestPacket late_packet = event_source.make_event(1, start_time, 4);
  switch_over();
  advance_time(40ms);
  send_packet(event_source.make_event(1, start_time, 5));
  send_packet(late_packet);
  advance_time(100ms);
  EXPECT_EQ(output.size(), 56U);
}

TEST_F(PositionTest, RecoverySendsNoOvertakenPacketOfASourceWithAFastClock) {
  source.clock_rate = 16000;
  send_audio(source, 50);
  const TestPacket late_packet = source.make_audio(context.now + 20ms);
  send_audio(source, 1, 40ms);
  advance_time(15ms);
  take_over();
  context.predecessor_clock_lead.reset();
  advance_time(5ms);
  EXPECT_EQ(send_packet(late_packet), Verdict::late_or_duplicate);
  send_audio(source, 10);
  EXPECT_EQ(output.size(), 60U);
}

TEST_F(PositionTest, ClockThatStopsAtATakeoverRepeatsNoTimestamp) {
  send_audio(source, 23);
  context.now += 20ms;
  take_over();
  for (int index = 0; index < 10; ++index) {
    source.timestamp_origin -= 160;
    send_audio(source, 1, index == 0 ? 0ms : 20ms);
  }
  EXPECT_EQ(output.size(), 33U);
}

TEST_F(PositionTest, SwitchoverHandsOverTheExactPosition) {
  send_audio(source, 23);
  const TestPacket late_packet = source.make_audio(context.now + 20ms);
  send_audio(source, 1, 40ms);
  switch_over();
  send_packet(late_packet);
  send_audio(source, 5);
  switch_over();
  source = {Ssrc{2}, 7, 8};
  send_audio(source, 2);
  ASSERT_EQ(output.size(), 32U);
  for (std::size_t index = 1; index < output.size(); ++index) {
    EXPECT_EQ(get_sequence_step(index), 1);
    EXPECT_NEAR(get_timestamp_step(index), 160, 16);
  }
}

TEST(Position, CommitThatCrossesTheFinalReportCostsNoPacket) {
  using Replication = StreamHarness::Replication;
  for (const Replication replication : {Replication::before_final_report, Replication::after_final_report}) {
    // Bit 0: the active has installed the mapping. Bit 1: the mapping is of a new source, and otherwise a checkpoint.
    for (int variant = 0; variant < 4; ++variant) {
      ReportingHarness harness;
      Source& source = harness.source;
      harness.send_audio(source, 23);
      harness.commits_at_once = false;
      if ((variant & 2) != 0) source = {Ssrc{2}, 7, 8};
      source.timestamp_origin += 640;
      harness.send_audio(source, 1);
      ASSERT_TRUE(harness.proposal);
      if ((variant & 1) != 0) harness.stream.install_mapping(*harness.proposal);
      harness.advance_time(1ms);
      harness.switch_over(replication);
      harness.commits_at_once = true;
      const TestPacket late_packet = source.make_audio(harness.context.now + 19ms);
      harness.send_audio(source, 1, 39ms);
      harness.send_packet(late_packet);
      harness.send_audio(source, 5);
      SCOPED_TRACE(fmt::format("replication={} variant={}", to_underlying(replication), variant));
      ASSERT_EQ(harness.output.size(), 31U);
      for (std::size_t index = 1; index < 31; ++index) EXPECT_EQ(harness.get_sequence_step(index), 1) << index;
      EXPECT_EQ(harness.find_violation(), "");
    }
  }
}

TEST_F(PositionTest, LaterCommitDoesNotRenewTheFinalReportOfACanceledSwitchover) {
  send_audio(source, 23);
  report_final_position();
  delivers_reports = false;
  for (std::uint32_t ssrc = 2; ssrc < 5; ++ssrc) {
    source.ssrc = Ssrc{ssrc};
    send_audio(source, 5);
  }
  take_over();
  context.follows_switchover = true;
  source.ssrc = Ssrc{5};
  send_audio(source, 5);
  EXPECT_EQ(output.size(), 43U);
  EXPECT_EQ(find_violation(), "");
}

TEST_F(PositionTest, PacketsThatWaitAtASwitchoverDoNotPrecedeAnySentOne) {
  commits_at_once = false;
  send_audio(source, 1);
  advance_time(30ms);
  switch_over(Replication::before_final_report);
  ASSERT_TRUE(proposal);
  EXPECT_FALSE(stream.precedes_sent_packet(source.make_audio(context.now - 10ms).header, context));
}

TEST_F(PositionTest, AudioWhoseCountersHaveSteppedBackWithADigitDoesNotPrecedeASentPacket) {
  source.clock_rate = 4000;
  send_audio(source, 50);
  switch_over();
  commits_at_once = false;
  advance_time(20ms);
  source.sequence_number -= 45;
  send_packet(source.make_event(1, context.now, 0));
  const TestPacket audio = source.make_audio(context.now);
  EXPECT_FALSE(stream.precedes_sent_packet(audio.header, context));
  commit_proposal();
  EXPECT_FALSE(stream.precedes_sent_packet(audio.header, context));
}

TEST_F(PositionTest, SwitchoverWithinADigitLosesNoPacketIfReorderedAudioNeedsANewAnchor) {
  send_audio(source, 23);
  const StreamTime start_time = context.now + 20ms;
  advance_time(20ms);
  send_packet(source.make_event(1, start_time, 0));
  source.timestamp_origin += 8000;
  const TestPacket late_packet = source.make_audio(context.now);
  source.timestamp_origin -= 8000;
  switch_over();
  for (int index = 1; index < 12; ++index) {
    advance_time(20ms);
    send_packet(source.make_event(1, start_time, index));
    if (index == 1) send_packet(late_packet);
  }
  EXPECT_EQ(output.size(), 36U);
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(PositionTest, DigitWithoutItsStartStaysBehindReorderedAudioAfterASwitchover) {
  send_audio(source, 23);
  switch_over();
  const TestPacket late_packet = source.make_audio(context.now + 20ms);
  const StreamTime start_time = context.now + 40ms;
  ++source.sequence_number;
  advance_time(60ms);
  send_packet(source.make_event(1, start_time, 1));
  send_packet(late_packet);
  advance_time(100ms);
  ASSERT_EQ(output.size(), 25U);
  EXPECT_EQ(get_timestamp_step(23), 160);
  EXPECT_EQ(get_timestamp_step(24), 160);
}

TEST_F(PositionTest, SwitchoverNeedsNoEarlierReport) {
  context.reports_positions = false;
  send_audio(source, 4);
  const TestPacket late_packet = source.make_audio(context.now + 20ms);
  switch_over();
  send_audio(source, 1, 40ms);
  send_packet(late_packet);
  EXPECT_EQ(output.size(), 6U);
}

TEST_F(PositionTest, SilenceIsCommittedDespiteFrequentTakeovers) {
  for (const bool reports_positions : {true, false}) {
    context.reports_positions = reports_positions;
    send_audio(source, 3000);
    for (int round = 0; round < 90; ++round) {
      advance_time(reports_positions ? 1s : 2s);
      take_over();
    }
    EXPECT_LT(get_sequence_step(fail_relay_and_engine()), 1500);
  }
}

TEST_F(PositionTest, SilenceIsCommittedByAnActiveThatChecksItOnlyOnce) {
  context.reports_positions = false;
  send_audio(source, 3000);
  for (int count = 0; count < 140; ++count) {
    advance_time(500ms);
    take_over();
  }
  EXPECT_LT(get_sequence_step(fail_relay_and_engine()), 3000);
}

TEST_F(PositionTest, OnePacketPerSecondSurvivesRepeatedFailovers) {
  for (const bool reports_positions : {true, false}) {
    context.reports_positions = reports_positions;
    for (int round = 0; round < 60; ++round) {
      const std::size_t packet_count = output.size();
      round % 3 == 2 ? repin_call() : take_over();
      send_audio(source, 1 + round % 2, 1s);
      ASSERT_EQ(output.size(), packet_count + 1 + round % 2) << round;
    }
  }
}

TEST_F(PositionTest, ExportedStateSkipsNoPacketAfterASwitchover) {
  send_audio(source, 100);
  switch_over();
  SteadyState state = stream.export_steady_state({context.now}).value();
  const auto translate_packet = [&](const packet::RtpHeader& header) {
    SteadyPacket packet{to_underlying(header.ssrc), header.timestamp, header.sequence_number, 160};
    return translate_steady_packet(state, packet, context.now.count(), context.predecessor_end_time.count());
  };
  const packet::RtpHeader first = source.make_audio(context.now + 20ms).header;
  context.now += 40ms;
  const packet::RtpHeader second = source.make_audio(context.now).header;
  EXPECT_FALSE(translate_packet(second));
  EXPECT_TRUE(translate_packet(first));
  EXPECT_TRUE(translate_packet(second));
}

TEST_F(PositionTest, ExportedStateOfAStandbyResumesTheStream) {
  send_audio(source, 100);
  take_over();
  SteadyState state = stream.export_steady_state({context.now}).value();
  const auto translate_packet = [&](int sequence_change) {
    source.sequence_number += sequence_change;
    const packet::RtpHeader header = source.make_audio(context.now).header;
    SteadyPacket packet{to_underlying(header.ssrc), header.timestamp, header.sequence_number, 160};
    return translate_steady_packet(state, packet, context.now.count(), context.predecessor_end_time.count());
  };
  context.now += 60ms;
  EXPECT_FALSE(translate_packet(-20));
  EXPECT_TRUE(translate_packet(21));
  stream.import_steady_state(state, context);
  send_audio(source, 1);
  EXPECT_EQ(get_sequence_step(100), 4);
  // Like the packet count, it includes the three packets that the outage has lost.
  EXPECT_EQ(stream.find_source(context)->octet_count, 104U * 160);
  EXPECT_EQ(commit_count, 1);
}

TEST(PositionMessage, IsValidOnlyUnchangedAndFromItsSource) {
  const Authenticator key("secret", kPositionKeyPurpose);
  constexpr Ipv4Address kSource{7};
  const PositionReply reply{{Incarnation{5}, TimePoint{3s}, 1, 2}, 9s, Epoch{4}, 3};
  const EncodedPositionMessage encoded_reply = encode_position_message(reply, kSource, key);
  EXPECT_EQ(decode_position_message({encoded_reply.data(), encoded_reply.size()}, kSource, key),
            PositionMessage(reply));
  PositionBatch batch{Epoch{4}};
  batch.positions.assign(batch.positions.capacity(),
                         {LegSlot{77}, {{5ms, 6, 7}, 8, ReportKind::final_packet, 9}, true});
  EncodedPositionMessage encoded = encode_position_message(batch, kSource, key);
  const Bytes payload{encoded.data(), encoded.size()};
  EXPECT_EQ(decode_position_message(payload, kSource, key), PositionMessage(batch));
  EXPECT_FALSE(decode_position_message(payload, Ipv4Address{8}, key));
  EXPECT_FALSE(decode_position_message(payload, kSource, Authenticator("other", kPositionKeyPurpose)));
  ++encoded[100];
  EXPECT_FALSE(decode_position_message(payload, kSource, key));
}

}  // namespace
}  // namespace pomona::continuity
