// The codecs that an engine can decode and encode.
#pragma once

#include "audio/audio_codec.hpp"
#include "common/payload_formats.hpp"
#include "common/result.hpp"

namespace pomona::codec {

using CodecResult = Result<std::unique_ptr<audio::AudioCodec>>;

struct CodecType {
  // As in a=rtpmap.
  std::string_view name;
  std::uint32_t clock_rate = 0;
  // audio::kSampleRate, which every codec supports, or audio::kWidebandSampleRate.
  int max_sample_rate = audio::kSampleRate;
  // A packet holds whole frames.
  Duration frame_duration{};
  // In bytes, if a payload is nothing but frames of that size. Otherwise 0.
  std::size_t frame_size = 0;
  // The processor time for decoding and encoding one stream, in units of a plain bridge's. See docs/engine.md.
  double cost = 0;
  // Fails if it does not support the parameters of `format`. It takes well under a microsecond.
  CodecResult (*create_codec)(const PayloadFormat& format, int sample_rate) = nullptr;
};

using CodecTable = std::vector<CodecType>;

// Returns every codec whose library has a permissive or LGPL license.
CodecTable list_standard_codecs();

// Returns nullptr unless a codec has the name and clock rate of `format`.
const CodecType* find_codec_type(const CodecTable& table, const PayloadFormat& format);

}  // namespace pomona::codec
