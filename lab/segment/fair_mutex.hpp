#pragma once

#include <mutex>

namespace pomona::lab {

// A waiting thread gets the lock before the previous holder can take it again.
class FairMutex {
 public:
  void lock() {
    const std::scoped_lock waiter_lock(waiter_mutex_);
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex waiter_mutex_;
  std::mutex mutex_;
};

}  // namespace pomona::lab
