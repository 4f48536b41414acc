// The audio of a new pin or a new leg is sent before its anchor is committed.
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class RepinTest : public testing::Test, protected StreamHarness {
 protected:
  void SetUp() override {
    send_audio(first_source, 10);
    repin_call();
    commits_at_once = false;
    advance_time(40ms);
  }
  void TearDown() override { EXPECT_EQ(find_violation(), ""); }

  void send_first_packet() { ASSERT_EQ(send_packet(second_source.make_audio(context.now)), Verdict::forward); }

  Source first_source{Ssrc{1}, 100, 5000};
  Source second_source{Ssrc{2}, 60'000, 77};
};

TEST_F(RepinTest, AudioPrecedesTheCommitOfItsAnchor) {
  const TestPacket first_packet = second_source.make_audio(context.now);
  EXPECT_FALSE(stream.is_late_or_duplicate(first_packet.header, context));
  ASSERT_EQ(send_packet(first_packet), Verdict::forward);
  EXPECT_TRUE(stream.is_late_or_duplicate(first_packet.header, context));
  EXPECT_EQ(send_packet(first_packet), Verdict::late_or_duplicate);
  advance_time(20ms);
  const TestPacket second_packet = second_source.make_audio(context.now);
  EXPECT_FALSE(stream.is_late_or_duplicate(second_packet.header, context));
  EXPECT_EQ(send_packet(second_packet), Verdict::forward);
  EXPECT_FALSE(stream.is_proposal_awaited());

  commit_proposal();
  send_audio(second_source, 1);
  ASSERT_EQ(output.size(), 13U);
  EXPECT_EQ(get_sequence_step(12), 1);
  EXPECT_EQ(get_timestamp_step(12), 160);
  EXPECT_TRUE(output[10].header.marker);
  EXPECT_FALSE(output[11].header.marker);
  EXPECT_EQ(get_sequence_step(10), 1);
  EXPECT_EQ(get_sequence_step(11), 1);
  EXPECT_EQ(get_timestamp_step(10), 320);
  EXPECT_EQ(get_timestamp_step(11), 160);
}

TEST_F(RepinTest, OvertakenPacketIsDroppedAfterAFurtherPinHasCanceledTheAnchor) {
  const TestPacket overtaken_packet = second_source.make_audio(context.now - 20ms);
  send_first_packet();
  repin_call();
  advance_time(60ms);
  EXPECT_EQ(send_packet(overtaken_packet), Verdict::late_or_duplicate);
  EXPECT_EQ(send_packet(second_source.make_audio(context.now)), Verdict::forward);
}

TEST_F(RepinTest, AudioStopsAtTheEndOfTheCommittedWindow) {
  send_audio(second_source, 1500, 5ms);
  EXPECT_TRUE(stream.is_proposal_awaited());
  EXPECT_GT(output.size(), 10U + kSequenceWindow);
  EXPECT_LT(output.size(), 1000U);
  take_over();
  commits_at_once = true;
  send_audio(second_source, 5);
}

TEST_F(RepinTest, EarlyAudioStopsAtTheEndOfTheCommittedWindow) {
  for (int index = 0; index < 20; ++index) send_packet(second_source.make_audio(context.now + index * 20ms));
  EXPECT_EQ(output.size(), 10U + kTimestampWindow / 20ms);
  take_over();
  commits_at_once = true;
  advance_time(400ms);
  send_audio(second_source, 2);
}

TEST_F(RepinTest, ReorderedAudioKeepsItsOrder) {
  send_audio(second_source, 2);
  const TestPacket late_packet = second_source.make_audio(context.now + 20ms);
  send_audio(second_source, 1, 40ms);
  send_packet(late_packet);
  ASSERT_EQ(output.size(), 14U);
  EXPECT_EQ(get_sequence_step(13), 1);
}

TEST_F(RepinTest, ADigitAndTheAudioAfterItWaitForTheAnchor) {
  send_audio(second_source, 2);
  send_digit(second_source, 5, 0, 2);
  send_audio(second_source, 1);
  EXPECT_EQ(output.size(), 12U);
  EXPECT_TRUE(stream.is_proposal_awaited());
  commit_proposal();
  EXPECT_EQ(output.size(), 16U);
  EXPECT_EQ(list_digits(), "5");
}

TEST_F(RepinTest, ASecondSourceOfThePinWaitsForItsAnchor) {
  send_audio(second_source, 2);
  commit_proposal();
  EXPECT_EQ(send_packet(Source{Ssrc{3}}.make_audio(context.now)), Verdict::hold);
}

TEST_F(RepinTest, AStandbyWithoutTheAnchorDropsAudioThatMayHaveBeenOvertaken) {
  send_audio(second_source, 2);
  const TestPacket late_packet = second_source.make_audio(context.now + 20ms);
  send_audio(second_source, 1, 40ms);
  advance_time(kWaitTimeout);
  ASSERT_EQ(output.size(), 13U);
  take_over();
  EXPECT_EQ(send_packet(late_packet), Verdict::late_or_duplicate);
}

TEST_F(RepinTest, ASwitchoverDuringTheCommitContinuesWithoutAStep) {
  for (const Replication replication :
       {Replication::never, Replication::before_final_report, Replication::after_final_report}) {
    StreamHarness harness;
    harness.context.reports_positions = true;
    harness.send_audio(first_source, 10);
    harness.repin_call();
    harness.commits_at_once = false;
    harness.send_audio(second_source, 3);
    harness.switch_over(replication);
    harness.send_audio(second_source, 2);
    ASSERT_EQ(harness.output.size(), 15U);
    EXPECT_EQ(harness.get_sequence_step(13), 1);
    EXPECT_EQ(harness.find_violation(), "");
  }
}

TEST_F(RepinTest, ANewActiveThatHasAPositionNeedsNoCommitEither) {
  StreamHarness harness;
  harness.context.reports_positions = true;
  harness.send_audio(first_source, 10);
  harness.commits_at_once = false;
  for (int count = 1; count <= 3; ++count) {
    harness.take_over();
    harness.repin_call();
    harness.send_audio(second_source, 3);
    // The second takeover finds no position, because this relay has reported none under its local anchor.
    EXPECT_EQ(harness.output.size(), 13U);
  }
  EXPECT_LE(harness.get_sequence_step(10), 25);
  EXPECT_EQ(harness.find_violation(), "");
}

TEST_F(RepinTest, SourceThatGoesOnUnderTheNewPinRepeatsNoAudio) {
  const TestPacket duplicate{.header = output.at(8).header};
  EXPECT_EQ(send_packet(duplicate), Verdict::late_or_duplicate);
  EXPECT_EQ(send_packet(first_source.make_audio(context.now)), Verdict::forward);
}

TEST_F(RepinTest, SourceThatRestartsItsCountersUnderTheNewPinIsHeardAfter100Ms) {
  advance_time(60ms);
  EXPECT_EQ(send_packet({.header = output.at(0).header}), Verdict::forward);
}

TEST_F(RepinTest, AStandbyWithoutTheAnchorStartsAboveTheFirstPacket) {
  send_first_packet();
  take_over();
  commits_at_once = true;
  send_audio(second_source, 3);
  EXPECT_GT(get_sequence_step(11), 1);
}

TEST_F(RepinTest, AStandbyWithTheAnchorContinues) {
  send_first_packet();
  take_over(/*has_pending_proposal=*/true);
  send_audio(second_source, 2);
  EXPECT_EQ(get_sequence_step(11), 1);
}

TEST_F(RepinTest, AFurtherRepinContinuesAfterTheFirstPacket) {
  send_first_packet();
  repin_call();
  commits_at_once = true;
  send_audio(first_source, 2);
  EXPECT_EQ(get_sequence_step(11), 1);
}

TEST_F(RepinTest, UncommittedPacketsStayInsideTheWindow) {
  // Each adds a ptime to the timestamp, although no time passes.
  for (int count = 0; count < 20; ++count) {
    send_packet(second_source.make_audio(context.now));
    repin_call();
  }
  EXPECT_EQ(output.size(), 10U + kTimestampWindow / 20ms);
  take_over();
  commits_at_once = true;
  send_audio(second_source, 2);
}

TEST_F(RepinTest, ANewClockRateWaitsForTheAnchor) {
  parameters.payload_types = make_payload_types(16'000);
  stream.set_parameters(parameters);
  EXPECT_EQ(send_packet(second_source.make_audio(context.now)), Verdict::hold);
}

TEST_F(RepinTest, APendingCheckpointIsNotTakenForTheAnchor) {
  advance_time(5s);
  ASSERT_TRUE(proposal);
  EXPECT_EQ(send_packet(second_source.make_audio(context.now)), Verdict::hold);
}

TEST_F(RepinTest, AnEngineWithTheSameSsrcContinuesADigit) {
  commits_at_once = true;
  send_audio(first_source, 2);
  second_source.ssrc = first_source.ssrc;
  const StreamTime start_time = context.now + 20ms;
  for (int index = 0; index < 12; ++index) {
    advance_time(20ms);
    if (index == 4) repin_call();
    send_packet((index < 4 ? first_source : second_source).make_event(5, start_time, index));
  }
  EXPECT_EQ(count_digits(), 1);
}

TEST_F(RepinTest, ANewActiveWithoutAPositionWaitsForTheAnchor) {
  take_over();
  repin_call();
  EXPECT_EQ(send_packet(second_source.make_audio(context.now)), Verdict::hold);
}

// The pin has not changed, so it does not exclude the previous source.
TEST_F(RepinTest, AnAnchorWithoutAPinIsNotTakenForARepin) {
  StreamHarness harness;
  harness.send_packet(first_source.make_event(5, harness.context.now, 0));
  ASSERT_EQ(harness.output.size(), 1U);
  harness.advance_time(40ms);
  EXPECT_EQ(harness.send_packet(first_source.make_audio(harness.context.now)), Verdict::hold);
}

TEST_F(RepinTest, AProvisionalWindowWaitsForTheAnchor) {
  take_over();
  repin_call();
  send_packet(second_source.make_audio(context.now));
  // The window stays provisional, and its one timestamp is still unused.
  expire_held_packets();
  commit_proposal();
  repin_call();
  EXPECT_EQ(send_packet(first_source.make_audio(context.now)), Verdict::hold);
}

class InitialWindowTest : public testing::Test, protected StreamHarness {
 protected:
  void SetUp() override {
    context.reports_positions = true;
    install_initial_mapping();
    commits_at_once = false;
  }
  void TearDown() override { EXPECT_EQ(find_violation(), ""); }

  Source source{Ssrc{1}, 65'530, 5000};
};

TEST_F(InitialWindowTest, FirstAudioNeedsNoCommit) {
  advance_time(30s);
  EXPECT_FALSE(stream.has_mapping());
  EXPECT_FALSE(proposal);
  send_audio(source, 100);
  ASSERT_EQ(output.size(), 100U);
  EXPECT_TRUE(output[0].header.marker);
  commits_at_once = true;
  send_audio(source, 3000);
  EXPECT_EQ(commit_count, 2);
  for (std::size_t index = 1; index < output.size(); ++index) ASSERT_EQ(get_sequence_step(index), 1);
  EXPECT_EQ(stream.find_source(context).value().packet_count, 3100U);
}

TEST_F(InitialWindowTest, ASuccessorWithoutTheAnchorStartsAboveThatAudio) {
  for (int count = 0; count < 3; ++count) {
    commits_at_once = count == 2;
    send_audio(source, 20);
    take_over();
    source = {Ssrc{2U + count}, 7, 7};
  }
  EXPECT_GE(output.size(), 36U);
}

TEST_F(InitialWindowTest, FirstAudioWaitsForItsAnchorWhileTheControlThreadRuns) {
  context.control_stall_time = context.now + 1s;
  send_audio(source, 2);
  EXPECT_TRUE(output.empty());
  EXPECT_TRUE(stream.is_proposal_awaited());
  commit_proposal();
  EXPECT_EQ(output.size(), 2U);
}

TEST_F(InitialWindowTest, FirstAudioNeedsNoCommitForAsLongAsTheControlThreadIsStalled) {
  const StreamTime stall_time = context.control_stall_time = context.now + 50ms;
  send_audio(source, 4);
  ASSERT_EQ(output.size(), 4U);
  EXPECT_EQ(output[0].time, stall_time);
  context.control_stall_time = context.now + 1s;
  send_audio(source, 1);
  EXPECT_EQ(output.size(), 4U);
  commit_proposal();
  ASSERT_EQ(output.size(), 5U);
  EXPECT_EQ(get_sequence_step(4), 1);
}

TEST_F(InitialWindowTest, ASuccessorDropsFirstAudioOnlyIfItsPredecessorMayHaveStalled) {
  take_over();
  commits_at_once = true;
  EXPECT_EQ(send_packet(source.make_audio(context.now)), Verdict::late_or_duplicate);
  context.may_predecessor_have_stalled = false;
  send_audio(source, 1);
  EXPECT_EQ(output.size(), 1U);
}

TEST_F(InitialWindowTest, ALegThatWasSilentThroughATakeoverNeedsNoCommit) {
  advance_time(1s);
  take_over();
  advance_time(1s);
  send_audio(source, 5);
  EXPECT_EQ(output.size(), 5U);
  commit_proposal();
  EXPECT_EQ(stream.find_source(context).value().packet_count, 5U);
}

TEST_F(InitialWindowTest, AnotherClockRateWaitsForTheAnchor) {
  parameters.payload_types = make_payload_types(source.clock_rate = 48'000);
  stream.set_parameters(parameters);
  send_audio(source, 1);
  EXPECT_TRUE(output.empty());
  commits_at_once = true;
  send_audio(source, 4);
  EXPECT_EQ(output.size(), 5U);
}

TEST_F(InitialWindowTest, AFirstDigitIsHeardOnce) {
  commits_at_once = true;
  send_digit(source, 5);
  send_audio(source, 2);
  EXPECT_EQ(list_digits(), "5");
  EXPECT_EQ(output.size(), 14U);
}

}  // namespace
}  // namespace pomona::continuity
