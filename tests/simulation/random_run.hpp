#pragma once

#include <cstdint>
#include <string>

namespace pomona::simulation {

struct RunResult {
  // Empty if every promise held.
  std::string violation;
  std::string trace;
  std::uint64_t packet_count = 0;

  bool operator==(const RunResult&) const = default;
};

// Draws a topology, call churn and a series of fault episodes from `seed`, and checks every promise. The same seed
// always gives the same result.
RunResult run_seed(std::uint64_t seed);

}  // namespace pomona::simulation
