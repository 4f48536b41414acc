#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "common/time.hpp"
#include "proto/rules.pb.h"

namespace pomona::rules {

using QueueDeadline = std::chrono::duration<std::uint32_t>;

// A first-in first-out queue of values with deadlines. A copy shares its blocks with the original, which makes it
// cheap for snapshots; only the original may be pushed to.
template <typename Value>
class TimedQueue {
 public:
  // `deadline` is rounded up to whole seconds.
  void push_value(Value value, GroupTime deadline) {
    if ((head_ + size_) % kBlockSize == 0) blocks_.push_back(std::make_shared<Entry[]>(kBlockSize));
    const auto deadline_s = std::chrono::ceil<std::chrono::seconds>(deadline).count();
    blocks_.back()[(head_ + size_++) % kBlockSize] = {value, static_cast<std::uint32_t>(deadline_s)};
  }

  void pop_value() {
    --size_;
    if (++head_ < kBlockSize) return;
    blocks_.pop_front();
    head_ = 0;
  }

  std::size_t get_size() const { return size_; }
  Value get_value(std::size_t index) const { return get_entry(index).value; }
  QueueDeadline get_deadline(std::size_t index) const { return QueueDeadline(get_entry(index).deadline_s); }

  bool is_due(std::size_t index, GroupTime now) const { return index < size_ && get_deadline(index) <= now; }

  // Moves at most `max_count` entries from the front to `output`.
  void extract_values(std::size_t max_count, proto::TimedValues& output) {
    for (; max_count > 0 && size_ > 0; --max_count, pop_value()) {
      output.add_values(static_cast<std::uint64_t>(get_entry(0).value));
      output.add_deadlines_s(get_entry(0).deadline_s);
    }
  }

 private:
  static constexpr std::size_t kBlockSize = 4096;

  struct Entry {
    Value value;
    std::uint32_t deadline_s;
  };

  const Entry& get_entry(std::size_t index) const {
    return blocks_[(head_ + index) / kBlockSize][(head_ + index) % kBlockSize];
  }

  std::deque<std::shared_ptr<Entry[]>> blocks_;
  std::size_t head_ = 0;
  std::size_t size_ = 0;
};

}  // namespace pomona::rules
