#include "control/engines/repin_window.hpp"

namespace pomona::control {
namespace {

// A batch enters a full window after this long. Otherwise a long round trip to a standby would be paid once per window.
constexpr Duration kMaxBatchInterval = 5ms;
// Longer than the re-pin of 25,000 calls, and far below the time after which a client repeats a request.
constexpr Duration kMaxPriorityDuration = 100ms;

}  // namespace

TimePoint RepinWindow::get_next_batch_time() const {
  return pending_size_ < kWindowSize ? TimePoint::min() : last_batch_time_ + kMaxBatchInterval;
}

bool RepinWindow::has_priority(bool has_planned_moves, TimePoint now) const {
  return now < priority_end_time_ && (has_planned_moves ? pending_size_ < kWindowSize : uncommitted_size_ > 0);
}

void RepinWindow::record_commit(std::size_t size, std::uint64_t barrier) {
  uncommitted_size_ -= size;
  committed_batches_.push_back({size, barrier});
}

void RepinWindow::record_batch(std::size_t size, TimePoint now) {
  // A re-pin that goes on does not get the priority again.
  if (now >= last_batch_time_ + kMaxPriorityDuration) priority_end_time_ = now + kMaxPriorityDuration;
  uncommitted_size_ += size;
  pending_size_ += size;
  last_batch_time_ = now;
}

void RepinWindow::handle_barrier(std::uint64_t barrier) {
  for (; !committed_batches_.empty() && committed_batches_.front().barrier <= barrier; committed_batches_.pop_front()) {
    pending_size_ -= committed_batches_.front().size;
  }
}

}  // namespace pomona::control
