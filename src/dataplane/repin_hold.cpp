#include "dataplane/repin_hold.hpp"

namespace pomona::dataplane {

void RepinHold::add_engine(EngineIndex engine) {
  engines_.set(to_underlying(engine));
  end_time_ = context_.now + kDuration;
}

void RepinHold::hold_frame(Leg& leg, Bytes frame) {
  if (slots_.size() == kMaxFrameCount) return context_.count_drop(DropReason::hold_overflow);
  slots_.push_back(*leg.slot);
  pool_.hold_frame(leg.held_frames, frame, kReplyHoldTimeout);
}

void RepinHold::release_due_frames() {
  if (context_.now < end_time_ && slots_.size() < kMaxFrameCount) return;
  end_time_ = TimePoint::max();
  engines_.reset();
  for (const LegSlot slot : slots_) {
    if (Leg* const leg = table_.find_leg(slot)) pool_.prepend_frames(leg->held_frames, backlog_);
  }
  slots_.clear();
}

}  // namespace pomona::dataplane
