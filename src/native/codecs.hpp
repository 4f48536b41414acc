#pragma once

#include "codec/codec_table.hpp"

namespace pomona::native {

// Returns the standard codecs, and G.729 if the build option POMONA_G729 is set.
codec::CodecTable list_codecs();

}  // namespace pomona::native
