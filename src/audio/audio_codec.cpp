#include "audio/audio_codec.hpp"

#include <absl/strings/match.h>
// For the predictor of G.722.
#define SPANDSP_EXPOSE_INTERNAL_STRUCTURES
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

// At kSampleRate it uses the lower sub-band only, which is the 8 kHz signal. That needs no resampling and no filter
// bank.
class G722Codec final : public AudioCodec {
 public:
  explicit G722Codec(int sample_rate) : samples_per_byte_(sample_rate / kSampleRate) {}

  std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) override {
    std::vector<std::uint8_t> payload(samples.size() / samples_per_byte_);
    g722_encode(get_encoder(), payload.data(), samples.data(), static_cast<int>(payload.size() * samples_per_byte_));
    return payload;
  }

  Samples decode_payload(Bytes payload) override {
    Samples samples(payload.size() * samples_per_byte_);
    g722_decode(get_decoder(), samples.data(), payload.data(), static_cast<int>(payload.size()));
    return samples;
  }

  // An encoder and a decoder adapt the same predictor to the stream.
  void follow_payload(Bytes payload) override {
    get_decoder()->band[0] = get_encoder()->band[0];
    decode_payload(payload);
    encoder_->band[0] = decoder_->band[0];
  }

 private:
  static constexpr int kBitRate = 64000;

  int get_options() const { return samples_per_byte_ == 1 ? G722_SAMPLE_RATE_8000 : 0; }

  g722_encode_state_t* get_encoder() {
    if (!encoder_) encoder_.reset(g722_encode_init(nullptr, kBitRate, get_options()));
    return encoder_.get();
  }

  g722_decode_state_t* get_decoder() {
    if (!decoder_) decoder_.reset(g722_decode_init(nullptr, kBitRate, get_options()));
    return decoder_.get();
  }

  std::size_t samples_per_byte_;
  CodecState<g722_encode_state_t, g722_encode_free> encoder_;
  CodecState<g722_decode_state_t, g722_decode_free> decoder_;
};

}  // namespace

std::unique_ptr<AudioCodec> make_audio_codec(const std::string& name, int sample_rate) {
  if (absl::EqualsIgnoreCase(name, "PCMU")) return std::make_unique<G711Codec<linear_to_ulaw, ulaw_to_linear>>();
  if (absl::EqualsIgnoreCase(name, "PCMA")) return std::make_unique<G711Codec<linear_to_alaw, alaw_to_linear>>();
  if (absl::EqualsIgnoreCase(name, "G722")) return std::make_unique<G722Codec>(sample_rate);
  return nullptr;
}

}  // namespace pomona::audio
