#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace pomona::simulation {

struct RunOptions {
  // No call uses ng, whose replies neither state an SSRC nor wait for the last packet of a deleted call.
  bool is_http_only = false;
  // Draws only the basic episodes and random faults, and a guard in most runs, so that the others do not dilute them.
  bool has_only_basic_faults = false;
  // Every call stays on an engine.
  bool omits_direct_calls = false;
  // Each group takes only the calls of its own border.
  bool omits_claims = false;
  // 0: each seed draws it.
  std::size_t group_count = 0;
  bool prints_trace = false;
};

struct RunResult {
  // Empty if every promise held.
  std::string violation;
  // Of the last episode that began.
  std::string_view episode_name = "start";
  std::string trace;
  std::uint64_t packet_count = 0;

  bool operator==(const RunResult&) const = default;
};

// Draws a topology, call churn and a series of fault episodes from `seed`, and checks every promise. The same seed
// always gives the same result. With one of list_episode_names(), all episodes are of that kind.
RunResult run_seed(std::uint64_t seed, std::string_view episode_name = {}, RunOptions options = {});

std::vector<std::string> list_episode_names();

}  // namespace pomona::simulation
