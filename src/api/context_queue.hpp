#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "common/batch_queue.hpp"

namespace pomona::api {

// A BatchQueue whose consumer runs on the thread of an io_context. After close_queue, the context may be destroyed.
template <typename Item>
class ContextQueue : public BatchQueue<Item> {
 public:
  using Consumer = std::function<void(std::vector<Item>&)>;

  ContextQueue(boost::asio::io_context& context, std::size_t capacity, Consumer consumer)
      : BatchQueue<Item>(capacity, [this, &context] { boost::asio::post(context, [this] { consume_batch(); }); }),
        consumer_(std::move(consumer)) {}

 private:
  void consume_batch() {
    this->take_items(batch_);
    consumer_(batch_);
    batch_.clear();
  }

  std::vector<Item> batch_;
  Consumer consumer_;
};

}  // namespace pomona::api
