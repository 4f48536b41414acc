// What the control state machine reports to operators.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/address.hpp"
#include "common/time.hpp"

namespace pomona::control {

struct EngineStatus {
  std::string name;
  std::string failure_domain;
  Ipv4Address media_address{};
  bool is_up = false;
  bool is_connected = false;
  bool is_draining = false;
  std::uint32_t capacity = 0;
  std::uint32_t quota = 0;
  std::uint32_t load = 0;
  std::uint32_t call_count = 0;
  // Only the active measures these.
  bool is_lossy = false;
  double probe_loss = 0;
};

// Another group of the fleet, as the active sees it.
struct GroupStatus {
  enum class State : std::uint8_t { up, silent, gone };

  GroupId id{};
  State state{};
  bool has_same_configuration = false;
};

struct FleetStatus {
  // False while this group waits for the others to repeat their claims.
  bool is_synchronized = true;
  // The endpoints that this group has claimed, or records as their home.
  std::uint64_t claim_count = 0;
  // Legs that send nothing, because their claims have to be granted again.
  std::uint64_t pending_leg_count = 0;
  std::vector<GroupStatus> groups;
};

// Of an SBC that has limits.
struct SbcStatus {
  std::string name;
  std::uint64_t call_count = 0;
  // By those limits, since this process started.
  std::uint64_t refused_call_count = 0;
};

// Rates are in packets per second, by the legs' ptimes.
struct PacketStatus {
  // The share of the busiest forwarding CPU that packets take.
  double load = 0;
  // Of all calls.
  std::uint64_t rate = 0;
  // The rate at which the load would reach its limit. Empty while the load is too low to tell.
  std::optional<std::uint64_t> capacity;
  // By that capacity, since this process started.
  std::uint64_t refused_call_count = 0;
};

// Totals since this process started.
struct Counters {
  std::uint64_t created_call_count = 0;
  std::uint64_t deleted_call_count = 0;
  std::uint64_t refused_call_count = 0;
  std::uint64_t reaped_call_count = 0;
  std::uint64_t failed_call_count = 0;
  std::uint64_t detached_leg_count = 0;
  std::uint64_t wrong_source_leg_count = 0;
  std::uint64_t repinned_call_count = 0;
  std::uint64_t engine_failure_count = 0;
  std::uint64_t mapping_commit_count = 0;
  std::uint64_t takeover_count = 0;
};

struct Status {
  // True on an active that has committed its first entry and forwards.
  bool is_serving = false;
  // New calls that need no service get no engine.
  bool admits_direct_calls = false;
  std::uint64_t call_count = 0;
  std::uint64_t direct_call_count = 0;
  std::uint64_t unpinned_call_count = 0;
  std::uint64_t free_slot_count = 0;
  // Cost units that admission would still give to calls of normal priority.
  std::uint64_t admissible_cost = 0;
  std::vector<EngineStatus> engines;
  Counters counters;
  std::vector<SbcStatus> sbcs;
  FleetStatus fleet;
  PacketStatus packets;
};

struct Event {
  enum class Type : std::uint8_t {
    takeover,
    step_down,
    engine_up,
    engine_down,
    repin,
    call_reaped,
    call_detached,
    call_reattached,
    call_wrong_source,
    call_unpinned,
    call_failed,
    call_ended,
  };

  Type type{};
  Epoch epoch{};
  // The call identifier or engine name.
  std::string subject;
  std::string cause;
  std::uint64_t call_count = 0;
  // For a takeover or re-pin: from the last sign of life of the failed node to the commit.
  Duration duration{};
  // For call_ended: the call's record, as JSON.
  std::string record;
};

}  // namespace pomona::control
