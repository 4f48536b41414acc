#include "native/codecs.hpp"

#include "native/division_guard.hpp"

#ifdef POMONA_G729
extern "C" {
#include <bcg729/decoder.h>
#include <bcg729/encoder.h>
}
#endif

namespace pomona::native {

#ifdef POMONA_G729
namespace {

constexpr std::size_t kFrameSize = 10;
constexpr std::size_t kFrameSampleCount = 80;
// Annex B's description of the background noise, which can end a payload (RFC 3551 section 4.5.6).
constexpr std::size_t kSilenceFrameSize = 2;

// Decodes annex B, and never encodes it, which every receiver accepts.
class G729Codec final : public audio::AudioCodec {
 public:
  std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) override {
    std::vector<std::uint8_t> payload(samples.size() / kFrameSampleCount * kFrameSize);
    for (std::size_t index = 0; index < payload.size() / kFrameSize; ++index) {
      // A new encoder has another history, so it is unlikely to fail too. If it does, the frame's bytes stay 0.
      for (int attempt_count = 0; attempt_count < 2; ++attempt_count) {
        if (encode_frame(&samples[index * kFrameSampleCount], &payload[index * kFrameSize])) break;
      }
    }
    return payload;
  }

  audio::Samples decode_payload(Bytes payload) override {
    if (payload.size() % kFrameSize != 0 && payload.size() % kFrameSize != kSilenceFrameSize) return {};
    audio::Samples samples;
    while (!payload.empty()) {
      if (!decoder_) decoder_.reset(initBcg729DecoderChannel());
      std::array<std::uint8_t, kFrameSize> frame{};
      const std::size_t size = std::min(payload.size(), kFrameSize);
      std::ranges::copy(payload.first(size), frame.begin());
      payload = payload.subspan(size);
      samples.resize(samples.size() + kFrameSampleCount);
      const bool is_decoded = call_with_division_guard([&] {
        bcg729Decoder(decoder_.get(), frame.data(), size, /*frameErasureFlag=*/0, size == kSilenceFrameSize ? 1 : 0,
                      /*rfc3389PayloadFlag=*/0, &samples[samples.size() - kFrameSampleCount]);
      });
      if (!is_decoded) decoder_.reset();
    }
    return samples;
  }

  audio::DecodedPayload decode_stream_payload(Bytes payload, Duration /*overlap*/) override {
    return {.samples = decode_payload(payload), .is_background_noise = payload.size() == kSilenceFrameSize};
  }

  void follow_payload(Bytes /*payload*/) override { encoder_.reset(); }

 private:
  // bcg729 1.1.1 divides by zero on some tones. This then discards the encoder, and returns false.
  bool encode_frame(const std::int16_t* samples, std::uint8_t* frame) {
    if (!encoder_) encoder_.reset(initBcg729EncoderChannel(/*enableVAD=*/0));
    std::uint8_t size = 0;
    if (call_with_division_guard([&] { bcg729Encoder(encoder_.get(), samples, frame, &size); })) return true;
    encoder_.reset();
    return false;
  }

  audio::CodecState<bcg729EncoderChannelContextStruct, closeBcg729EncoderChannel> encoder_;
  audio::CodecState<bcg729DecoderChannelContextStruct, closeBcg729DecoderChannel> decoder_;
};

codec::CodecResult create_g729_codec(const PayloadFormat& format, int /*sample_rate*/) {
  if (format.channel_count > 1) return make_error("{} channels are not supported", format.channel_count);
  return std::make_unique<G729Codec>();
}

}  // namespace
#endif

codec::CodecTable list_codecs() {
  codec::CodecTable codecs = codec::list_standard_codecs();
#ifdef POMONA_G729
  // Some devices use the second name, which is not registered.
  for (const std::string_view name : {"G729", "G729a"})
    codecs.push_back({name, 8000, audio::kSampleRate, 10ms, kFrameSize, 12, create_g729_codec});
#endif
  return codecs;
}

}  // namespace pomona::native
