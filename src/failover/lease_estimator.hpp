#pragma once

#include <deque>

#include "failover/stall_history.hpp"

namespace pomona::failover {

// No measurement makes a lease longer than this, so a crash on a noisy network still costs far less than P3 allows.
inline constexpr Duration kMaxAdaptedLeaseDuration = 100ms;
// Without repeated stalls a lease grows by at most this much, so that a crash costs one more packet.
inline constexpr Duration kMaxLeaseExtension = 20ms;

// Computes the shortest lease that outlasts the stalls of this group's hosts and networks (journal/voters.md).
class LeaseEstimator {
 public:
  explicit LeaseEstimator(const Timers& timers) : timers_(timers) {}

  // `interval` passed between two renewals by an active that had not failed.
  void record_renewal_interval(Duration interval, RunningTime now) { renewals_.record_interval(interval, now); }
  // Any voter's replies were held up for `delay`. It could as well have been the active's requests.
  void record_reply_delay(Duration delay, RunningTime now);
  Duration get_lease_duration(RunningTime now) const;

 private:
  struct Stall {
    RunningTime time;
    Duration duration{};
  };

  Timers timers_;
  StallHistory renewals_;
  // The newest first.
  std::deque<Stall> stalls_;
};

}  // namespace pomona::failover
