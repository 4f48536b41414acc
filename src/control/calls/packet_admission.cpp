#include "control/calls/packet_admission.hpp"

#include <algorithm>
#include <cmath>

namespace pomona::control {
namespace {

// A packet costs more at a low load, so a load below this share of the limit says nothing about the capacity.
constexpr double kMinLoadShare = 0.7;
// From this limit on, the load must be confirmed. A worker has small batches at a lower one.
constexpr double kMinConfirmableLoad = 0.85;
// After the load has reached its limit, the capacity rises by this factor per interval at most, which is 2% per second.
// Calls that were admitted in a CPU's fast moments would overload it in its slow ones.
constexpr double kMaxCapacityGrowth = 1.001;
// A takeover, a re-pin or a slow host raises the load of steady traffic. So a relay that has refused nothing lately
// accepts this multiple of its recent packet rate, unless it has been saturated for kSettlingIntervalCount.
constexpr double kSteadyRateFactor = 1.03;
constexpr double kSaturatedLoad = 0.95;
constexpr int kSettlingIntervalCount = 60;

}  // namespace

void PacketAdmission::record_load(double load, bool is_confirmed, std::uint64_t packet_rate) {
  const double max_load = config_.max_packet_load_percent / 100.0;
  std::shift_right(samples_.begin(), samples_.end(), 1);
  Sample& sample = samples_.front() = {.load = load, .packet_rate = static_cast<double>(packet_rate)};
  if (max_load > 0 && load >= kMinLoadShare * max_load && (is_confirmed || max_load < kMinConfirmableLoad)) {
    sample.capacity = sample.packet_rate * max_load / load;
  }

  const auto find_median = [this](double Sample::*member) {
    auto samples = samples_;
    std::ranges::sort(samples, {}, member);
    return samples[kSampleCount / 2].*member;
  };
  status_.load = find_median(&Sample::load);
  status_.rate = packet_rate;
  const double estimate = find_median(&Sample::capacity);
  const bool is_saturated = !std::isinf(estimate) && status_.load >= kSaturatedLoad;
  saturated_count_ = is_saturated ? std::min(saturated_count_ + 1, kSettlingIntervalCount) : 0;
  remaining_overload_count_ = std::max(remaining_overload_count_ - 1, 0);
  const bool is_steady = remaining_overload_count_ == 0 && saturated_count_ < kSettlingIntervalCount;
  const double min_capacity = is_steady ? kSteadyRateFactor * samples_.back().packet_rate : 0;

  if (status_.load < kMinLoadShare * max_load) max_capacity_ = estimate;
  if (status_.load < max_load || std::isinf(estimate)) max_capacity_ *= kMaxCapacityGrowth;
  const double capacity = std::min(std::max(estimate, min_capacity), max_capacity_);
  if (status_.load >= max_load) max_capacity_ = capacity;
  status_.capacity = std::isinf(capacity) ? std::nullopt : std::optional<std::uint64_t>(std::llround(capacity));
}

Result<> PacketAdmission::check_setup(std::uint64_t packet_rate) {
  if (config_.max_packet_rate != 0 && packet_rate > config_.max_packet_rate) {
    return make_error("the call would exceed media.max_packet_rate, which is {}", config_.max_packet_rate);
  }
  if (!status_.capacity || packet_rate <= *status_.capacity) return {};
  ++status_.refused_call_count;
  remaining_overload_count_ = kSettlingIntervalCount;
  return make_error("the call would exceed the relay's measured capacity of {} packets/s", *status_.capacity);
}

}  // namespace pomona::control
