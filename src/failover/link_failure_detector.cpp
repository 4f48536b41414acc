#include "failover/link_failure_detector.hpp"

namespace pomona::failover {
namespace {

constexpr Duration kSuspicionThreshold = 2ms;
// At the end of a shared outage, a standby may merely be the first to get a reply. So this fraction of the silence, up
// to kNoiseLimit, must follow that reply.
constexpr int kConfirmationDivisor = 5;

}  // namespace

void LinkFailureDetector::record_link(const MediaPath& link, TimePoint now, RunningTime running_time) {
  if (link.reply_time != link_.reply_time || link.unanswered_duration < link_.unanswered_duration) {
    // The measurement stops with the active role, so a short one may belong to a real failure.
    if (suspicion_time_ > now - kNoiseLimit) silences_.record_interval(link_.unanswered_duration, running_time);
    suspicion_time_.reset();
    silence_at_standby_reply_.reset();
  }
  link_ = link;
  if (!suspicion_time_ && link.unanswered_duration >= kSuspicionThreshold) suspicion_time_ = now;
}

bool LinkFailureDetector::record_standby_reply(TimePoint reply_time) {
  if (!suspicion_time_ || reply_time <= *suspicion_time_) return false;
  silence_at_standby_reply_ = silence_at_standby_reply_.value_or(link_.unanswered_duration);
  return true;
}

bool LinkFailureDetector::has_failed(Duration lease_duration, RunningTime running_time) const {
  const Duration silence = link_.unanswered_duration;
  const Duration timeout = std::max(lease_duration * 5 / 7, silences_.get_longest_interval(running_time) * 3 / 2);
  return silence_at_standby_reply_ && silence >= timeout &&
         silence - *silence_at_standby_reply_ >= std::min(silence / kConfirmationDivisor, kNoiseLimit);
}

}  // namespace pomona::failover
