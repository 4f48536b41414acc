#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class StreamTest : public testing::Test, protected StreamHarness {
 protected:
  void TearDown() override { EXPECT_EQ(find_violation(), ""); }

  Source first{Ssrc{11}, 40000, 1'000'000};
  Source second{Ssrc{22}, 100, 5};
};

TEST_F(StreamTest, HoldsFirstPacketsUntilTheAnchorCommits) {
  commits_at_once = false;
  send_audio(first, 3);
  EXPECT_TRUE(output.empty());
  commit_proposal();
  ASSERT_EQ(output.size(), 3U);
  EXPECT_TRUE(output[0].header.marker);
  EXPECT_FALSE(output[1].header.marker);
}

TEST_F(StreamTest, RepeatsAnUnansweredProposal) {
  commits_at_once = false;
  send_audio(first, 1);
  const auto lost_proposal = std::exchange(proposal, {});
  advance_time(2s);
  EXPECT_EQ(proposal, lost_proposal.value());
}

// Asterisk pull request 1277, FreeSWITCH issues 2361 and 146.
TEST(SourceChange, StepsByOnePacketAndTheElapsedTime) {
  for (const std::uint32_t clock_rate : {8000, 16000, 44100, 48000}) {
    for (const std::uint16_t ptime_ms : {10, 20, 30, 60, 120}) {
      for (const std::uint32_t timestamp_origin : {1U << 30, 0U, 1U << 31, UINT32_MAX}) {
        StreamHarness harness;
        harness.parameters.payload_types = make_payload_types(clock_rate);
        harness.parameters.ptime_ms = ptime_ms;
        harness.repin_call();
        Source first{Ssrc{1}, 65530, 77777, clock_rate};
        Source second{Ssrc{2}, 9, timestamp_origin, clock_rate};
        harness.send_audio(first, 10);
        harness.repin_call();
        harness.send_audio(second, 1, 240ms);
        harness.send_audio(second, 9);
        ASSERT_EQ(harness.output.size(), 20U);
        EXPECT_EQ(harness.get_sequence_step(10), 1);
        EXPECT_EQ(harness.get_timestamp_step(10), clock_rate * 240 / 1000);
        EXPECT_TRUE(harness.output[10].header.marker);
        harness.output.erase(harness.output.begin() + 10);
        EXPECT_EQ(harness.find_violation(), "");
      }
    }
  }
}

// rtpengine issue 1483.
TEST_F(StreamTest, ContinuesAfterCountersRestartUnderOneSsrc) {
  send_audio(first, 50);
  for (const int sequence_change : {-39950, -50, 20000}) {
    first.sequence_number += sequence_change;
    first.timestamp_origin -= 8000;
    send_audio(first, 51);
  }
  EXPECT_EQ(output.size(), 203U);
  EXPECT_EQ(get_sequence_step(50), 1);
}

TEST_F(StreamTest, KeepsTheAnchorThroughWraparoundAndStrayPackets) {
  Source source{Ssrc{1}, 65500, UINT32_MAX - 85000};
  Source stray{Ssrc{1}, 30000, 12345};
  for (int round = 0; round < 5; ++round) {
    send_audio(source, 10);
    EXPECT_EQ(send_packet(stray.make_audio(context.now)), Verdict::wait);
    send_audio(source, 10);
  }
  advance_time(1s);
  EXPECT_EQ(output.size(), 100U);
  EXPECT_LT(output.back().header.timestamp, output.front().header.timestamp);
  EXPECT_EQ(commit_count, 1);
}

TEST_F(StreamTest, HidesTimestampJumpsOfOneSourceWithoutLoss) {
  for (const int jump : {0, 1 << 30, -160, -50000}) {
    first.timestamp_origin += jump;
    send_audio(first, 5);
  }
  ASSERT_EQ(output.size(), 20U);
  for (std::size_t index = 1; index < output.size(); ++index) EXPECT_EQ(get_timestamp_step(index), 160);
}

TEST_F(StreamTest, DropsLateAndDuplicatePackets) {
  send_audio(first, 5);
  const std::array late_packets{first.make_audio(context.now + 20ms), first.make_audio(context.now + 40ms)};
  advance_time(60ms);
  const TestPacket packet = first.make_audio(context.now);
  EXPECT_EQ(send_packet(packet), Verdict::wait);
  advance_time(kWaitTimeout);
  for (const TestPacket& late_packet : late_packets) EXPECT_EQ(send_packet(late_packet), Verdict::late_or_duplicate);
  EXPECT_EQ(send_packet(packet), Verdict::late_or_duplicate);
  EXPECT_EQ(get_sequence_step(5), 3);
}

