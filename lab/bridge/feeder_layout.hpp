// The memory that a VethFeeder shares with its programs. Freestanding, because it is also compiled for BPF.
#pragma once

#include "port/xdp_layout.hpp"

namespace pomona::lab {

// Below the budget of one NAPI poll, so that the relay's interface handles a batch in one.
inline constexpr uint32_t kFeederBatchSize = 63;

struct FeederBatch : port::FrameBatch<kFeederBatchSize> {
  // In the array of batches.
  uint32_t index;
  // Once the frames are queued, their buffers take those that come back, which is cheaper than the ring.
  uint32_t returned_count;
  // That queued them.
  uint32_t cpu;
  // When the kernel had queued the last frame, and when it saw the first one that came back. The poll of the relay's
  // interface lies between them.
  uint64_t poll_start_time_ns;
  uint64_t poll_end_time_ns;
  // Each wake-up costs the sender of a frame an interrupt.
  bool needs_wake;
  bool is_in_progress;
};

}  // namespace pomona::lab
