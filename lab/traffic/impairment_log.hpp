#pragma once

#include "common/bytes.hpp"
#include "common/time.hpp"
#include "lab/traffic/record_store.hpp"

namespace pomona::lab {

enum class ImpairmentEffect : std::uint8_t {
  dropped,
  reordered,
  duplicated,
  // The bridge held the frame while its link returned to the kernel. That excuses only the order within its stream.
  overtaken,
};

// Records that an `impair` fault hit the Ethernet `frame` at lab time `now`. The verdict excuses only these frames, so
// frames that any other fault drops must not be recorded.
void record_impaired_frame(RecordWriter& writer, Bytes frame, ImpairmentEffect effect, TimePoint now);

}  // namespace pomona::lab
