#include "net/logging.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>

namespace pomona::net {
namespace {

TEST(Logging, WritesOneLogfmtLinePerCall) {
  testing::internal::CaptureStderr();
  {
    const LoggingScope scope;
    spdlog::debug("event=hidden");
    spdlog::warn("event=sample name={:?}", "a\"\nb");
  }
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::MatchesRegex(R"(time=[-0-9T:.]+Z level=warning event=sample name="a\\"\\nb")"
                                    "\n"));
}

void log_to_blocked_pipe() {
  alarm(60);
  std::array<int, 2> descriptors{};
  check_invariant(pipe(descriptors.data()) == 0 && dup2(descriptors[1], STDERR_FILENO) >= 0, "pipe succeeds");
  std::size_t dropped_line_count = 0;
  {
    const LoggingScope scope;
    for (int index = 0; index < 50'000; ++index) spdlog::info("event=sample index={}", index);
    dropped_line_count = get_dropped_log_line_count();
  }
  std::fputs("a final error message\n", stderr);
  std::exit(dropped_line_count > 40'000 ? 0 : 1);
}

TEST(LoggingDeathTest, BlockedSinkDropsLinesAndDoesNotPreventTheExit) {
  EXPECT_EXIT(log_to_blocked_pipe(), testing::ExitedWithCode(0), "");
}

TEST(Logging, SurvivesAClosedStandardError) {
  const LoggingScope logging;
  EXPECT_EQ(std::raise(SIGPIPE), 0);
}

}  // namespace
}  // namespace pomona::net
