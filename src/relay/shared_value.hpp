#pragma once

#include <mutex>
#include <optional>

namespace pomona::relay {

// A value that one thread writes and others copy. The heartbeat thread uses only the try_ methods, and tries again on
// its next iteration, so that it never waits for a preempted thread of lower priority.
template <typename Value>
class SharedValue {
 public:
  void store(Value value) {
    const std::lock_guard lock(mutex_);
    std::swap(value_, value);
  }

  Value load() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }

  bool try_store(Value value) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (lock) std::swap(value_, value);
    return lock.owns_lock();
  }

  std::optional<Value> try_load() const {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return lock ? std::optional(value_) : std::nullopt;
  }

 private:
  mutable std::mutex mutex_;
  Value value_{};
};

}  // namespace pomona::relay
