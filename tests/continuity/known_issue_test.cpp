// The open bugs of streams, which docs/known-issues.md lists.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class StreamIssueTest : public testing::Test, protected StreamHarness {
 protected:
  StreamIssueTest() { context.reports_positions = true; }

  Source source{Ssrc{1}, 100, 1000};
};

// An active that has sent nothing under a new anchor has no final report either.
TEST_F(StreamIssueTest, KnownIssueSwitchoverWithoutAFinalReportRepeatsThePacketOfANewAnchor) {
  advance_time(20ms);
  const TestPacket packet = source.make_audio(context.now);
  send_packet(packet);
  send_audio(source, 1);
  ASSERT_EQ(output.size(), 2U);
  advance_time(5ms);
  take_over();
  context.follows_switchover = true;
  send_packet(packet);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output.size(), 2U), "output.size()");
}

// Nothing says whether the predecessor has sent the digit, or under which timestamp.
TEST_F(StreamIssueTest, KnownIssueDigitLosesItsRestIfItsRelayFailsAndItsNextEngineHasAnotherSsrc) {
  send_audio(source, 23);
  send_digit(source, 5, 0, 3);
  take_over();
  repin_call();
  source = {Ssrc{2}, 7, 8};
  send_digit(source, 5, 4);
  ASSERT_EQ(list_digits(), "5");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(output.back().event->is_end), "is_end");
}

}  // namespace
}  // namespace pomona::continuity
