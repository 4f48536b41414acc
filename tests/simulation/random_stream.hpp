#pragma once

#include <random>
#include <string_view>

#include "common/time.hpp"

namespace pomona::simulation {

class RandomStream {
 public:
  explicit RandomStream(std::uint64_t seed) : seed_(seed), generator_(seed) {}

  // Returns a stream that depends only on this one's seed and on `name`. Its draws do not shift those of any other.
  RandomStream derive_stream(std::string_view name) const {
    std::uint64_t seed = seed_;
    for (const char character : name) seed = (seed ^ static_cast<std::uint8_t>(character)) * 0x100'0000'01b3;
    return RandomStream(seed);
  }

  std::uint64_t draw_number() { return generator_(); }
  std::size_t draw_index(std::size_t count) { return generator_() % count; }
  bool draw_event(double probability) { return static_cast<double>(draw_index(1'000'000)) < probability * 1e6; }
  Duration draw_duration(Duration maximum) { return Duration(draw_index(maximum.count() + 1)); }
  // Every order of magnitude from about maximum / 4096 upward is equally likely.
  Duration draw_scaled_duration(Duration maximum) { return draw_duration(maximum / (1 << draw_index(13))); }

 private:
  std::uint64_t seed_;
  std::mt19937_64 generator_;
};

}  // namespace pomona::simulation
