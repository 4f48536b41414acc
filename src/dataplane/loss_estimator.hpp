#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "common/time.hpp"

namespace pomona::dataplane {

// Estimates the round-trip loss to one destination. It counts a loss only when a later reply arrives, so neither a
// delay nor a dead destination counts.
class LossEstimator {
 public:
  explicit LossEstimator(double initial_loss_fraction) : loss_fraction_(initial_loss_fraction) {}

  // `lost_count` is the number of unanswered requests between this reply and the previous one.
  void record_reply(std::uint64_t lost_count, TimePoint now) {
    loss_fraction_ = estimate_loss_fraction(lost_count, now);
    reply_time_ = now;
    if (lost_count == 0 || gap_times_.back() > now - kMinGapInterval) return;
    std::ranges::rotate(gap_times_, gap_times_.begin() + 1);
    gap_times_.back() = now;
    const bool is_recurring = gap_times_.front() > now - kHoldTime;
    if (is_lossy(now) ? loss_fraction_ >= kRenewalThreshold : is_recurring && loss_fraction_ >= kLossThreshold) {
      lossy_deadline_ = now + kHoldTime;
    }
  }

  double get_loss_fraction() const { return loss_fraction_; }

  // Returns the fraction that a reply with `lost_count` would result in.
  double estimate_loss_fraction(std::uint64_t lost_count, TimePoint now) const {
    const double interval_s = to_seconds(now - reply_time_.value_or(now));
    const double sample = static_cast<double>(lost_count) / static_cast<double>(lost_count + 1);
    return loss_fraction_ + (sample - loss_fraction_) * interval_s / (interval_s + to_seconds(kTimeConstant));
  }

  // Returns whether the loss is both high and recurring, which excludes a single outage.
  bool is_lossy(TimePoint now) const { return now < lossy_deadline_; }
  // A loss that has ended is a reason to avoid a path, but not to move calls off it.
  bool is_ongoing(TimePoint now) const { return gap_times_.back() > now - kMaxOngoingAge; }
  // A move begins only at such a time, so that none follows the end of a loss by more than kMaxRecentLossAge.
  bool has_recent_loss(TimePoint now) const { return gap_times_.back() > now - kMaxRecentLossAge; }
  bool has_recent_reply(TimePoint now) const { return reply_time_ > now - kTimeConstant; }
  bool is_reachable(TimePoint now) const { return reply_time_ > now - kReachabilityTimeout; }

 private:
  static constexpr Duration kTimeConstant = 2s;
  static constexpr Duration kHoldTime = 5s;
  static constexpr Duration kMaxOngoingAge = 1s;
  static constexpr Duration kMaxRecentLossAge = 100ms;
  // Ten probes of a standby.
  static constexpr Duration kReachabilityTimeout = 500ms;
  static constexpr double kLossThreshold = 0.05;
  // Hysteresis, so that a loss near kLossThreshold does not alternate between the states.
  static constexpr double kRenewalThreshold = 0.02;
  static constexpr std::size_t kMinGapCount = 3;
  // Closer gaps are one occasion: the replies to a backlog arrive together, and may be out of order.
  static constexpr Duration kMinGapInterval = 2ms;

  double loss_fraction_;
  std::optional<TimePoint> reply_time_;
  // When the latest runs of lost requests ended, oldest first.
  std::array<std::optional<TimePoint>, kMinGapCount> gap_times_;
  TimePoint lossy_deadline_ = TimePoint::min();
};

}  // namespace pomona::dataplane
