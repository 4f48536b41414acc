#include "audio/dtmf.hpp"

#include <array>
#include <cmath>
#include <numbers>

namespace pomona::audio {
namespace {

constexpr std::array kRowFrequencies{697, 770, 852, 941};
constexpr std::array kColumnFrequencies{1209, 1336, 1477, 1633};
// By event code: 4 * row + column.
constexpr std::array<std::size_t, kDtmfCodeCount> kKeyIndexes{13, 0, 1, 2, 4, 5, 6, 8, 9, 10, 12, 14, 3, 7, 11, 15};
// Of each of two sines that have 0 dBm0 together.
constexpr double kFullAmplitude = 16140;

double get_phase(int frequency, std::int64_t sample_index) {
  return 2 * std::numbers::pi * static_cast<double>(frequency * sample_index % kSampleRate) / kSampleRate;
}

}  // namespace

Samples generate_dtmf(std::uint8_t code, std::uint8_t volume, std::int64_t start, std::int64_t sample_count) {
  const std::size_t key_index = kKeyIndexes.at(code);
  const double amplitude = kFullAmplitude * std::pow(10, volume / -20.0);
  Samples samples(sample_count);
  for (std::int64_t index = start; std::int16_t & sample : samples) {
    sample = static_cast<std::int16_t>(amplitude * (std::sin(get_phase(kRowFrequencies[key_index / 4], index)) +
                                                    std::sin(get_phase(kColumnFrequencies[key_index % 4], index))));
    ++index;
  }
  return samples;
}

}  // namespace pomona::audio
