#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <optional>

#include "common/time.hpp"

namespace pomona::dataplane {

// Measures for how long a destination has ignored worker 0's requests. Any thread may call the get_ methods.
class PathMonitor {
 public:
  // One request counts for `max_interval` at most, so neither a stall of this relay nor one lost request adds much.
  explicit PathMonitor(Duration max_interval) : max_interval_(max_interval) {}
  PathMonitor() = default;

  // `empty_queue_time` is when the worker last found no received frame. After that, a reply may be waiting behind
  // others.
  void record_request(TimePoint now, TimePoint empty_queue_time) {
    if (request_time_ && empty_queue_time >= *request_time_) {
      unanswered_duration_ = get_unanswered_duration() + std::min(now - *request_time_, max_interval_);
    }
    request_time_ = now;
  }

  void record_reply(TimePoint now) {
    request_time_.reset();
    unanswered_duration_.store({}, std::memory_order_relaxed);
    reply_time_.store(now, std::memory_order_relaxed);
  }

  Duration get_unanswered_duration() const { return unanswered_duration_; }
  TimePoint get_reply_time() const { return reply_time_; }

 private:
  Duration max_interval_ = 12ms;
  // Of the latest request, while it is unanswered.
  std::optional<TimePoint> request_time_;
  std::atomic<Duration> unanswered_duration_{};
  std::atomic<TimePoint> reply_time_{TimePoint::min()};
};

// What a relay must reach to carry calls.
struct MediaPaths {
  // Also true without a gateway.
  bool is_gateway_down(TimePoint now) const { return gateway.get_reply_time() < now - 500ms; }

  PathMonitor engines;
  PathMonitor gateway;
  // Any round trip on the media link is a reply. Only an active records requests.
  PathMonitor link{3ms};
  // The paths to most of the engines that answer are lossy.
  std::atomic<bool> is_lossy = false;
  // The median over those engines. The active leaves out losses that have ended.
  std::atomic<double> loss_fraction = 0;
  // On the path to any of them.
  std::atomic<bool> has_recent_loss = false;
  std::atomic<std::uint32_t> reachable_engine_count = 0;
};

}  // namespace pomona::dataplane
