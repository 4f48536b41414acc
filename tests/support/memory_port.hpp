#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "port/port.hpp"

namespace pomona::port {

// An in-memory Port for tests and the simulation. It is thread-safe; used from one thread it is deterministic, and
// makes no system call unless wait_for_frames() or get_descriptor() is called.
class MemoryPort final : public Port {
 public:
  using Frame = std::vector<std::uint8_t>;

  // `batch_size` limits the frames in one receive batch and in one transmit batch.
  explicit MemoryPort(MacAddress mac_address, std::size_t queue_count = 1, std::size_t batch_size = 256,
                      KernelForwarder* kernel_forwarder = nullptr);
  ~MemoryPort() override;

  // Makes a copy of `frame` arrive on the queue that the steering rule selects.
  void inject_frame(Bytes frame);
  bool has_pending_frames() const;
  // Returns whether wake() was called on that queue since the previous call, for a test that polls without waiting.
  bool take_wake_request(std::size_t queue_index);
  // Runs `action` at the start of the next receive_frames(), as a concurrent thread might. Not thread-safe.
  void run_before_next_receive(std::function<void()> action) { receive_action_ = std::move(action); }

  // For Queue::get_batch_age. Not thread-safe.
  void set_batch_age(Duration age) { batch_age_ = age; }

  // Returns the frames that all queues have transmitted since the previous call, in order.
  std::vector<Frame> take_transmitted_frames();

  MacAddress get_mac_address() const override { return mac_address_; }
  std::size_t get_queue_count() const override { return queues_.size(); }
  Queue& get_queue(std::size_t index) override;
  KernelForwarder* get_kernel_forwarder() override { return kernel_forwarder_; }

 private:
  class MemoryQueue;

  MacAddress mac_address_;
  std::size_t batch_size_;
  KernelForwarder* kernel_forwarder_;
  std::function<void()> receive_action_;
  Duration batch_age_{};
  mutable std::mutex mutex_;
  std::vector<std::unique_ptr<MemoryQueue>> queues_;
  std::vector<Frame> transmitted_frames_;
};

}  // namespace pomona::port
