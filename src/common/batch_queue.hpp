#pragma once

#include <functional>
#include <mutex>
#include <utility>
#include <vector>

namespace pomona {

// Moves items from any thread to one consumer, with at most one wake-up per batch.
template <typename Item>
class BatchQueue {
 public:
  // `wake_consumer` is called with the queue locked, for the first urgent item of each batch.
  BatchQueue(std::size_t capacity, std::function<void()> wake_consumer)
      : capacity_(capacity), wake_consumer_(std::move(wake_consumer)) {}

  // Returns false if the queue is full or closed.
  bool push_item(Item item, bool is_urgent = true) {
    const std::lock_guard lock(mutex_);
    if (items_.size() >= capacity_) return false;
    items_.push_back(std::move(item));
    if (is_urgent && !std::exchange(has_urgent_item_, true)) wake_consumer_();
    return true;
  }

  // Moves all items to `batch`, which must be empty. The queue reuses its memory.
  void take_items(std::vector<Item>& batch) {
    const std::lock_guard lock(mutex_);
    batch.swap(items_);
    has_urgent_item_ = false;
  }

  // `wake_consumer` is not called after this has returned.
  void close_queue() {
    const std::lock_guard lock(mutex_);
    capacity_ = 0;
  }

 private:
  std::mutex mutex_;
  std::size_t capacity_;
  const std::function<void()> wake_consumer_;
  std::vector<Item> items_;
  bool has_urgent_item_ = false;
};

}  // namespace pomona
