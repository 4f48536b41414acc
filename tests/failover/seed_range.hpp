#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace pomona::failover {

using SeedRange = std::vector<std::uint64_t>;

// Returns the seeds that POMONA_FIRST_SEED and POMONA_SEED_COUNT select.
inline SeedRange read_seed_range(std::uint64_t default_count) {
  const auto read_number = [](const char* name, std::uint64_t default_value) -> std::uint64_t {
    const char* text = std::getenv(name);
    return text != nullptr ? std::stoull(text) : default_value;
  };
  SeedRange seeds(read_number("POMONA_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), read_number("POMONA_FIRST_SEED", 1));
  return seeds;
}

}  // namespace pomona::failover
