#include "codec/amr.hpp"

#include <opencore-amrnb/interf_dec.h>
#include <opencore-amrnb/interf_enc.h>
#include <opencore-amrwb/dec_if.h>
#include <vo-amrwbenc/enc_if.h>

#include "codec/amr_payload.hpp"
#include "codec/resampled_codec.hpp"

namespace pomona::codec {
namespace {

constexpr Duration kFrameDuration = 20ms;

// The differences between the libraries for AMR and for AMR-WB.
struct AmrLibrary {
  std::size_t frame_sample_count;
  int preferred_mode;
  int max_mode;
  void* (*create_encoder)();
  void (*encode_frame)(void* state, int mode, const short* samples, unsigned char* frame);
  void (*destroy_encoder)(void* state);
  void* (*create_decoder)();
  void (*decode_frame)(void* state, const unsigned char* frame, short* samples, int is_bad);
  void (*destroy_decoder)(void* state);
};

constexpr AmrLibrary kNarrowband{.frame_sample_count = 160,
                                 .preferred_mode = MR122,
                                 .max_mode = MR122,
                                 .create_encoder = [] { return Encoder_Interface_init(/*dtx=*/0); },
                                 .encode_frame =
                                     [](void* state, int mode, const short* samples, unsigned char* frame) {
                                       // The encoder filters its input in place.
                                       std::array<short, 160> copy;
                                       std::copy_n(samples, copy.size(), copy.begin());
                                       Encoder_Interface_Encode(state, static_cast<Mode>(mode), copy.data(), frame,
                                                                /*forceSpeech=*/0);
                                     },
                                 .destroy_encoder = Encoder_Interface_exit,
                                 .create_decoder = Decoder_Interface_init,
                                 .decode_frame = Decoder_Interface_Decode,
                                 .destroy_decoder = Decoder_Interface_exit};

constexpr AmrLibrary kWideband{
    .frame_sample_count = 320,
    .preferred_mode = 2,
    .max_mode = 8,
    .create_encoder = E_IF_init,
    .encode_frame = [](void* state, int mode, const short* samples,
                       unsigned char* frame) { E_IF_encode(state, mode, samples, frame, /*dtx=*/0); },
    .destroy_encoder = E_IF_exit,
    .create_decoder = D_IF_init,
    .decode_frame = D_IF_decode,
    .destroy_decoder = D_IF_exit};

class AmrCodec final : public audio::AudioCodec {
 public:
  AmrCodec(const AmrLibrary& library, AmrLayout layout, int mode) : library_(library), layout_(layout), mode_(mode) {}

  std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) override {
    if (!encoder_) encoder_.reset(library_.create_encoder());
    AmrFrames frames(samples.size() / library_.frame_sample_count);
    for (std::size_t index = 0; index < frames.size(); ++index)
      library_.encode_frame(encoder_.get(), mode_, &samples[index * library_.frame_sample_count], frames[index].data());
    return write_amr_payload(frames, layout_);
  }

  audio::Samples decode_payload(Bytes payload) override { return decode_stream_payload(payload, {}).samples; }

  // A packet may begin with frames of earlier ones (RFC 4867 section 3.7.1).
  audio::DecodedPayload decode_stream_payload(Bytes payload, Duration overlap) override {
    const AmrFrames frames = parse_amr_payload(payload, layout_);
    if (frames.empty()) return {};
    std::size_t repeated_count = overlap / kFrameDuration;
    // Other audio under the same timestamps is from a clock that has stopped or stepped back.
    if (repeated_count > frames.size() || (repeated_count == frames.size() && frames.back() != latest_frame_))
      repeated_count = 0;
    latest_frame_ = frames.back();

    if (!decoder_) decoder_.reset(library_.create_decoder());
    const auto new_frames = std::span(frames.data(), frames.size()).subspan(repeated_count);
    audio::Samples samples(new_frames.size() * library_.frame_sample_count);
    for (std::size_t index = 0; index < new_frames.size(); ++index) {
      library_.decode_frame(decoder_.get(), new_frames[index].data(), &samples[index * library_.frame_sample_count], 0);
    }
    const auto has_speech = [&](const AmrFrame& frame) { return get_frame_type(frame) <= library_.max_mode; };
    return {std::move(samples), repeated_count * kFrameDuration, std::ranges::none_of(new_frames, has_speech)};
  }

  void follow_payload(Bytes /*payload*/) override { encoder_.reset(); }

 private:
  const AmrLibrary& library_;
  AmrLayout layout_;
  int mode_;
  AmrFrame latest_frame_{};
  std::unique_ptr<void, void (*)(void*)> encoder_{nullptr, library_.destroy_encoder};
  std::unique_ptr<void, void (*)(void*)> decoder_{nullptr, library_.destroy_decoder};
};

Result<int> select_mode(std::string_view mode_set, const AmrLibrary& library) {
  const auto get_rank = [&](int mode) { return mode <= library.preferred_mode ? library.preferred_mode - mode : mode; };
  std::optional<int> best_mode;
  for (std::string_view text = mode_set; !text.empty();) {
    const std::optional<int> mode = parse_integer<int>(take_field(text, ','));
    if (!mode || *mode < 0 || *mode > library.max_mode)
      return make_error("mode-set: expected modes from 0 to {}, got {:?}", library.max_mode, mode_set);
    if (!best_mode || get_rank(*mode) < get_rank(*best_mode)) best_mode = mode;
  }
  return best_mode.value_or(library.preferred_mode);
}

}  // namespace

CodecResult create_amr_codec(const PayloadFormat& format, int sample_rate) {
  if (format.channel_count > 1) return make_error("{} channels are not supported", format.channel_count);
  for (const char* key : {"crc", "robust-sorting", "interleaving"}) {
    if (get_format_parameter(format, key, "0") != "0") return make_error("{} is not supported", key);
  }
  const AmrLayout layout{.is_wideband = format.clock_rate == audio::kWidebandSampleRate,
                         .is_octet_aligned = get_format_parameter(format, "octet-align", "0") == "1"};
  const AmrLibrary& library = layout.is_wideband ? kWideband : kNarrowband;
  return select_mode(get_format_parameter(format, "mode-set", ""), library).map([&](int mode) {
    return resample_codec(std::make_unique<AmrCodec>(library, layout, mode), format.clock_rate, sample_rate);
  });
}

}  // namespace pomona::codec
