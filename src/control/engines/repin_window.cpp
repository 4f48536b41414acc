#include "control/engines/repin_window.hpp"

namespace pomona::control {
namespace {

// A batch enters a full window after this long. Otherwise a long round trip to a standby would be paid once per window.
constexpr Duration kMaxBatchInterval = 5ms;

}  // namespace

TimePoint RepinWindow::get_next_batch_time() const {
  return pending_size_ < kWindowSize ? TimePoint::min() : last_batch_time_ + kMaxBatchInterval;
}

void RepinWindow::record_batch(std::size_t size, TimePoint now) {
  pending_size_ += size;
  last_batch_time_ = now;
}

void RepinWindow::handle_barrier(std::uint64_t barrier) {
  for (; !committed_batches_.empty() && committed_batches_.front().barrier <= barrier; committed_batches_.pop_front()) {
    pending_size_ -= committed_batches_.front().size;
  }
}

}  // namespace pomona::control
