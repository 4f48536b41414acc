#include "tests/simulation/seed_runner.hpp"

#include <gmock/gmock.h>

namespace pomona::simulation {
namespace {

using testing::HasSubstr;

TEST(SeedRunner, ReportsSeedsThatFailAbortExitOrHangAndRunsTheRest) {
  testing::internal::CaptureStderr();
  const RunTotals totals =
      run_seeds({.first_seed = 11, .seed_count = 8, .job_count = 2, .cpu_timeout = 200ms}, [](std::uint64_t seed) {
        if (seed == 11) std::abort();
        if (seed == 12) std::_Exit(0);
        for (const volatile std::uint64_t current_seed = seed; current_seed == 13;) {
        }
        return RunResult{.violation = seed == 14 ? "P1" : "", .packet_count = 1};
      });
  const std::string output = testing::internal::GetCapturedStderr();
  EXPECT_EQ(totals.failure_count, 4U);
  EXPECT_EQ(totals.packet_count, 5U);
  EXPECT_THAT(output, HasSubstr("--seed 11 fails: its process ended with SIGABRT\n"));
  EXPECT_THAT(output, HasSubstr("--seed 12 fails: its process exited with status 0\n"));
  EXPECT_THAT(output, HasSubstr("--seed 13 fails: it did not end within 0.2 s of CPU time\n"));
  EXPECT_THAT(output, HasSubstr("--seed 14 fails: start: P1\n"));
}

}  // namespace
}  // namespace pomona::simulation
