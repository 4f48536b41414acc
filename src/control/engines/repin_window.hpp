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
  void record_batch(std::size_t size, TimePoint now);
  // A batch has committed, and the data plane barrier `barrier` follows its commands.
  void record_commit(std::size_t size, std::uint64_t barrier) { committed_batches_.push_back({size, barrier}); }
  void handle_barrier(std::uint64_t barrier);

 private:
  struct CommittedBatch {
    std::size_t size = 0;
    std::uint64_t barrier = 0;
  };

  std::size_t pending_size_ = 0;
  TimePoint last_batch_time_;
  std::deque<CommittedBatch> committed_batches_;
};

}  // namespace pomona::control
