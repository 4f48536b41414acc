#include "tests/support/memory_port.hpp"

#include <sys/eventfd.h>

#include <algorithm>
#include <condition_variable>
#include <deque>

#include "port/descriptor.hpp"
#include "port/steering.hpp"

namespace pomona::port {

class MemoryPort::MemoryQueue final : public Queue {
 public:
  explicit MemoryQueue(MemoryPort& port) : port_(port) {}

  std::span<const MutableBytes> receive_frames() override {
    if (port_.receive_action_) std::exchange(port_.receive_action_, nullptr)();
    const std::scoped_lock lock(port_.mutex_);
    received_frames_.clear();
    for (; !pending_frames_.empty() && received_frames_.size() < port_.batch_size_; pending_frames_.pop_front()) {
      received_frames_.push_back(std::move(pending_frames_.front()));
    }
    update_descriptor();
    received_views_.assign(received_frames_.begin(), received_frames_.end());
    return received_views_;
  }

  Duration get_batch_age() const override { return port_.batch_age_; }

  std::uint8_t* allocate_frame(std::size_t size) override {
    check_frame_size(size);
    // A real port's buffer is not zeroed either.
    return transmit_batch_.size() < port_.batch_size_ ? transmit_batch_.emplace_back(size, 0xa5).data() : nullptr;
  }

  void transmit_frames() override {
    const std::scoped_lock lock(port_.mutex_);
    std::ranges::move(transmit_batch_, std::back_inserter(port_.transmitted_frames_));
    discard_frames();
  }

  void discard_frames() override { transmit_batch_.clear(); }

  void wait_for_frames(Duration timeout) override {
    std::unique_lock lock(port_.mutex_);
    // The limit keeps the deadline from overflowing.
    condition_.wait_for(lock, std::min<Duration>(timeout, 24h), [&] { return is_woken_ || has_pending_frames(); });
    is_woken_ = false;
  }

  void wake() override {
    const std::scoped_lock lock(port_.mutex_);
    is_woken_ = true;
    condition_.notify_one();
  }

  int get_descriptor() const override {
    const std::scoped_lock lock(port_.mutex_);
    if (!event_) event_.emplace(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd"));
    update_descriptor();
    return event_->get();
  }

  // The caller of the remaining functions holds the port's mutex.
  void inject_frame(Bytes frame) {
    pending_frames_.emplace_back(frame.begin(), frame.end());
    update_descriptor();
    condition_.notify_one();
  }

  bool has_pending_frames() const { return !pending_frames_.empty(); }

  bool take_wake_request() { return std::exchange(is_woken_, false); }

 private:
  void update_descriptor() const {
    if (!event_) return;
    eventfd_t count = 0;
    has_pending_frames() ? eventfd_write(event_->get(), 1) : eventfd_read(event_->get(), &count);
  }

  MemoryPort& port_;
  std::deque<Frame> pending_frames_;
  std::vector<Frame> received_frames_;
  std::vector<MutableBytes> received_views_;
  std::vector<Frame> transmit_batch_;
  std::condition_variable condition_;
  bool is_woken_ = false;
  mutable std::optional<Descriptor> event_;
};

MemoryPort::MemoryPort(MacAddress mac_address, std::size_t queue_count, std::size_t batch_size,
                       KernelForwarder* kernel_forwarder)
    : mac_address_(mac_address), batch_size_(batch_size), kernel_forwarder_(kernel_forwarder) {
  while (queues_.size() < queue_count) queues_.push_back(std::make_unique<MemoryQueue>(*this));
}

MemoryPort::~MemoryPort() = default;

void MemoryPort::inject_frame(Bytes frame) {
  const std::scoped_lock lock(mutex_);
  queues_[select_queue(frame, queues_.size())]->inject_frame(frame);
}

bool MemoryPort::has_pending_frames() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(queues_, &MemoryQueue::has_pending_frames);
}

bool MemoryPort::take_wake_request(std::size_t queue_index) {
  const std::scoped_lock lock(mutex_);
  return queues_.at(queue_index)->take_wake_request();
}

std::vector<MemoryPort::Frame> MemoryPort::take_transmitted_frames() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(transmitted_frames_, {});
}

Queue& MemoryPort::get_queue(std::size_t index) { return *queues_.at(index); }

}  // namespace pomona::port
