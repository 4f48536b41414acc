// Encodes audio with one of the engine's codecs, and decodes the result. The input is the codec, and then segments of
// 8 bytes: the waveform, the duration, two frequencies and the amplitude.
#include <cmath>
#include <numbers>
#include <random>

#include "native/codecs.hpp"

namespace pomona {
namespace {

constexpr std::size_t kSegmentSize = 8;

audio::Samples make_segment(Bytes bytes, int sample_rate) {
  const auto read_word = [&](std::size_t index) { return bytes[index] << 8 | bytes[index + 1]; };
  const double amplitude = read_word(6) >> (bytes[0] >> 5);
  std::minstd_rand noise(read_word(2) + 1);
  audio::Samples samples((1 + bytes[1] % 32) * sample_rate / 50);
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const auto compute_sine = [&](int frequency) {
      return std::sin(2 * std::numbers::pi * (frequency % (sample_rate / 2 + 1)) * index / sample_rate);
    };
    const double sine = compute_sine(read_word(2));
    const std::array<double, 8> waveforms{sine,
                                          sine,
                                          sine + compute_sine(read_word(4)),
                                          sine * compute_sine(read_word(4) % 100),
                                          std::copysign(1.0, sine),
                                          index % (read_word(2) % 400 + 1) == 0 ? 1.0 : 0.0,
                                          static_cast<double>(noise() % 2001) / 1000 - 1,
                                          bytes[2] % 3 - 1.0};
    samples[index] = static_cast<std::int16_t>(std::clamp(amplitude * waveforms[bytes[0] % 8], -32768.0, 32767.0));
  }
  // Most audio reaches an encoder from G.711.
  const auto law = audio::make_audio_codec((bytes[0] & 8) != 0 ? "PCMU" : "PCMA");
  return (bytes[0] & 16) != 0 ? law->decode_payload(law->encode_samples(samples)) : samples;
}

}  // namespace
}  // namespace pomona

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  static const codec::CodecTable kCodecs = native::list_codecs();
  if (size < 2) return 0;
  const codec::CodecType& type = kCodecs[data[0] % kCodecs.size()];
  proto::Codec format;
  format.set_name(std::string(type.name));
  format.set_clock_rate(type.clock_rate);
  format.set_format_parameters(fmt::format("mode-set={};maxaveragebitrate={}", data[1] % 8, 6000 + 100 * data[1]));
  const int sample_rate = data[0] < 128 ? type.max_sample_rate : audio::kSampleRate;
  const std::unique_ptr<audio::AudioCodec> codec = get_value_or_throw(type.create_codec(format, sample_rate));
  const std::size_t packet_size = sample_rate / 50;
  for (Bytes input(data + 2, size - 2); input.size() >= kSegmentSize; input = input.subspan(kSegmentSize)) {
    const audio::Samples samples = make_segment(input, sample_rate);
    for (std::size_t offset = 0; offset < samples.size(); offset += packet_size) {
      const std::vector<std::uint8_t> payload = codec->encode_samples(std::span(samples).subspan(offset, packet_size));
      check_invariant(codec->decode_payload(payload).size() == packet_size, "a payload keeps its duration");
    }
  }
  return 0;
}
