#pragma once

#include <deque>

#include "common/time.hpp"

namespace pomona::control {

// Flow control for the bulk work of a re-pin, which is one new pin and one new anchor per leg. The log, the standbys
// and the workers' command queues are all first-in first-out, so other calls wait for whatever has entered them. The
// work therefore enters in batches, and only while little of it is on its way to the workers. See journal/repin.md.
class RepinWindow {
 public:
  // Both count legs.
  static constexpr std::size_t kBatchSize = 2048;
  static constexpr std::size_t kWindowSize = 4 * kBatchSize;

  // Returns the earliest time at which another batch may enter.
  TimePoint get_next_batch_time() const;
  // Returns whether the control thread should leave its other work for later: it can append a batch, or
  // has no planned move left and is about to release the last batches. That lasts for a limited time.
  bool has_priority(bool has_planned_moves, TimePoint now) const;
  void record_batch(std::size_t size, TimePoint now);
  // A batch has committed, and the data plane barrier `barrier` follows its commands.
  void record_commit(std::size_t size, std::uint64_t barrier);
  void handle_barrier(std::uint64_t barrier);

 private:
  struct CommittedBatch {
    std::size_t size = 0;
    std::uint64_t barrier = 0;
  };

  std::size_t pending_size_ = 0;
  std::size_t uncommitted_size_ = 0;
  TimePoint last_batch_time_;
  TimePoint priority_end_time_ = TimePoint::min();
  std::deque<CommittedBatch> committed_batches_;
};

}  // namespace pomona::control
