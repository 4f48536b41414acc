// Decides when the control thread runs the HTTP server's handlers (journal/setup-latency.md).
#pragma once

#include <cstddef>

#include "common/time.hpp"

namespace pomona::relay {

class InlineHttpPolicy {
 public:
  // The responses of one window decide for the next.
  static constexpr Duration kWindow = 100ms;
  // With fewer, checking for handlers costs more CPU time than the wake-ups that it saves.
  static constexpr std::size_t kMinResponseCount = 20;
  // With more, requests share their wake-ups, and HTTP needs cores of its own.
  static constexpr std::size_t kMaxResponseCount = 1000;
  // Beyond either limit, the server's threads take over for a whole window. So a page of calls or a flood of TLS
  // handshakes delays probes and re-pins at most once in that time.
  static constexpr Duration kMaxPollDuration = 2ms;
  static constexpr Duration kMaxDurationPerWindow = kWindow / 3;

  void record_responses(std::size_t count) { response_count_ += count; }

  void record_poll(TimePoint start_time, TimePoint end_time) {
    total_duration_ += end_time - start_time;
    if (end_time - start_time >= kMaxPollDuration || total_duration_ >= kMaxDurationPerWindow) {
      start_window(false, end_time);
    }
  }

  bool should_run_inline(TimePoint now) {
    if (now >= window_end_time_) {
      start_window(response_count_ >= kMinResponseCount && response_count_ <= kMaxResponseCount, now);
    }
    return is_inline_;
  }

 private:
  void start_window(bool is_inline, TimePoint now) {
    is_inline_ = is_inline;
    window_end_time_ = now + kWindow;
    response_count_ = 0;
    total_duration_ = {};
  }

  bool is_inline_ = false;
  TimePoint window_end_time_ = TimePoint::min();
  std::size_t response_count_ = 0;
  Duration total_duration_{};
};

}  // namespace pomona::relay
