// Holds the RTP for a failed engine while its calls are being re-pinned, so that their new engines get it. See
// journal/repin.md.
#pragma once

#include "dataplane/flow_table.hpp"

namespace pomona::dataplane {

class RepinHold {
 public:
  // Covers the interval between two batches of a re-pin, and the commit of the last.
  static constexpr Duration kDuration = 15ms;

  RepinHold(WorkerContext& context, FlowTable& table, FramePool& pool, FrameList& backlog)
      : context_(context), table_(table), pool_(pool), backlog_(backlog) {}

  // Holds frames for `engine` until kDuration from now.
  void add_engine(EngineIndex engine) { end_times_.at(to_underlying(engine)) = context_.now + kDuration; }
  bool has_engine(EngineIndex engine) const { return context_.now < end_times_[to_underlying(engine)]; }
  // Adds `frame` to the leg's held frames, which its next SetLeg releases. Returns false if it should be forwarded.
  bool hold_frame(Leg& leg, Bytes frame);
  // Moves all frames to the front of the backlog at the end of an engine's hold, and ends all holds once it is full.
  // Frames for an engine whose hold continues are then held again.
  void release_due_frames();

 private:
  // The other half of the pool is left to the frames that wait for an anchor.
  bool is_full() const { return held_size_ >= pool_.get_capacity() / 2; }

  WorkerContext& context_;
  FlowTable& table_;
  FramePool& pool_;
  FrameList& backlog_;
  std::array<TimePoint, kMaxEngineCount> end_times_{};
  TimePoint release_time_ = TimePoint::max();
  // Of each frame since the last release.
  std::vector<LegSlot> slots_;
  // The bytes that those have taken in the pool.
  std::size_t held_size_ = 0;
};

}  // namespace pomona::dataplane
