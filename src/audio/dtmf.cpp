#include "audio/dtmf.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <complex>
#include <numbers>
#include <numeric>

namespace pomona::audio {
namespace {

constexpr std::array kRowFrequencies{697, 770, 852, 941};
constexpr std::array kColumnFrequencies{1209, 1336, 1477, 1633};
// By event code: 4 * row + column.
constexpr std::array<std::size_t, kDtmfCodeCount> kKeyIndexes{13, 0, 1, 2, 4, 5, 6, 8, 9, 10, 12, 14, 3, 7, 11, 15};
// Of each of two sines that have 0 dBm0 together.
constexpr double kFullAmplitude = 16140;

double get_phase(int frequency, std::int64_t sample_index, int sample_rate = kSampleRate) {
  return 2 * std::numbers::pi * static_cast<double>(frequency * sample_index % sample_rate) / sample_rate;
}

// Returns the energy of the strongest of `frequencies` in `block`.
double measure_peak_energy(std::span<const std::int16_t> block, std::span<const int> frequencies) {
  double peak_energy = 0;
  for (const int frequency : frequencies) {
    const std::complex<double> step = std::polar(1.0, get_phase(frequency, 1));
    std::complex<double> sum;
    for (const double sample : block) sum = sum * step + sample;
    peak_energy = std::max(peak_energy, 2 * std::norm(sum) / static_cast<double>(block.size()));
  }
  return peak_energy;
}

}  // namespace

Samples generate_dtmf(std::uint8_t code, std::uint8_t volume, std::int64_t start, std::int64_t sample_count,
                      int sample_rate) {
  const std::size_t key_index = kKeyIndexes.at(code);
  const double amplitude = kFullAmplitude * std::pow(10, volume / -20.0);
  Samples samples(sample_count);
  for (std::int64_t index = start; std::int16_t & sample : samples) {
    sample = static_cast<std::int16_t>(amplitude *
                                       (std::sin(get_phase(kRowFrequencies[key_index / 4], index, sample_rate)) +
                                        std::sin(get_phase(kColumnFrequencies[key_index % 4], index, sample_rate))));
    ++index;
  }
  return samples;
}

bool contains_dtmf(const Samples& samples) {
  constexpr std::size_t kBlockSize = count_samples(10ms);
  for (std::size_t start = 0; start + kBlockSize <= samples.size(); start += kBlockSize) {
    const auto block = std::span(samples).subspan(start, kBlockSize);
    const double energy = std::inner_product(block.begin(), block.end(), block.begin(), 0.0);
    const double row_energy = measure_peak_energy(block, kRowFrequencies);
    const double column_energy = measure_peak_energy(block, kColumnFrequencies);
    // Q.24 permits a twist of 8 dB, and a frequency error of 1.5%.
    if (row_energy + column_energy > 0.6 * energy && std::min(row_energy, column_energy) > 0.05 * energy) return true;
  }
  return false;
}

}  // namespace pomona::audio
