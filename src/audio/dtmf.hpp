// The dual tones of ITU-T Q.23.
#pragma once

#include "audio/audio_codec.hpp"

namespace pomona::audio {

// The RFC 4733 events below this code are the keys 0 to 9, *, # and A to D.
inline constexpr std::uint8_t kDtmfCodeCount = 16;

// Returns `sample_count` samples of the tone for `code`, from the sample `start` on. `volume` is in -dBm0.
Samples generate_dtmf(std::uint8_t code, std::uint8_t volume, std::int64_t start, std::int64_t sample_count,
                      int sample_rate = kSampleRate);

// Returns whether one row and one column frequency have most of the energy in some 10 ms of `samples`.
bool contains_dtmf(const Samples& samples);

}  // namespace pomona::audio
