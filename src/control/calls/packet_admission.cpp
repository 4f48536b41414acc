#include "control/calls/packet_admission.hpp"

#include <algorithm>
#include <cmath>

namespace pomona::control {
namespace {

// A packet costs more at a low load, so a load below this share of the limit says nothing about the capacity.
constexpr double kMinLoadShare = 0.5;
// After the load has reached its limit, the capacity rises by this factor per interval at most, which is 2% per second.
// Calls that were admitted in a CPU's fast moments would overload it in its slow ones.
constexpr double kMaxCapacityGrowth = 1.001;

}  // namespace

void PacketAdmission::record_load(double load, std::uint64_t packet_rate) {
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = {.load = load};
  const double max_load = config_.max_packet_load_percent / 100.0;
  if (max_load > 0 && load >= kMinLoadShare * max_load) samples_.front().capacity = packet_rate * max_load / load;

  const auto find_median = [this](double Sample::*member) {
    auto samples = samples_;
    std::ranges::sort(samples, {}, member);
    return samples[kSampleCount / 2].*member;
  };
  status_.load = find_median(&Sample::load);
  status_.rate = packet_rate;
  const double estimate = find_median(&Sample::capacity);
  if (std::isinf(estimate)) {
    max_capacity_ = estimate;
    return status_.capacity.reset();
  }
  max_capacity_ *= kMaxCapacityGrowth;
  const double capacity = std::min(estimate, max_capacity_);
  if (status_.load >= max_load) max_capacity_ = capacity;
  status_.capacity = std::llround(capacity);
}

Result<> PacketAdmission::check_setup(std::uint64_t packet_rate) {
  if (config_.max_packet_rate != 0 && packet_rate > config_.max_packet_rate) {
    return make_error("the call would exceed media.max_packet_rate, which is {}", config_.max_packet_rate);
  }
  if (!status_.capacity || packet_rate <= *status_.capacity) return {};
  ++status_.refused_call_count;
  return make_error("the call would exceed the relay's measured capacity of {} packets/s", *status_.capacity);
}

}  // namespace pomona::control
