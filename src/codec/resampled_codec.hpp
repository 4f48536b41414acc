#pragma once

#include "audio/audio_codec.hpp"

namespace pomona::codec {

// Returns `codec`, which works at `codec_sample_rate`, as one that works at `sample_rate`. Each result has exactly the
// duration of its input, so the filter's delay of 3 ms holds back no packet.
std::unique_ptr<audio::AudioCodec> resample_codec(std::unique_ptr<audio::AudioCodec> codec, int codec_sample_rate,
                                                  int sample_rate);

}  // namespace pomona::codec
