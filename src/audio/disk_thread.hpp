#pragma once

#include <atomic>
#include <thread>

#include "net/event_loop.hpp"

namespace pomona::audio {

// Runs file operations in order, so that the media thread never waits for a disk.
class DiskThread {
 public:
  static constexpr std::size_t kMaxQueuedTaskCount = 32768;

  // Finishes the queued tasks.
  ~DiskThread() {
    loop_.post_task([this] { loop_.stop(); });
  }

  // Returns false, and drops `task`, if the queue is full.
  bool post_task(std::function<void()> task) {
    if (queued_task_count_ >= kMaxQueuedTaskCount) return false;
    ++queued_task_count_;
    loop_.post_task([this, task = std::move(task)] {
      task();
      --queued_task_count_;
    });
    return true;
  }

 private:
  net::EventLoop loop_;
  std::atomic<std::size_t> queued_task_count_ = 0;
  std::jthread thread_{[this] { loop_.run(); }};
};

}  // namespace pomona::audio
