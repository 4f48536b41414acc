// Open bugs of irregular streams. docs/media.md lists them under "Limits".
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class StreamLimitTest : public testing::Test, protected StreamHarness {
 protected:
  StreamLimitTest() {
    context.reports_positions = true;
    send_audio(source, 23);
  }

  Source source{Ssrc{1}, 100, 1000};
  Source second_source{Ssrc{2}, 7, 8};
};

TEST_F(StreamLimitTest, KnownIssueCountersThatRestartJustBehindThemselvesLoseAudio) {
  source.sequence_number -= 10;
  source.timestamp_origin -= 10 * 160;
  send_audio(source, 50);
  advance_time(200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output.size(), 73U), "output.size()");
}

TEST_F(StreamLimitTest, KnownIssueSequenceStepExceeds25AfterASlowElection) {
  context.now += 330ms;
  take_over();
  repin_call();
  send_audio(second_source, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(get_sequence_step(23), 25), "get_sequence_step");
}

TEST_F(StreamLimitTest, KnownIssueSequenceStepOfASilentStreamExceeds25) {
  advance_time(330ms);
  context.now += 140ms;
  take_over();
  repin_call();
  send_audio(second_source, 1);
  EXPECT_LE(get_sequence_step(23), 29);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(get_sequence_step(23), 25), "get_sequence_step");
}

TEST_F(StreamLimitTest, KnownIssueReorderedBacklogDoublesADigit) {
  const StreamTime start_time = context.now + 20ms;
  send_digit(source, 1, 0, 0);
  const TestPacket late_packet = source.make_event(1, start_time, 1);
  advance_time(40ms);
  send_packet(source.make_event(1, start_time, 2));
  advance_time(580ms);
  send_packet(late_packet);
  for (int index = 3; index < 12; ++index) send_packet(source.make_event(1, start_time, index));
  send_audio(source, 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_digits(), "1"), R"("11")");
}

// An engine that detects tones sends the rest of one as a new event.
TEST_F(StreamLimitTest, KnownIssueDigitThatANewEngineStartsAgainIsDoubled) {
  send_digit(source, 1, 0, 3);
  advance_time(40ms);
  repin_call();
  send_digit(second_source, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_digits(), "1"), R"("11")");
}

// The new engine's first packet repeats the digit's latest duration, so it is dropped and starts no commit.
TEST_F(StreamLimitTest, KnownIssueDrainDuringADigitDelaysItsNextPacketByACommit) {
  const StreamTime start_time = context.now + 20ms;
  send_digit(source, 1, 0, 1);
  advance_time(19ms);
  repin_call();
  ASSERT_EQ(send_packet(second_source.make_event(1, start_time, 1)), Verdict::late_or_duplicate);
  advance_time(20ms);
  commits_at_once = false;
  const std::size_t packet_count = output.size();
  send_packet(second_source.make_event(1, start_time, 2));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output.size(), packet_count + 1), "output.size()");
  commits_at_once = true;
  advance_time(20ms);
  EXPECT_EQ(output.size(), packet_count + 1);
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(StreamLimitTest, KnownIssueReplayOfADigitWhoseEndWasLostIsMergedWithIt) {
  const StreamTime start_time = context.now + 20ms;
  for (const int packet_count : {9, 12}) {
    Source recording = second_source;
    for (int index = 0; index < packet_count; ++index) {
      advance_time(20ms);
      send_packet(recording.make_event(1, start_time, index));
    }
    send_audio(source, 10);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_digits(), "11"), R"("1")");
}

TEST_F(StreamLimitTest, KnownIssueDigitAfterOneWithoutAStartLosesItsFirstPackets) {
  send_digit(second_source, 1, 3);
  send_audio(source, 20);
  const std::size_t packet_count = output.size();
  Source third_source{Ssrc{3}, 70, 80};
  send_digit(third_source, 1);
  advance_time(100ms);
  EXPECT_EQ(list_digits(), "11");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output.size(), packet_count + 12), "output.size()");
}

TEST_F(StreamLimitTest, KnownIssueTakeoverLosesAReorderedPacket) {
  context.now += 15ms;
  take_over();
  const TestPacket late_packet = source.make_audio(context.now + 5ms);
  send_audio(source, 1, 25ms);
  send_packet(late_packet);
  advance_time(100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output.size(), 25U), "output.size()");
}

TEST_F(StreamLimitTest, KnownIssueClockThatStopsJustAfterATakeoverRepeatsATimestamp) {
  const TestPacket packet = source.make_audio(context.now);
  advance_time(2ms);
  take_over();
  advance_time(18ms);
  send_packet(packet);
  advance_time(200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(find_violation(), ""), "timestamp step 0");
}

}  // namespace
}  // namespace pomona::continuity
