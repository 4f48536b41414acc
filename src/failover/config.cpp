#include "failover/config.hpp"

#include <algorithm>

namespace pomona::failover {
namespace {

Result<> check_order(std::string_view shorter_name, Duration shorter, std::string_view longer_name, Duration longer) {
  if (shorter <= Duration::zero() || shorter >= longer) {
    return make_error("{} is {} ms, expected more than 0 and less than {} ({} ms)", shorter_name,
                      to_milliseconds(shorter), longer_name, to_milliseconds(longer));
  }
  return {};
}

Result<> validate_timers(const Timers& timers) {
  for (const Result<>& result : {
           check_order("heartbeat_interval", timers.heartbeat_interval, "suspicion_timeout", timers.suspicion_timeout),
           check_order("suspicion_timeout", timers.suspicion_timeout, "eviction_timeout", timers.eviction_timeout),
           check_order("eviction_timeout", timers.eviction_timeout, "lease_duration",
                       std::max(timers.lease_duration, timers.partial_silence_timeout)),
           check_order("lease_duration + max_round_trip", timers.lease_duration + timers.max_round_trip,
                       "the longest grant", kMaxGrantDuration),
           check_order("store_retry_interval", timers.store_retry_interval, "store_timeout", timers.store_timeout),
           check_order("store_poll_interval", timers.store_poll_interval, "repair_delay", timers.repair_delay),
       }) {
    if (!result) {
      return result;
    }
  }
  return {};
}

}  // namespace

Timers make_timers(Duration heartbeat_interval, Duration lease_duration) {
  return {.heartbeat_interval = heartbeat_interval,
          .lease_duration = lease_duration,
          .max_takeover_timeout = lease_duration,
          .eviction_timeout = lease_duration * 4 / 5,
          .suspicion_timeout = lease_duration * 2 / 5};
}

Timers make_guarded_timers(Duration heartbeat_interval, Duration lease_duration) {
  Timers timers = make_timers(heartbeat_interval, std::max(lease_duration, Timers{}.lease_duration));
  timers.lease_duration = lease_duration;
  timers.suspicion_timeout = std::min(timers.suspicion_timeout, lease_duration / 2);
  timers.partial_silence_timeout = 150ms;
  return timers;
}

Result<> validate_config(const Config& config) {
  if (config.self.incarnation == Incarnation{}) {
    return make_error("incarnation is 0");
  }
  if (config.peers.size() >= kMaxRelayCount) {
    return make_error("peers has {} entries, the limit is {}", config.peers.size(), kMaxRelayCount - 1);
  }
  for (const RelayId peer : config.peers) {
    if (peer == config.self.relay || std::ranges::count(config.peers, peer) > 1) {
      return make_error("peers: relay {} is in the group twice", to_underlying(peer));
    }
  }
  return validate_timers(config.timers);
}

}  // namespace pomona::failover
