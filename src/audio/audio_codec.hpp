#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/bytes.hpp"
#include "common/time.hpp"

namespace pomona::audio {

// Audio is processed in mono at this rate. It is also the RTP clock rate of every AudioCodec.
inline constexpr int kSampleRate = 8000;
using Samples = std::vector<std::int16_t>;
using SampleDuration = std::chrono::duration<std::int64_t, std::ratio<1, kSampleRate>>;

constexpr std::int64_t count_samples(Duration duration) {
  return std::chrono::duration_cast<SampleDuration>(duration).count();
}

// Encodes one stream and decodes one stream, at one byte per sample.
class AudioCodec {
 public:
  virtual ~AudioCodec() = default;

  virtual std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) = 0;
  virtual Samples decode_payload(Bytes payload) = 0;
};

// Returns nullptr unless `name` is PCMU, PCMA or G722, in any case.
std::unique_ptr<AudioCodec> make_audio_codec(const std::string& name);

}  // namespace pomona::audio
