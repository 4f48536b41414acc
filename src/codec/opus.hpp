#pragma once

#include "codec/codec_table.hpp"

namespace pomona::codec {

// Opus (RFC 7587), in mono. The library itself converts between `sample_rate` and that of the stream.
CodecResult create_opus_codec(const PayloadFormat& format, int sample_rate);

}  // namespace pomona::codec
