#include "audio/audio_codec.hpp"

#include <absl/strings/match.h>
#include <spandsp.h>

#include <algorithm>

namespace pomona::audio {
namespace {

template <auto kEncodeSample, auto kDecodeSample>
class G711Codec final : public AudioCodec {
 public:
  std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) override {
    std::vector<std::uint8_t> payload(samples.size());
    std::ranges::transform(samples, payload.begin(), kEncodeSample);
    return payload;
  }

  Samples decode_payload(Bytes payload) override {
    Samples samples(payload.size());
    std::ranges::transform(payload, samples.begin(), kDecodeSample);
    return samples;
  }
};

// Uses the lower sub-band only, which is the 8 kHz signal.
class G722Codec final : public AudioCodec {
 public:
  std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) override {
    std::vector<std::uint8_t> payload(samples.size());
    g722_encode(encoder_.get(), payload.data(), samples.data(), static_cast<int>(samples.size()));
    return payload;
  }

  Samples decode_payload(Bytes payload) override {
    Samples samples(payload.size());
    g722_decode(decoder_.get(), samples.data(), payload.data(), static_cast<int>(payload.size()));
    return samples;
  }

 private:
  static constexpr int kBitRate = 64000;

  std::unique_ptr<g722_encode_state_t, decltype(&g722_encode_free)> encoder_{
      g722_encode_init(nullptr, kBitRate, G722_SAMPLE_RATE_8000), g722_encode_free};
  std::unique_ptr<g722_decode_state_t, decltype(&g722_decode_free)> decoder_{
      g722_decode_init(nullptr, kBitRate, G722_SAMPLE_RATE_8000), g722_decode_free};
};

}  // namespace

std::unique_ptr<AudioCodec> make_audio_codec(const std::string& name) {
  if (absl::EqualsIgnoreCase(name, "PCMU")) return std::make_unique<G711Codec<linear_to_ulaw, ulaw_to_linear>>();
  if (absl::EqualsIgnoreCase(name, "PCMA")) return std::make_unique<G711Codec<linear_to_alaw, alaw_to_linear>>();
  if (absl::EqualsIgnoreCase(name, "G722")) return std::make_unique<G722Codec>();
  return nullptr;
}

}  // namespace pomona::audio
