#include <gtest/gtest.h>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

// Submits about 400 MB of commands, which its only worker takes if it `is_running`.
void submit_commands(bool is_running) {
  RelayHarness relay(make_config(), 1);
  for (std::size_t size = 0; size < 400'000'000; size += 1000 * sizeof(Command)) {
    for (int index = 0; index < 1000; ++index) relay.dataplane.submit_command(ClearLeg{});
    relay.dataplane.flush_commands();
    if (is_running) relay.dataplane.poll_worker(0);
  }
}

TEST(CommandBacklog, OnlyAWorkerThatTakesNoCommandEndsTheProcess) {
  submit_commands(/*is_running=*/true);
  EXPECT_DEATH(submit_commands(/*is_running=*/false), "a worker takes a command");
}

}  // namespace
}  // namespace pomona::dataplane
