#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <functional>
#include <mutex>
#include <vector>

namespace pomona::api {

// Moves items from any thread to the thread of an io_context, with one wake-up per batch.
template <typename Item>
class BatchQueue {
 public:
  using Consumer = std::function<void(std::vector<Item>&)>;

  BatchQueue(boost::asio::io_context& context, std::size_t capacity, Consumer consumer)
      : context_(context), capacity_(capacity), consumer_(std::move(consumer)) {}

  // Returns false if the queue is full or closed.
  bool push(Item item) {
    const std::lock_guard lock(mutex_);
    if (items_.size() >= capacity_) return false;
    items_.push_back(std::move(item));
    if (items_.size() == 1) boost::asio::post(context_, [this] { consume_batch(); });
    return true;
  }

  // After this call, push does not use the io_context, which may then be destroyed.
  void close() {
    const std::lock_guard lock(mutex_);
    capacity_ = 0;
  }

 private:
  void consume_batch() {
    {
      const std::lock_guard lock(mutex_);
      batch_.swap(items_);
    }
    consumer_(batch_);
    batch_.clear();
  }

  boost::asio::io_context& context_;
  std::mutex mutex_;
  std::size_t capacity_;
  std::vector<Item> items_;
  std::vector<Item> batch_;
  Consumer consumer_;
};

}  // namespace pomona::api
