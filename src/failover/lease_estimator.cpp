#include "failover/lease_estimator.hpp"

namespace pomona::failover {
namespace {

// This many stalls within kStallWindow are a property of the deployment, so a longer one is to be expected.
constexpr std::size_t kMinStallCount = 3;
constexpr Duration kStallWindow = 10min;
constexpr int kStallFactor = 3;
constexpr std::size_t kMaxStallCount = 64;

}  // namespace

void LeaseEstimator::record_reply_delay(Duration delay, RunningTime now) {
  if (delay < timers_.lease_duration - timers_.heartbeat_interval || delay >= kYieldDelay) return;
  // One stall delays several replies.
  if (stalls_.empty() || now - stalls_.front().time >= kAbsenceTimeout) stalls_.push_front({now});
  stalls_.front().duration = std::max(stalls_.front().duration, delay);
  if (stalls_.size() > kMaxStallCount) stalls_.pop_back();
}

Duration LeaseEstimator::get_lease_duration(RunningTime now) const {
  const Duration minimum = timers_.lease_duration;
  const Duration lease = std::clamp(renewals_.get_longest_interval(now) * 3 / 2, minimum, minimum + kMaxLeaseExtension);
  std::size_t count = 0;
  Duration longest{};
  for (; count < stalls_.size() && now - stalls_[count].time < kStallWindow; ++count) {
    longest = std::max(longest, stalls_[count].duration);
  }
  return count < kMinStallCount ? lease : std::max(lease, std::min(kStallFactor * longest, kMaxAdaptedLeaseDuration));
}

}  // namespace pomona::failover
