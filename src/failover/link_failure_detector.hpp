#pragma once

#include "failover/delivery.hpp"
#include "failover/stall_history.hpp"

namespace pomona::failover {

// Decides whether the active's media link has failed: it is silent, and has stayed so while a standby's link worked. A
// silence that the standbys share is the network's, or that of all other hosts. See journal/delivery-score.md.
class LinkFailureDetector {
 public:
  void record_link(const MediaPath& link, TimePoint now, RunningTime running_time);
  // A standby has had a round trip on its media link at `reply_time` or later. Returns whether that was during the
  // silence.
  bool record_standby_reply(TimePoint reply_time);

  // Returns whether the link has been silent for long enough to ask the standbys.
  bool is_suspect() const { return suspicion_time_.has_value(); }
  // The timeout is 10 ms for the default `lease_duration`, and follows that and the link's recent silences.
  bool has_failed(Duration lease_duration, RunningTime running_time) const;

 private:
  MediaPath link_;
  std::optional<TimePoint> suspicion_time_;
  // link_.unanswered_duration when a standby's reply after suspicion_time_ became known.
  std::optional<Duration> silence_at_standby_reply_;
  StallHistory silences_;
};

}  // namespace pomona::failover
