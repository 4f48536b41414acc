// Decides when the control thread busy polls and runs the HTTP threads' handlers (journal/setup-latency.md).
#pragma once

#include <cstddef>

#include "common/time.hpp"

namespace pomona::relay {

class BusyPollPolicy {
 public:
  // The counts of one window decide for the next.
  static constexpr Duration kWindow = 100ms;
  // With fewer requests, waking up costs much less CPU time than polling.
  static constexpr std::size_t kMinRequestCount = 200;
  // With more, requests arrive in batches, and HTTP needs its own threads.
  static constexpr std::size_t kMaxRequestCount = 1200;
  static constexpr Duration kMinIdleDuration = kWindow / 4;
  // A handler that takes longer, such as a page of calls, returns HTTP to its own threads for a whole window.
  static constexpr Duration kMaxHandlerDuration = 2ms;
  // Linux stops a real-time thread for 50 ms once it has used 95% of a second, so polling is interrupted by sleeps.
  static constexpr Duration kSleepInterval = 500us;
  static constexpr Duration kSleepDuration = 50us;

  void record_requests(std::size_t count) { request_count_ += count; }
  // A poll found nothing to do.
  void record_idle_poll(Duration duration) { idle_duration_ += duration; }
  void record_http_handler(TimePoint start_time, TimePoint end_time) {
    if (end_time - start_time > kMaxHandlerDuration) start_window(false, end_time);
  }

  bool should_poll(TimePoint now) {
    if (now >= window_end_time_) {
      const bool has_spare_time = !is_polling_ || idle_duration_ >= kMinIdleDuration;
      start_window(has_spare_time && request_count_ >= kMinRequestCount && request_count_ <= kMaxRequestCount, now);
    }
    return is_polling_;
  }

  bool should_sleep(TimePoint now) {
    if (now < next_sleep_time_) return false;
    next_sleep_time_ = now + kSleepInterval;
    return true;
  }

 private:
  void start_window(bool is_polling, TimePoint now) {
    is_polling_ = is_polling;
    window_end_time_ = now + kWindow;
    request_count_ = 0;
    idle_duration_ = {};
  }

  bool is_polling_ = false;
  TimePoint window_end_time_ = TimePoint::min();
  TimePoint next_sleep_time_ = TimePoint::min();
  std::size_t request_count_ = 0;
  Duration idle_duration_{};
};

}  // namespace pomona::relay
