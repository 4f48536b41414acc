#pragma once

#include <functional>

#include "common/time.hpp"
#include "tests/simulation/random_run.hpp"

namespace pomona::simulation {

struct RunnerConfig {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = 1;
  // Per seed.
  Duration cpu_timeout = 300s;
};

struct RunTotals {
  std::uint64_t failure_count = 0;
  std::uint64_t packet_count = 0;
};

// Calls `run_one_seed` in child processes, and prints each failing seed to stderr. A seed also fails if its process
// ends, as at a violated invariant, or exceeds cpu_timeout. Another process then continues with the next seed.
RunTotals run_seeds(const RunnerConfig& config, const std::function<RunResult(std::uint64_t seed)>& run_one_seed);

}  // namespace pomona::simulation
