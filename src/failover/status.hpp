// What the coordinator reports to operators.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "failover/assignment.hpp"
#include "failover/delivery.hpp"

namespace pomona::failover {

struct PeerStatus {
  // The incarnation is 0 if the peer has never answered.
  Member member;
  // Heartbeats pass in both directions.
  bool is_reachable = false;
  Health health = Health::healthy;
  Duration round_trip{};
  Delivery delivery;
};

enum class VoterStage : std::uint8_t {
  unreachable,
  disk_failed,  // it answers, but cannot write its vote, its journal or the journal's disk copy
  joining,      // it answers, but the view does not name its incarnation
  voting,
};

std::string_view to_string(VoterStage stage);

struct VoterStatus {
  std::string name;
  VoterStage stage = VoterStage::unreachable;
  bool is_control_reachable = false;
  bool is_media_reachable = false;
  Duration round_trip{};
  // The view lists its current journal.
  bool is_listed = false;
  // The view names it, but the configuration of a running relay does not.
  bool is_omitted = false;
};

// As this relay sees it. A failure is survived if some relay holds a lease and can forward afterwards.
struct QuorumStatus {
  std::vector<VoterStatus> voters;
  bool has_quorum = false;
  // At the same time.
  std::size_t tolerated_voter_failure_count = 0;
  bool survives_active = false;
  bool survives_any_host = false;
  bool survives_control_network = false;
  // The relays that could not be elected, or could not commit, without the active.
  std::vector<RelayId> relays_without_quorum;

  // Returns the three survives_ fields, with the names that operators see.
  std::array<std::pair<std::string_view, bool>, 3> list_survived_failures() const;
};

// Totals since this process started.
struct Counters {
  std::uint64_t eviction_count = 0;
  std::uint64_t vote_write_failure_count = 0;
  std::uint64_t invalid_heartbeat_count = 0;
  // Those that this relay has begun by its own decision.
  std::uint64_t handover_count = 0;
};

struct Status {
  Role role = Role::joining;
  std::optional<View> view;
  Health health = Health::healthy;
  Delivery delivery;
  bool has_lease = false;
  // With its adaptation to stalls, and without the round trip.
  Duration lease_duration{};
  // Why this relay's voter cannot write its vote; otherwise empty.
  std::string disk_error;
  // Too few voters answer to elect an active, or to give it the log. The group waits for them, or for
  // Coordinator::recover_group.
  bool is_waiting_for_voters = false;
  bool is_switchover_in_progress = false;
  std::vector<PeerStatus> peers;
  QuorumStatus quorum;
  Counters counters;
};

// One line for the log.
struct Notice {
  enum class Severity : std::uint8_t { info, warning, error };

  Severity severity = Severity::info;
  std::string text;
};

}  // namespace pomona::failover
