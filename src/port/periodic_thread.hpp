#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/time.hpp"

namespace pomona::port {

// Calls `task` after every `interval`. Destroying the thread ends the wait at once.
template <typename Task>
std::jthread start_periodic_thread(Duration interval, Task task) {
  return std::jthread([interval, task](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    while (!condition.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); })) task();
  });
}

}  // namespace pomona::port
