#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>
#include <vector>

namespace pomona::engine {

// Returns 100 ms of the 440 Hz tone that a prompt service repeats if it names no file.
inline std::vector<std::int16_t> generate_tone(int sample_rate) {
  constexpr double kFrequency = 440;
  constexpr double kAmplitude = 8000;
  std::vector<std::int16_t> samples(sample_rate / 10);
  for (std::size_t index = 0; index < samples.size(); ++index) {
    samples[index] = kAmplitude * std::sin(2 * std::numbers::pi * kFrequency * index / sample_rate);
  }
  return samples;
}

}  // namespace pomona::engine
