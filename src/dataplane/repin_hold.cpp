#include "dataplane/repin_hold.hpp"

namespace pomona::dataplane {

bool RepinHold::hold_frame(Leg& leg, Bytes frame) {
  if (!is_full()) {
    slots_.push_back(*leg.slot);
    held_size_ += FramePool::get_cell_size(frame.size());
  } else if (leg.held_frames.is_empty()) {
    return false;
  }
  release_time_ = std::min(release_time_, end_times_[to_underlying(leg.inbound.engine)]);
  pool_.hold_frame(leg.held_frames, frame);
  return true;
}

void RepinHold::release_due_frames() {
  if (is_full()) {
    end_times_ = {};
  } else if (context_.now < release_time_) {
    return;
  }
  release_time_ = TimePoint::max();
  for (const LegSlot slot : slots_) {
    if (Leg* const leg = table_.find_leg(slot)) pool_.prepend_frames(leg->held_frames, backlog_);
  }
  slots_.clear();
  held_size_ = 0;
}

}  // namespace pomona::dataplane
