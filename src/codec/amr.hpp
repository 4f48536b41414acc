#pragma once

#include "codec/codec_table.hpp"

namespace pomona::codec {

// AMR or AMR-WB, according to the clock rate of `format`. It encodes in one mode: the highest of mode-set up to
// 12.2 or 12.65 kbit/s, or else the lowest.
CodecResult create_amr_codec(const PayloadFormat& format, int sample_rate);

}  // namespace pomona::codec
