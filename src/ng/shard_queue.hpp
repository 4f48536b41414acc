#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace pomona::ng {

// Passes items to one consumer, in order and never concurrently. The consumer runs on the queue's own thread, or, to
// save that thread's wake-up, on a producer's.
template <typename Item>
class ShardQueue {
 public:
  using Consumer = std::function<void(std::vector<Item>&)>;

  explicit ShardQueue(Consumer consumer) : consumer_(std::move(consumer)) {}
  ~ShardQueue() { close(); }

  // With `may_consume`, consumes `item` on this thread if the queue is idle, and then returns true. The consumer may
  // call this too.
  bool push_item(Item item, bool may_consume) {
    std::unique_lock lock(mutex_);
    if (is_closed_) return false;
    items_.push_back(std::move(item));
    if (is_consuming_ || items_.size() > 1) return false;
    if (may_consume) consume_items(lock);
    const bool needs_thread = !items_.empty() || is_closed_;
    lock.unlock();
    if (needs_thread) condition_.notify_one();
    return may_consume;
  }

  // Waits until the consumer has returned. It is not called again.
  void close() {
    {
      const std::lock_guard lock(mutex_);
      is_closed_ = true;
    }
    condition_.notify_one();
    if (thread_.joinable()) thread_.join();
  }

 private:
  void consume_items(std::unique_lock<std::mutex>& lock) {
    is_consuming_ = true;
    batch_.swap(items_);
    lock.unlock();
    consumer_(batch_);
    batch_.clear();
    lock.lock();
    is_consuming_ = false;
  }

  void run_thread() {
    pthread_setname_np(pthread_self(), "ng");
    std::unique_lock lock(mutex_);
    while (true) {
      condition_.wait(lock, [this] { return !is_consuming_ && (is_closed_ || !items_.empty()); });
      if (is_closed_) return;
      consume_items(lock);
    }
  }

  Consumer consumer_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Item> items_;
  std::vector<Item> batch_;
  bool is_consuming_ = false;
  bool is_closed_ = false;
  std::thread thread_{[this] { run_thread(); }};
};

}  // namespace pomona::ng
