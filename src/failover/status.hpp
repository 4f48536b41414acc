// What the coordinator reports to operators.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "failover/assignment.hpp"

namespace pomona::failover {

// Ordered: a greater value is healthier.
enum class Health : std::uint8_t {
  stalled,   // a worker or the control thread makes no progress
  no_media,  // the media link is down, or no engine answers probes
  healthy,
};

std::string_view to_string(Health health);

struct PeerStatus {
  // The incarnation is 0 if the peer has never been heard.
  Member member;
  // Heartbeats pass in both directions.
  bool is_reachable = false;
  Health health = Health::healthy;
  Duration round_trip{};
};

// Totals since this process started.
struct Counters {
  std::uint64_t eviction_count = 0;
  std::uint64_t store_failure_count = 0;
  std::uint64_t store_regression_count = 0;
  std::uint64_t invalid_heartbeat_count = 0;
};

struct Status {
  Role role = Role::joining;
  std::optional<View> view;
  Health health = Health::healthy;
  bool has_lease = false;
  bool is_store_reachable = false;
  // Why the stored value cannot be decoded; otherwise empty.
  std::string store_error;
  // No member of the view is reachable. The group waits for one, or for Coordinator::recover_group.
  bool is_waiting_for_table = false;
  bool is_switchover_in_progress = false;
  std::vector<PeerStatus> peers;
  Counters counters;
};

// One line for the log.
struct Notice {
  enum class Severity : std::uint8_t { info, warning, error };

  Severity severity = Severity::info;
  std::string text;
};

}  // namespace pomona::failover
