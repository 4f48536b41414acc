#include "codec/resampled_codec.hpp"

#include <speex/speex_resampler.h>

namespace pomona::codec {
namespace {

class Resampler {
 public:
  Resampler(int input_rate, int output_rate) : input_rate_(input_rate), output_rate_(output_rate) {}

  audio::Samples convert_samples(std::span<const std::int16_t> input) {
    if (input.empty()) return {};
    if (!state_)
      state_.reset(speex_resampler_init(1, input_rate_, output_rate_, SPEEX_RESAMPLER_QUALITY_VOIP, nullptr));
    audio::Samples output(input.size() * output_rate_ / input_rate_);
    spx_uint32_t input_count = input.size();
    spx_uint32_t output_count = output.size();
    speex_resampler_process_int(state_.get(), 0, input.data(), &input_count, output.data(), &output_count);
    return output;
  }

 private:
  int input_rate_;
  int output_rate_;
  audio::CodecState<SpeexResamplerState, speex_resampler_destroy> state_;
};

class ResampledCodec final : public audio::AudioCodec {
 public:
  ResampledCodec(std::unique_ptr<audio::AudioCodec> codec, int codec_sample_rate, int sample_rate)
      : codec_(std::move(codec)),
        to_codec_(sample_rate, codec_sample_rate),
        from_codec_(codec_sample_rate, sample_rate) {}

  std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) override {
    return codec_->encode_samples(to_codec_.convert_samples(samples));
  }

  audio::Samples decode_payload(Bytes payload) override {
    return from_codec_.convert_samples(codec_->decode_payload(payload));
  }

  audio::DecodedPayload decode_stream_payload(Bytes payload, Duration overlap) override {
    audio::DecodedPayload decoded = codec_->decode_stream_payload(payload, overlap);
    decoded.samples = from_codec_.convert_samples(decoded.samples);
    return decoded;
  }

  void follow_payload(Bytes payload) override { codec_->follow_payload(payload); }

 private:
  std::unique_ptr<audio::AudioCodec> codec_;
  Resampler to_codec_;
  Resampler from_codec_;
};

}  // namespace

std::unique_ptr<audio::AudioCodec> resample_codec(std::unique_ptr<audio::AudioCodec> codec, int codec_sample_rate,
                                                  int sample_rate) {
  if (codec_sample_rate == sample_rate) return codec;
  return std::make_unique<ResampledCodec>(std::move(codec), codec_sample_rate, sample_rate);
}

}  // namespace pomona::codec
