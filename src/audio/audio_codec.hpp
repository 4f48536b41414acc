#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/bytes.hpp"
#include "common/time.hpp"

namespace pomona::audio {

// Audio is processed in mono at this rate, unless both ends of a transcoder are wideband.
inline constexpr int kSampleRate = 8000;
inline constexpr int kWidebandSampleRate = 16000;
using Samples = std::vector<std::int16_t>;
using SampleDuration = std::chrono::duration<std::int64_t, std::ratio<1, kSampleRate>>;

constexpr std::int64_t count_samples(Duration duration) {
  return std::chrono::duration_cast<SampleDuration>(duration).count();
}

template <auto kDestroy>
struct CodecStateDeleter {
  void operator()(auto* state) const { kDestroy(state); }
};

// Owns the state of a codec library.
template <typename State, auto kDestroy>
using CodecState = std::unique_ptr<State, CodecStateDeleter<kDestroy>>;

struct DecodedPayload {
  Samples samples;
  // Of the frames at the payload's start that an earlier payload had too. `samples` omits them.
  Duration repeated_duration{};
  // The encoder has marked the audio as background noise.
  bool is_background_noise = false;
};

// Encodes one stream and decodes one stream. The state of each is created at its first use, so construction is cheap.
class AudioCodec {
 public:
  virtual ~AudioCodec() = default;

  // `samples` are whole frames of the codec, and at most 120 ms. Returns one RTP payload.
  virtual std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) = 0;
  // Returns no samples if `payload` is invalid.
  virtual Samples decode_payload(Bytes payload) = 0;
  // The same for a payload of a stream, whose timestamp is `overlap` before the end of the audio decoded so far.
  virtual DecodedPayload decode_stream_payload(Bytes payload, Duration /*overlap*/) {
    return {decode_payload(payload)};
  }
  // Takes a payload of another encoder that the receiver has got, so that encode_samples can continue that stream. A
  // predictive encoder that cannot adopt that history discards its own, which the receiver no longer has.
  virtual void follow_payload(Bytes /*payload*/) {}
};

// Returns nullptr unless `name` is PCMU, PCMA or G722, in any case. Only G722 supports kWidebandSampleRate.
std::unique_ptr<AudioCodec> make_audio_codec(const std::string& name, int sample_rate = kSampleRate);

}  // namespace pomona::audio
