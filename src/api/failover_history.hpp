#pragma once

#include <boost/circular_buffer.hpp>
#include <mutex>

#include "api/backend.hpp"

namespace pomona::api {

// The most recent takeovers, step-downs and re-pins of this relay. Thread-safe.
class FailoverHistory {
 public:
  // Ignores events of other types.
  void record_event(const TimedEvent& timed_event) {
    using enum control::Event::Type;
    const auto type = timed_event.event.type;
    if (type != takeover && type != step_down && type != repin) return;
    const std::lock_guard lock(mutex_);
    events_.push_front(timed_event);
  }

  // Returns the newest event first.
  std::vector<TimedEvent> get_events() const {
    const std::lock_guard lock(mutex_);
    return {events_.begin(), events_.end()};
  }

 private:
  static constexpr std::size_t kCapacity = 32;

  mutable std::mutex mutex_;
  boost::circular_buffer<TimedEvent> events_{kCapacity};
};

}  // namespace pomona::api
