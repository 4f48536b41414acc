#include "codec/opus.hpp"

#include <opus.h>

#include <array>

namespace pomona::codec {
namespace {

constexpr int kMinBitRate = 6000;
// Of 0 to 10. The highest takes 56% more time.
constexpr int kComplexity = 5;
// 120 ms at the highest bit rate take 360 bytes.
constexpr std::size_t kMaxPayloadSize = 1000;

// For a valid payload. RFC 6716 section 4.2.3: a SILK or hybrid frame starts with one voice activity bit per 20 ms. A
// CELT frame has none.
bool has_voice_activity(Bytes payload) {
  constexpr std::uint8_t kFirstCeltHeader = 16 << 3;
  constexpr int kSilkFrameRate = 50;
  std::array<const unsigned char*, 48> frames{};
  std::array<opus_int16, 48> sizes{};
  const int frame_count =
      opus_packet_parse(payload.data(), payload.size(), nullptr, frames.data(), sizes.data(), nullptr);
  const int bit_count = std::max(
      opus_packet_get_samples_per_frame(payload.data(), audio::kSampleRate) * kSilkFrameRate / audio::kSampleRate, 1);
  for (int index = 0; index < frame_count; ++index) {
    // A frame of up to one byte has no audio.
    if (sizes[index] > 1 && (payload[0] >= kFirstCeltHeader || frames[index][0] >> (8 - bit_count) != 0)) return true;
  }
  return false;
}

class OpusCodec final : public audio::AudioCodec {
 public:
  OpusCodec(int sample_rate, int bit_rate, bool has_constant_bit_rate)
      : sample_rate_(sample_rate), bit_rate_(bit_rate), has_constant_bit_rate_(has_constant_bit_rate) {}

  std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) override {
    if (!encoder_) {
      encoder_.reset(opus_encoder_create(sample_rate_, 1, OPUS_APPLICATION_VOIP, nullptr));
      opus_encoder_ctl(encoder_.get(), OPUS_SET_COMPLEXITY(kComplexity));
      opus_encoder_ctl(encoder_.get(), OPUS_SET_BITRATE(bit_rate_));
      opus_encoder_ctl(encoder_.get(), OPUS_SET_VBR(has_constant_bit_rate_ ? 0 : 1));
    }
    std::vector<std::uint8_t> payload(kMaxPayloadSize);
    payload.resize(
        std::max(opus_encode(encoder_.get(), samples.data(), samples.size(), payload.data(), payload.size()), 0));
    return payload;
  }

  audio::Samples decode_payload(Bytes payload) override {
    const int count = payload.empty() ? 0 : opus_packet_get_nb_samples(payload.data(), payload.size(), sample_rate_);
    if (count <= 0) return {};
    if (!decoder_) decoder_.reset(opus_decoder_create(sample_rate_, 1, nullptr));
    audio::Samples samples(count);
    samples.resize(std::max(opus_decode(decoder_.get(), payload.data(), payload.size(), samples.data(), count, 0), 0));
    return samples;
  }

  audio::DecodedPayload decode_stream_payload(Bytes payload, Duration /*overlap*/) override {
    audio::DecodedPayload decoded{decode_payload(payload)};
    decoded.is_background_noise = !decoded.samples.empty() && !has_voice_activity(payload);
    return decoded;
  }

  void follow_payload(Bytes /*payload*/) override { encoder_.reset(); }

 private:
  int sample_rate_;
  int bit_rate_;
  bool has_constant_bit_rate_;
  audio::CodecState<OpusEncoder, opus_encoder_destroy> encoder_;
  audio::CodecState<OpusDecoder, opus_decoder_destroy> decoder_;
};

}  // namespace

CodecResult create_opus_codec(const PayloadFormat& format, int sample_rate) {
  const int default_bit_rate = sample_rate == audio::kSampleRate ? 16000 : 24000;
  // RFC 7587 section 6.1: a value outside the range is ignored.
  const int limit = parse_integer<int>(get_format_parameter(format, "maxaveragebitrate", "")).value_or(0);
  return std::make_unique<OpusCodec>(sample_rate,
                                     limit >= kMinBitRate ? std::min(limit, default_bit_rate) : default_bit_rate,
                                     get_format_parameter(format, "cbr", "0") == "1");
}

}  // namespace pomona::codec
