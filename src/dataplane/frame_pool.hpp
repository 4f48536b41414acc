// Bounded storage for frames that wait: for an anchor, a neighbor, the lease or the active role.
#pragma once

#include "dataplane/memory_region.hpp"
#include "dataplane/worker_context.hpp"

namespace pomona::dataplane {

// How long a frame waits for the lease or the active role.
inline constexpr Duration kRoleHoldTimeout = 200ms;
// How long a frame waits for a commit or an ARP reply.
inline constexpr Duration kReplyHoldTimeout = 300ms;

// Media that a stall of this relay has delayed for longer is dropped.
inline constexpr Duration kMaxStallDelay = 300ms;

// A first-in first-out list of frames in a FramePool.
struct FrameList {
  std::uint32_t first_offset = 0;
  std::uint32_t last_offset = 0;
  std::uint32_t frame_count = 0;

  bool is_empty() const { return frame_count == 0; }
};

class FramePool {
 public:
  FramePool(WorkerContext& context, std::size_t capacity_bytes) : context_(context), region_(capacity_bytes) {}

  // Appends a copy of `frame`, or counts a drop if the pool is full or `list` has `max_frame_count` unexpired frames.
  void hold_frame(FrameList& list, Bytes frame, Duration timeout, std::uint32_t max_frame_count = UINT32_MAX);
  // Moves all frames of `source` to the front of `destination`.
  void prepend_frames(FrameList& source, FrameList& destination);
  // Drops the expired frames at the front of `list`.
  void expire_frames(FrameList& list, DropReason reason = DropReason::hold_timeout);
  void drop_frames(FrameList& list, DropReason reason);

  // Fills `frames` from the front of `list`, up to the first expired frame, and returns the filled part. The frames
  // stay valid until they are removed.
  std::span<const MutableBytes> peek_frames(const FrameList& list, std::span<MutableBytes> frames) const;
  void remove_frames(FrameList& list, std::size_t frame_count);

  // In a virtual machine, the first touch of memory can be slower than the rate at which frames arrive.
  void start_prefault(std::size_t size) {
    prefault_offset_ = 0;
    prefault_size_ = std::min(size, region_.get_size());
  }
  // Returns false if there was nothing left to do.
  bool continue_prefault();

 private:
  // Precedes each frame.
  struct Cell {
    TimePoint deadline;
    std::uint32_t next_offset;
    std::uint32_t frame_size;
  };

  static constexpr std::size_t get_line_count(std::size_t frame_size) {
    return (sizeof(Cell) + frame_size + kCacheLineSize - 1) / kCacheLineSize;
  }

  Cell& get_cell(std::uint32_t offset) const { return *region_.get_pointer<Cell>(offset); }
  std::optional<std::uint32_t> allocate_cell(std::size_t frame_size);

  WorkerContext& context_;
  MemoryRegion region_;
  std::size_t allocated_size_ = 0;
  std::size_t frame_count_ = 0;
  std::size_t prefault_offset_ = 0;
  std::size_t prefault_size_ = 0;
  // Indexed by get_line_count(). Last in, first out, so that memory use follows the number of frames held at once.
  std::array<FrameList, port::kMaxFrameSize / kCacheLineSize + 3> free_cells_{};
};

}  // namespace pomona::dataplane
