// The first packet under a new pin is sent before its anchor is committed.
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

TEST_F(RepinTest, OnlyTheFirstPacketPrecedesTheAnchor) {
  const TestPacket first_packet = second_source.make_audio(context.now);
  EXPECT_FALSE(stream.is_late_or_duplicate(first_packet.header, context));
  ASSERT_EQ(send_packet(first_packet), Verdict::forward);
  EXPECT_TRUE(stream.is_late_or_duplicate(first_packet.header, context));
  EXPECT_EQ(send_packet(first_packet), Verdict::hold);
  advance_time(20ms);
  const TestPacket second_packet = second_source.make_audio(context.now);
  EXPECT_FALSE(stream.is_late_or_duplicate(second_packet.header, context));
  EXPECT_EQ(send_packet(second_packet), Verdict::hold);

  commit_proposal();
  ASSERT_EQ(output.size(), 12U);
  EXPECT_TRUE(output[10].header.marker);
  EXPECT_FALSE(output[11].header.marker);
  EXPECT_EQ(get_sequence_step(10), 1);
  EXPECT_EQ(get_sequence_step(11), 1);
  EXPECT_EQ(get_timestamp_step(10), 320);
  EXPECT_EQ(get_timestamp_step(11), 160);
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
  send_audio(second_source, 2);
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

TEST_F(RepinTest, ANewActiveWaitsForTheAnchor) {
  take_over();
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
  send_packet(second_source.make_audio(context.now));
  // The window stays provisional, and its one timestamp is still unused.
  expire_held_packets();
  commit_proposal();
  repin_call();
  EXPECT_EQ(send_packet(first_source.make_audio(context.now)), Verdict::hold);
}

}  // namespace
}  // namespace pomona::continuity
