// The simulation's checker accepts a long sequence step only under the limit in docs/design/limits.md.
#include <gtest/gtest.h>

#include "tests/simulation/checker.hpp"

namespace pomona::simulation {
namespace {

// A stream of one engine is silent from second 0 to second 80.
struct Silence {
  int replacement_second = 0;
  // The previous active sends other frames until this second, and once more at the end.
  int last_frame_second = 80;
  std::uint16_t next_epoch = 2;
  int sequence_step = 4193;
};

void check_silence(const Silence& silence) {
  Scheduler scheduler(1);
  Checker checker(scheduler);
  TaggedStream stream(1, 0, scheduler);
  checker.check_continuity(0, stream.create_audio(scheduler.get_time()), 1, scheduler.get_time());
  for (int second = 0; second < 80; ++second) {
    if (second <= silence.last_frame_second) checker.check_epoch(0, 1);
    if (second == silence.replacement_second) checker.record_stored_epoch(0, 2);
    scheduler.advance_time(1s);
  }
  checker.check_epoch(0, 1);
  for (int step = 1; step < silence.sequence_step; ++step) stream.create_audio(scheduler.get_time());
  checker.check_continuity(0, stream.create_audio(scheduler.get_time()), silence.next_epoch, scheduler.get_time());
}

TEST(SequenceStepCheck, AcceptsALongStepAfterAnActiveThatSentButCouldNotCommit) { EXPECT_NO_THROW(check_silence({})); }

TEST(SequenceStepCheck, RejectsItIfAnyConditionIsMissing) {
  EXPECT_THROW(check_silence({.replacement_second = 70}), Violation);
  EXPECT_THROW(check_silence({.last_frame_second = 10}), Violation);
  EXPECT_THROW(check_silence({.next_epoch = 1}), Violation);
}

TEST(SequenceStepCheck, RejectsAStepThatTheDurationDoesNotExplain) {
  EXPECT_THROW(check_silence({.last_frame_second = 25}), Violation);
  EXPECT_THROW(check_silence({.sequence_step = 5100}), Violation);
}

}  // namespace
}  // namespace pomona::simulation