TEST_F(StreamTest, DistinguishesALatePacketOfThePreviousSourceFromItsReturn) {
  send_audio(first, 5);
  send_audio(second, 1);
  EXPECT_EQ(send_packet(first.make_audio(context.now - 20ms)), Verdict::late_or_duplicate);
  send_packet(first.make_audio(context.now));
  send_audio(second, 50);
  send_audio(first, 5);
  EXPECT_EQ(output.size(), 61U);
  EXPECT_EQ(commit_count, 3);
}

// The first source's last packet is overtaken, and counts as its return. The second source must then return too.
TEST_F(StreamTest, SourceThatReturnsInAReorderedBurstLosesNoPacket) {
  std::array order{0, 1, 2};
  do {
    SCOPED_TRACE(testing::PrintToString(order));
    StreamHarness harness;
    const StreamTime& now = harness.context.now;
    harness.send_delayed_audio(first, 3, 0ms);
    harness.advance_time(60ms);
    harness.send_packet(first.make_audio(now - 40ms));
    harness.send_packet(second.make_audio(now));
    harness.send_packet(first.make_audio(now - 20ms));
    harness.advance_time(60ms);
    const std::array burst{second.make_audio(now - 40ms), second.make_audio(now - 20ms), second.make_audio(now)};
    for (const int index : order) harness.send_packet(burst.at(index));
    harness.advance_time(kWaitTimeout);
    EXPECT_EQ(harness.output.size(), 9U);
    EXPECT_EQ(harness.find_violation(), "");
  } while (std::ranges::next_permutation(order).found);
}

// A transcoder still empties the send queue of the first source, so two of its packets can arrive in one ptime.
TEST_F(StreamTest, PreviousSourceDoesNotReturnWhileTheCurrentOneSends) {
  send_audio(first, 5);
  send_audio(second, 1);
  for (int round = 0; round < 3; ++round) {
    advance_time(1ms);
    send_packet(first.make_audio(context.now));
    advance_time(18ms);
    send_packet(first.make_audio(context.now + 2ms));
    send_audio(second, 1, 1ms);
    send_audio(second, 1);
  }
  EXPECT_EQ(output.size(), 12U);
  EXPECT_EQ(commit_count, 2);
}

TEST_F(StreamTest, CountsElapsedTimeAtThePreviousClockRateInACodecChange) {
  send_audio(first, 5);
  first.clock_rate = 48000;
  parameters.payload_types = make_payload_types(first.clock_rate);
  stream.set_parameters(parameters);
  send_audio(first, 500);
  EXPECT_EQ(get_timestamp_step(5), 160);
  EXPECT_EQ(get_timestamp_step(6), 960);
  EXPECT_EQ(commit_count, 3);
  output.erase(output.begin(), output.begin() + 5);
}

