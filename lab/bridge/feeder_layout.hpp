// The memory that a VethFeeder shares with its programs. Freestanding, because it is also compiled for BPF.
#pragma once

#include "port/xdp_layout.hpp"

namespace pomona::lab {

// Each frame is polled on both ends of the veth. The sum is below net.core.netdev_budget, which is 300, so that the
// kernel leaves no frame to ksoftirqd.
inline constexpr uint32_t kFeederBatchSize = 144;
// A system call allocates this many buffers. Each that comes back from the relay carries a further frame of the batch.
inline constexpr uint32_t kFeederBufferCount = port::TransmitBatch::kCapacity;

// Two values of FeederBatch::owner. Any other is the CPU whose programs may lock the batch.
inline constexpr uint64_t kOwnedByThread = UINT64_MAX;
inline constexpr uint64_t kLockedByProgram = UINT64_MAX - 1;

// `next_index` is that of the next frame to feed.
struct FeederBatch : port::FrameBatch<kFeederBatchSize> {
  // In the array of batches.
  uint32_t index;
  // Of the current system call: the copies that the kernel has yet to make.
  uint32_t remaining_copy_count;
  // The entries of the fed frames take those that come back, which is cheaper than the ring.
  uint32_t returned_count;
  // For each returned frame, the `ring_frame_count` at its arrival. Those frames of the ring precede it.
  uint32_t preceding_ring_counts[kFeederBatchSize];
  // The next three are valid only if this is set.
  bool is_timed;
  // When a program last ended, and whether it fed a frame.
  uint64_t run_time_ns;
  bool has_fed_frame;
  // The time for which the relay's interface has been polled for this batch.
  uint64_t poll_time_ns;
  uint64_t owner;
  // Of all frames that have entered the queue's ring.
  alignas(64) uint32_t ring_frame_count;
};

}  // namespace pomona::lab
