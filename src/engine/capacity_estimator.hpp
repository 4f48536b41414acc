#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

namespace pomona::engine {

struct LoadSample {
  // In cost units.
  std::uint32_t load = 0;
  // Of the busiest resource that forwarding needs, from 0 to 1.
  double utilization = 0;
  // Packets queue in the engine, whatever the cause.
  bool is_delayed = false;
};

// Estimates how much load an engine can forward, by extrapolating from the present load.
class CapacityEstimator {
 public:
  explicit CapacityEstimator(std::uint32_t max_capacity) : max_capacity_(max_capacity) {
    estimates_.fill(max_capacity);
  }

  // Returns the capacity. It falls only after three samples agree, so a burst of setups or a stall does not lower it.
  std::uint32_t add_sample(const LoadSample& sample) {
    estimates_[sample_count_++ % estimates_.size()] =
        std::min<double>(max_capacity_, std::round(extrapolate_load(sample)));
    const double estimate = std::ranges::max(estimates_);
    if (estimate == max_capacity_ || std::abs(estimate - capacity_) > kTolerance * capacity_) {
      capacity_ = static_cast<std::uint32_t>(estimate);
    }
    return capacity_;
  }

 private:
  // Below this, work that does not depend on the load would distort the estimate, and twice the load still fits.
  static constexpr double kMinUtilization = 0.25;
  static constexpr double kMaxUtilization = 0.9;
  // A packet costs less at a higher rate, because more share a wake-up. See journal/agent-capacity.md.
  static constexpr double kBaseUtilization = 0.1;
  static constexpr double kTolerance = 0.03;
  // rtpengine forwards much more after its threads have stopped sleeping, so only a queue shows its limit. This
  // headroom lets it get there, but is too little to count as the reserve for another engine's calls.
  static constexpr double kMinHeadroom = 1.04;
  static constexpr double kDelayedFraction = 0.9;

  static double extrapolate_load(const LoadSample& sample) {
    if (sample.load == 0 || (!sample.is_delayed && sample.utilization < kMinUtilization)) return UINT32_MAX;
    if (sample.is_delayed) return sample.load * kDelayedFraction;
    return sample.load *
           std::max(kMinHeadroom, (kMaxUtilization - kBaseUtilization) / (sample.utilization - kBaseUtilization));
  }

  std::uint32_t max_capacity_;
  std::uint32_t capacity_ = max_capacity_;
  std::array<double, 3> estimates_{};
  std::size_t sample_count_ = 0;
};

}  // namespace pomona::engine