TEST_F(StreamTest, ContinuesTheAnchorAfterATakeoverWithoutACommit) {
  // Long enough for the sequence number to wrap twice after the only checkpoint.
  send_audio(first, 180'000);
  take_over();
  send_audio(first, 5);
  EXPECT_EQ(get_sequence_step(180'000), 1);
  EXPECT_EQ(get_timestamp_step(180'000), 160);
  EXPECT_EQ(commit_count, 1);
}

TEST_F(StreamTest, StartsAboveTheWindowWhenRelayAndSourceChangeTogether) {
  send_audio(first, 1000);
  take_over();
  repin_call();
  send_audio(second, 5);
  EXPECT_EQ(output.size(), 1005U);
  EXPECT_LT(get_sequence_step(1000), 600);
}

TEST_F(StreamTest, TracksASourceThatResumesAboveTheWindowOnARelayThatIsActiveAgain) {
  send_audio(first, 600, 100ms);
  context = {context.now, Epoch{3}, context.now};
  first.sequence_number += 650;
  advance_time(13s);
  send_audio(first, 230);
  send_audio(second, 1);
  EXPECT_EQ(get_sequence_step(830), 1);
}

TEST_F(StreamTest, UsesAnAnchorThatThePreviousActiveCommittedButDidNotUse) {
  send_audio(first, 10);
  commits_at_once = false;
  send_audio(second, 2);
  take_over(true);
  send_audio(second, 3);
  EXPECT_EQ(output.size(), 13U);
  EXPECT_EQ(get_sequence_step(10), 3);
}

TEST_F(StreamTest, RejectsAPacketFromBeforeTheAnchorAfterATakeover) {
  send_audio(first, 10);
  const TestPacket late_packet = second.make_audio(context.now);
  send_audio(second, 1);
  take_over();
  send_packet(late_packet);
  send_audio(second, 10);
  EXPECT_EQ(output.size(), 21U);
}

TEST_F(StreamTest, BoundsTheStepAfterLongSilenceAndManyTakeovers) {
  send_audio(first, 100);
  for (int round = 0; round < 20; ++round) {
    take_over();
    advance_time(10min);
  }
  EXPECT_EQ(commit_count, 2);
  take_over();
  repin_call();
  send_audio(second, 100);
  EXPECT_LT(get_sequence_step(100), 600);
  // The anchor with a provisional window, and then the full window.
  EXPECT_EQ(commit_count, 4);
}

TEST_F(StreamTest, BoundsTheStepAfterAHoldWithFrequentTakeovers) {
  send_audio(first, 100);
  parameters.is_on_hold = true;
  for (int round = 0; round < 40; ++round) {
    take_over();
    advance_time(2s);
  }
  EXPECT_EQ(commit_count, 2);
  parameters.is_on_hold = false;
  repin_call();
  send_audio(second, 100);
  EXPECT_LT(get_sequence_step(100), 600);
}

TEST_F(StreamTest, ResumesAfterAHoldWithoutLoss) {
  send_audio(first, 100);
  parameters.is_on_hold = true;
  stream.set_parameters(parameters);
  advance_time(2s);
  EXPECT_EQ(commit_count, 2);
  parameters.is_on_hold = false;
  stream.set_parameters(parameters);
  send_audio(first, 1000);
  EXPECT_EQ(output.size(), 1100U);
  EXPECT_EQ(get_sequence_step(100), 1);
}

TEST_F(StreamTest, HoldsPacketsAtTheEdgeOfTheWindow) {
  send_audio(first, 1);
  advance_time(1min);
  commits_at_once = false;
  send_audio(first, 600);
  EXPECT_GT(output.size(), 400U);
  EXPECT_LT(output.size(), 600U);
  take_over();
  repin_call();
  commits_at_once = true;
  send_audio(second, 1);
}

TEST(Checkpoints, AreRareForSteadyStreamsAtAnyRate) {
  for (const StreamTime interval : {10ms, 20ms, 30ms, 400ms, 4000ms}) {
    StreamHarness harness;
    Source source{Ssrc{1}};
    harness.send_audio(source, 1h / interval, interval);
    EXPECT_EQ(std::ssize(harness.output), 1h / interval);
    EXPECT_LE(harness.commit_count, 3) << "interval " << interval.count();
  }
}

TEST(Checkpoints, AreStaggered) {
  const auto get_checkpoint_time = [](std::uint8_t stagger) {
    StreamHarness harness;
    harness.parameters.stagger = stagger;
    harness.repin_call();
    for (Source source{Ssrc{1}}; harness.commit_count < 2;) harness.send_audio(source, 1, 400ms);
    return harness.context.now;
  };
  EXPECT_GE(get_checkpoint_time(255) - get_checkpoint_time(0), 3s);
}

TEST_F(StreamTest, NeedsNoCheckpointAfterAStall) {
  send_audio(first, 40);
  advance_time(300ms);
  for (StreamTime delay = 280ms; delay >= 0ms; delay -= 20ms) send_packet(first.make_audio(context.now - delay));
  send_audio(first, 200);
  EXPECT_EQ(output.size(), 255U);
  EXPECT_EQ(commit_count, 1);
}

TEST_F(StreamTest, FollowsADriftingSourceClock) {
  for (const int drift_ticks : {2, -2}) {
    for (int index = 0; index < 10'000; ++index) {
      first.timestamp_origin += drift_ticks;
      send_audio(first, 1);
    }
    take_over();
    repin_call();
  }
  send_audio(second, 1);
  EXPECT_EQ(output.size(), 20'001U);
}

}  // namespace
}  // namespace pomona::continuity
