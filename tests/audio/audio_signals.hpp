#pragma once

#include <cmath>
#include <filesystem>
#include <numbers>
#include <sndfile.hh>

#include "audio/prompt_file.hpp"

namespace pomona::test {

inline audio::Samples generate_sine(double frequency, std::size_t sample_count, int sample_rate = audio::kSampleRate) {
  audio::Samples samples(sample_count);
  for (std::size_t index = 0; index < sample_count; ++index) {
    samples[index] = 8000 * std::sin(2 * std::numbers::pi * frequency * index / sample_rate);
  }
  return samples;
}

// Counts the cycles that reach half the amplitude of generate_sine.
inline double measure_frequency(const audio::Samples& samples) {
  int half_cycle_count = 0;
  for (const int sample : samples) half_cycle_count += (half_cycle_count % 2 == 0 ? sample : -sample) > 4000;
  return half_cycle_count / 2.0 * audio::kSampleRate / samples.size();
}

// Decodes and joins the `payload` members of `packets`.
audio::Samples decode_packets(const std::string& codec_name, const auto& packets) {
  std::vector<std::uint8_t> payload;
  for (const auto& packet : packets) payload.insert(payload.end(), packet.payload.begin(), packet.payload.end());
  return audio::make_audio_codec(codec_name)->decode_payload(payload);
}

inline audio::Samples read_audio_file(const std::filesystem::path& path) {
  const auto file = get_value_or_throw(audio::PromptFile::open_file(path.parent_path(), path.filename()));
  file->decode_all_blocks();
  return {file->get_decoded_samples().begin(), file->get_decoded_samples().end()};
}

inline constexpr Duration kPromptPartDuration = 10s;

// Writes a WAV file of three parts, at 500, 1000 and 1500 Hz.
inline void write_prompt(const std::filesystem::path& path, int sample_rate = audio::kSampleRate, int channel_count = 1,
                         int encoding = SF_FORMAT_PCM_16) {
  SndfileHandle file(path.c_str(), SFM_WRITE, SF_FORMAT_WAV | encoding, channel_count, sample_rate);
  file.setString(SF_STR_TITLE, "metadata before the audio");
  audio::Samples interleaved;
  for (const int frequency : {500, 1000, 1500}) {
    for (const std::int16_t sample : generate_sine(frequency, kPromptPartDuration / 1s * sample_rate, sample_rate)) {
      interleaved.insert(interleaved.end(), channel_count, sample);
    }
  }
  file.write(interleaved.data(), interleaved.size());
}

}  // namespace pomona::test
