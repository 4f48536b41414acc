// Scenarios that the lab writes itself, as the text of a scenario file.
#pragma once

#include <cstdint>
#include <string>

namespace pomona::lab {

struct GeneratorOptions {
  std::uint64_t seed = 1;
  std::uint32_t call_count = 120'000;
  // No incident starts after this time. The scenario lasts until the last one is over.
  double duration_s = 20;
};

// Returns random traffic and a random sequence of incidents, each of one or more overlapping faults. Deadlines are
// the promised ones, and a refusal window exists only where a group can be left without a confirmed standby.
std::string generate_scenario(const GeneratorOptions& options);

// Returns an engine crash, a paused active and a relay crash, at a load that `core_count` cores can generate and
// that sockets with `receive_buffer_size` bytes carry without loss.
std::string make_demo_scenario(std::uint32_t core_count, std::size_t receive_buffer_size);

}  // namespace pomona::lab
