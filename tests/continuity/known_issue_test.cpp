// The open bugs of streams, which docs/known-issues.md lists.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class StreamIssueTest : public testing::Test, protected StreamHarness {
 protected:
  Source source{Ssrc{1}, 100, 1000};
  Source second_source{Ssrc{2}, 7, 8};
};

// The checkpoint takes skipped sequence numbers for a higher packet rate, which the successor extrapolates.
TEST_F(StreamIssueTest, KnownIssueSkippedSequenceNumbersTurnALongOutageIntoAStepBack) {
  send_audio(source, 60);
  source.sequence_number += 900;
  send_audio(source, 5);
  context.now += 70s;
  take_over();
  repin_call();
  send_audio(second_source, 1);
  ASSERT_EQ(output.size(), 66U);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_sequence_step(65), 1 << 15), "get_sequence_step");
}

// The first engine has made three packets of two, so its sequence numbers lead those of the next source.
TEST_F(StreamIssueTest, KnownIssueDrainDropsTheRestOfADigitAfterAnEngineHasSplitPackets) {
  send_audio(source, 23);
  const StreamTime start_time = context.now + 20ms;
  for (int index = 0; index < 12; ++index) {
    if (index == 4) {
      repin_call();
      source.sequence_number -= 50;
    }
    advance_time(20ms);
    send_packet(source.make_event(5, start_time, index));
  }
  ASSERT_EQ(list_digits(), "5");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(output.back().event->is_end), "is_end");
}

}  // namespace
}  // namespace pomona::continuity
