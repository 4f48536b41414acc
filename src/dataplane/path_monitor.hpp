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

// A path that has been silent is confirmed only once it has answered for this long again. By then the other relays have
// had an answer too, even if they needed an ARP request first.
inline constexpr Duration kConfirmationDelay = 300ms;

// What a relay must reach to carry calls. A path is silent if it has failed for certain, and confirmed if it has just
// answered. After a failure that all relays share, it stops being confirmed on each before it is silent on any.
struct MediaPaths {
  // Also true without a gateway.
  bool is_gateway_down(TimePoint now) const { return gateway.get_reply_time() < now - 500ms; }

  PathMonitor engines;
  PathMonitor gateway;
  // Any round trip on the media link is a reply. Only an active records requests.
  PathMonitor link{3ms};
  // Worker 0 has handled every reply that arrived before this time.
  std::atomic<TimePoint> check_time{};

  std::atomic<bool> is_gateway_silent = false;
  std::atomic<bool> is_gateway_confirmed = true;

  // The fields of a ProbeLoss: the mean over the better half of the engines that answer.
  std::atomic<double> recent_loss = 0;
  std::atomic<double> average_loss = 0;
  // Of the engines that have or accept calls: those that have answered in the last 500 ms, those that are not silent,
  // and those that are confirmed.
  std::atomic<std::uint32_t> reachable_engine_count = 0;
  std::atomic<std::uint32_t> responsive_engine_count = 0;
  std::atomic<std::uint32_t> confirmed_engine_count = 0;

  // Of all workers: the legs with an SBC address, those whose SBC answers frequent probes or once did, and those of the
  // latter whose SBC is silent, or is not confirmed.
  std::atomic<int> leg_count = 0;
  std::atomic<int> probed_leg_count = 0;
  std::atomic<int> silent_leg_count = 0;
  std::atomic<int> unconfirmed_leg_count = 0;
};

}  // namespace pomona::dataplane
