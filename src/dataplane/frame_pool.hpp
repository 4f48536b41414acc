// Bounded storage for frames that wait: for a missing packet, a commit, a neighbor, the lease or the active role.
#pragma once

#include "dataplane/memory_region.hpp"
#include "dataplane/worker_context.hpp"

namespace pomona::dataplane {

// How long a frame waits in total, counted from its arrival, whatever it waits for.
inline constexpr Duration kMaxFrameAge = 200ms;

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
  void hold_frame(FrameList& list, Bytes frame, std::uint32_t max_frame_count = UINT32_MAX) {
    hold_rtp_frame(list, frame, {}, max_frame_count);
  }
  // Like hold_frame(), but inserts the frame before the first one that it precedes. `rtp` is its valid RTP packet.
  void hold_rtp_frame(FrameList& list, Bytes frame, Bytes rtp, std::uint32_t max_frame_count);
  // For a frame from peek_frames(), returns when it was first held. Any other frame has just arrived.
  TimePoint get_arrival_time(Bytes frame) const;
  // Returns 0 if `list` is empty.
  Duration get_first_frame_age(const FrameList& list) const {
    return list.is_empty() ? Duration{} : context_.now - get_cell(list.first_offset).arrival_time;
  }
  // Moves all frames of `source` to the front of `destination`.
  void prepend_frames(FrameList& source, FrameList& destination);
  // Drops the expired frames at the front of `list`.
  void expire_frames(FrameList& list, DropReason reason = DropReason::hold_timeout);
  void drop_frames(FrameList& list, DropReason reason);

  // Fills `frames` from the front of `list`, up to the first expired frame, and returns the filled part. The frames
  // stay valid until they are removed.
  std::span<const MutableBytes> peek_frames(const FrameList& list, std::span<MutableBytes> frames) const;
  void remove_frames(FrameList& list, std::size_t frame_count);

  // Both are in bytes.
  std::size_t get_capacity() const { return region_.get_size(); }
  static constexpr std::size_t get_cell_size(std::size_t frame_size) {
    return get_line_count(frame_size) * kCacheLineSize;
  }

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
    TimePoint arrival_time;
    std::uint32_t next_offset;
    std::uint16_t frame_size;
    // Of the RTP header in the frame; 0 if the frame is not ordered by it.
    std::uint16_t rtp_offset;
  };

  static constexpr std::size_t get_line_count(std::size_t frame_size) {
    return (sizeof(Cell) + frame_size + kCacheLineSize - 1) / kCacheLineSize;
  }

  Cell& get_cell(std::uint32_t offset) const { return *region_.get_pointer<Cell>(offset); }
  std::uint8_t* get_frame(std::uint32_t offset) const {
    return region_.get_pointer<std::uint8_t>(offset + sizeof(Cell));
  }
  bool has_expired(const Cell& cell) const { return cell.arrival_time + kMaxFrameAge <= context_.now; }
  bool precedes_frame(std::uint32_t left_offset, std::uint32_t right_offset) const;
  void insert_cell(FrameList& list, std::uint32_t offset);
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
