// What the other threads' activity tells failover::Coordinator. It has no I/O, so the simulation runs it too.
#pragma once

#include "dataplane/dataplane.hpp"
#include "failover/status.hpp"
#include "relay/stall_detector.hpp"

namespace pomona::relay {

inline constexpr Duration kDefaultStallTimeout = 150ms;

class HealthMonitor {
 public:
  struct Observation {
    failover::Health health;
    bool is_control_stalled;
    bool is_worker_stalled;
  };

  explicit HealthMonitor(Duration stall_timeout = kDefaultStallTimeout)
      : control_detector_(stall_timeout), worker_detector_(stall_timeout) {}

  Observation check_health(TimePoint control_progress_time, const dataplane::Dataplane& dataplane, TimePoint now) {
    using failover::Health;
    const bool is_control_stalled = control_detector_.check_stalled(control_progress_time, now);
    const bool is_worker_stalled = worker_detector_.check_stalled(dataplane.get_progress_time(), now);
    const Health media_health = dataplane.is_media_link_up() ? Health::healthy : Health::no_media;
    return {is_control_stalled || is_worker_stalled ? Health::stalled : media_health, is_control_stalled,
            is_worker_stalled};
  }

 private:
  StallDetector control_detector_;
  StallDetector worker_detector_;
};

// Returns the epoch that `event` shows the network to know, if it is above `own_epoch`.
inline std::optional<Epoch> find_higher_epoch(const dataplane::Event& event, Epoch own_epoch) {
  Epoch epoch{};
  if (const auto* report = std::get_if<dataplane::HigherEpochSeen>(&event)) epoch = report->epoch;
  if (const auto* reply = std::get_if<dataplane::ProbeReply>(&event)) epoch = reply->epoch;
  return epoch > own_epoch ? std::optional(epoch) : std::nullopt;
}

}  // namespace pomona::relay
