#pragma once

#include <cstdint>
#include <random>

namespace pomona {

// Returns an unpredictable integer of at least `minimum`. State machines receive a seed instead of calling this.
inline std::uint64_t generate_random_integer(std::uint64_t minimum = 0) {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(minimum)(device);
}

}  // namespace pomona
