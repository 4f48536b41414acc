#include "lab/bridge/queue_link.hpp"

#include <gtest/gtest.h>

#include "tests/support/memory_port.hpp"

namespace pomona::lab {
namespace {

using Frame = port::MemoryPort::Frame;

class QueueLinkTest : public testing::Test {
 protected:
  TimePoint now_{};
  port::MemoryPort segment_{{2, 0, 0, 0, 0, 1}, 1, /*batch_size=*/2};
  port::MemoryPort veth_{{2, 0, 0, 0, 0, 2}};
  QueueLink link_{segment_.get_queue(0), veth_.get_queue(0), [this] { return now_; }};
  const std::vector<Frame> frames_{Frame(60, 1), Frame(60, 2), Frame(60, 3)};
};

TEST_F(QueueLinkTest, DropsOnlyTheFramesThatItHasHeldDuringAStall) {
  const auto transmit_and_stall = [&](Duration duration) {
    for (const Frame& frame : frames_) veth_.inject_frame(frame);
    now_ += duration;
    link_.flush_frames();
    return segment_.take_transmitted_frames();
  };
  EXPECT_EQ(transmit_and_stall(kMaxTransmitDelay), frames_);
  EXPECT_TRUE(transmit_and_stall(kMaxTransmitDelay + 1ms).empty());
  EXPECT_EQ(transmit_and_stall(1ms), frames_);
}

TEST_F(QueueLinkTest, DropsFramesIfItStallsAfterFeedingThem) {
  veth_.inject_frame(frames_[0]);
  veth_.run_before_next_receive([this] { now_ += kMaxTransmitDelay + 1ms; });
  link_.flush_frames();
  EXPECT_TRUE(segment_.take_transmitted_frames().empty());
}

}  // namespace
}  // namespace pomona::lab
