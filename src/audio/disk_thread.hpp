#pragma once

#include <atomic>
#include <thread>

#include "net/event_loop.hpp"

namespace pomona::audio {

// Runs file operations in order, so that the media thread never waits for a disk. Destruction finishes them.
class DiskThread {
 public:
  static constexpr std::size_t kMaxQueuedTaskCount = 32768;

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

  // Queues the next step of the running task, which a full queue does not drop.
  void post_continuation(std::function<void()> task) { loop_.post_task(std::move(task)); }

 private:
  net::EventLoop loop_;
  std::atomic<std::size_t> queued_task_count_ = 0;
  std::jthread thread_ = loop_.start_thread("disk");
};

}  // namespace pomona::audio
