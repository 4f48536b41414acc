// Holds the RTP for a failed engine while its calls are being re-pinned, so that their new engines get it. See
// journal/repin.md.
#pragma once

#include <bitset>

#include "dataplane/flow_table.hpp"

namespace pomona::dataplane {

class RepinHold {
 public:
  // Covers the interval between two batches of a re-pin, and the commit of the last.
  static constexpr Duration kDuration = 15ms;
  // The hold ends early at this many frames, which leaves most of the pool to those that wait for an anchor.
  static constexpr std::size_t kMaxFrameCount = 4096;

  RepinHold(WorkerContext& context, FlowTable& table, FramePool& pool, FrameList& backlog)
      : context_(context), table_(table), pool_(pool), backlog_(backlog) {
    slots_.reserve(kMaxFrameCount);
  }

  // Holds frames for `engine`, and for those added before, until kDuration from now.
  void add_engine(EngineIndex engine);
  bool has_engine(EngineIndex engine) const { return engines_[to_underlying(engine)]; }
  // Adds `frame` to the leg's held frames, which its next SetLeg releases.
  void hold_frame(Leg& leg, Bytes frame);
  // Once the time has passed, moves the frames of the legs that kept their pin to the front of the backlog.
  void release_due_frames();

 private:
  WorkerContext& context_;
  FlowTable& table_;
  FramePool& pool_;
  FrameList& backlog_;
  std::bitset<kMaxEngineCount> engines_;
  TimePoint end_time_ = TimePoint::max();
  std::vector<LegSlot> slots_;
};

}  // namespace pomona::dataplane
