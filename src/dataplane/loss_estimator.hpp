#pragma once

#include <cstdint>
#include <optional>

#include "common/delivery_score.hpp"

namespace pomona::dataplane {

// Estimates the round-trip loss to one destination. It counts a loss only when a later reply arrives, so neither a
// delay nor a dead destination counts.
class LossEstimator {
 public:
  explicit LossEstimator(double initial_average) : loss_{.average = initial_average} {}

  // `lost_count` is the number of unanswered requests between this reply and the previous one.
  void record_reply(std::uint64_t lost_count, TimePoint now) {
    const double request_interval_s =
        std::min(to_seconds(now - reply_time_.value_or(now)) / static_cast<double>(lost_count + 1), kMaxWeightS);
    const double lost_s = std::min(request_interval_s * static_cast<double>(lost_count), kMaxWeightS);
    const auto update_fraction = [&](double& fraction, double time_constant_s) {
      fraction = (fraction * time_constant_s + lost_s) / (time_constant_s + lost_s + request_interval_s);
    };
    update_fraction(loss_.recent, 0.2);
    update_fraction(loss_.average, 2);
    reply_time_ = now;
  }

  const ProbeLoss& get_loss() const { return loss_; }
  bool has_replied_since(TimePoint time) const { return reply_time_ > time; }

 private:
  // A reply, and a run of lost requests, each count for this many seconds at most. So a flapping link is lossy, and
  // one that has had a single outage is not.
  static constexpr double kMaxWeightS = 0.015;

  ProbeLoss loss_;
  std::optional<TimePoint> reply_time_;
};

}  // namespace pomona::dataplane
