#pragma once

#include <string>
#include <vector>

#include "common/address.hpp"
#include "common/time.hpp"
#include "failover/view.hpp"

namespace pomona::failover {

inline constexpr Duration kMaxGrantDuration = 60s;

// The relays of a group may use different values: the active names the lease duration in each heartbeat.
struct Timers {
  Duration heartbeat_interval = 3ms;
  // A standby takes over after at least this much silence.
  Duration lease_duration = 30ms;
  // The takeover timeout rises to this limit after silences that the active recovered from.
  Duration max_takeover_timeout = 30ms;
  // While keepalives or other standbys show that the active runs, a standby does without its heartbeats for this long.
  // The active allows a standby that sends keepalives half of it. It is useful only behind a guard.
  Duration partial_silence_timeout{};
  // The active evicts a standby after this much silence. Less than lease_duration or partial_silence_timeout.
  Duration eviction_timeout = 24ms;
  // After this much silence a standby reads the view store, so that the answer is there when its grant expires.
  Duration suspicion_timeout = 12ms;
  // The lease is extended by the measured round trip to the standby, up to this limit.
  Duration max_round_trip = 200ms;
  // The active evicts a standby that leaves a log entry unconfirmed for this long beyond its round trip, or whose round
  // trip exceeds another standby's by this much.
  Duration log_lag_timeout = 60ms;
  // Applies instead when several standbys lag and none keeps up: the cause is then the load or the active itself.
  Duration common_lag_timeout = 250ms;
  // Commits start to wait for a joining relay when its log lag is at most this, plus the round trip.
  Duration caught_up_lag = 10ms;
  // The active stops sending the log to an unlisted relay after this much silence.
  Duration follower_timeout = 1s;
  // Standbys stop granting to an active that reports no lease for this long.
  Duration missing_lease_timeout = 100ms;
  // An active hands over to a standby that has been healthier for this long.
  Duration handover_delay = 50ms;
  // The least time between two handovers for Health::no_media, in case the fault follows the active role. A
  // successor's link may have failed unnoticed, so detection plus this interval must stay below the promised 500 ms.
  Duration handover_interval = 250ms;
  // A relay waits this much longer before it evicts or replaces a healthier one, which therefore acts first.
  Duration unhealthy_delay = 150ms;
  // The delay before an evicted relay is listed again doubles between these limits while it flaps.
  Duration min_rejoin_backoff = 50ms;
  Duration max_rejoin_backoff = 1s;
  // An eviction counts as flapping if it follows the previous one within this time.
  Duration flap_interval = 5s;
  // A switchover that has not reached its compare-and-swap after this long is cancelled.
  Duration switchover_timeout = 500ms;
  // A cancellation loses the frames that were passed on, so it waits at least this long from the first one.
  Duration min_draining_timeout = 200ms;
  // After a switchover is cancelled while passing frames on, the next waits this long. It exceeds the time for which
  // the successor keeps those frames (kMaxStallDelay plus kRoleHoldTimeout), which the active has overtaken since.
  Duration switchover_retry_delay = 600ms;
  // How long a previous active that is shutting down passes frames on. Any other does so for the whole next epoch.
  Duration pass_on_duration = 1s;
  Duration store_poll_interval = 100ms;
  // An unanswered request is repeated after store_timeout, a failed one after store_retry_interval.
  Duration store_timeout = 50ms;
  Duration store_retry_interval = 10ms;
  // A relay without a lease waits this long before it repairs a view store that went back. More than
  // store_poll_interval, so that an active with a lease repairs it first.
  Duration repair_delay = 300ms;
  // How long a new process listens for a live group before it may start an empty one.
  Duration bootstrap_delay = 1s;
};

// Returns the defaults, with eviction_timeout and suspicion_timeout in proportion to `lease_duration`.
Timers make_timers(Duration heartbeat_interval, Duration lease_duration);

// Behind a guard the active forwards without a lease, so a late heartbeat thread delays no media and the lease can be
// shorter than a scheduling stall. See journal/takeover-gap.md.
inline constexpr Duration kGuardedLeaseDuration = 12ms;
Timers make_guarded_timers(Duration heartbeat_interval = Timers{}.heartbeat_interval,
                           Duration lease_duration = kGuardedLeaseDuration);

struct Config {
  GroupId group{};
  Member self;
  // The other relays of the group.
  std::vector<RelayId> peers;
  std::string cluster_secret;
  // Heartbeats carry it to the peers, for Assignment::successor_mac.
  MacAddress media_mac{};
  Timers timers;
};

Result<> validate_config(const Config& config);

}  // namespace pomona::failover
