// What etcd keeps for a group: its voters, and the epochs that they may use (docs/failover.md).
#pragma once

#include <optional>

#include "common/virtual_endpoint_space.hpp"
#include "failover/view.hpp"

namespace pomona::failover {

inline constexpr std::size_t kMaxWitnessCount = 4;
inline constexpr std::size_t kMaxVoterCount = kMaxRelayCount + kMaxWitnessCount;
// A record with this many sets still fits in a heartbeat.
inline constexpr std::size_t kMaxSetCount = 5;

// A relay's number, or kFirstWitness plus a witness's.
enum class VoterId : std::uint16_t {};
inline constexpr VoterId kFirstWitness{256};

constexpr VoterId to_voter_id(RelayId relay) { return VoterId{to_underlying(relay)}; }
constexpr VoterId make_witness_id(std::uint8_t number) {
  return static_cast<VoterId>(to_underlying(kFirstWitness) + number);
}
constexpr bool is_witness(VoterId voter) { return voter >= kFirstWitness; }
// Returns "relay-N" or "witness-N".
std::string format_voter_name(VoterId voter);

// One voter, for as long as it keeps its state. The incarnation outlives a restart of the process, but not a reboot.
struct VoterMember {
  VoterId id{};
  Incarnation incarnation{};

  bool operator==(const VoterMember&) const = default;
};

struct VoterSet {
  // That of the record which added this set.
  std::uint64_t generation = 0;
  // No earlier set has used a higher epoch.
  Epoch epoch_floor{};
  std::vector<VoterMember> voters;
  // The relays that may replace this set through etcd. Incarnation 0 stands for any.
  std::vector<VoterMember> challengers;
  // It has replaced a set whose voters had lost their state, so the earlier sets may lack the newest view.
  bool follows_lost_set = false;

  // This many voters choose a view and grant a lease.
  std::size_t get_majority_size() const { return voters.size() / 2 + 1; }
  // This many voters include one of every majority.
  std::size_t get_blocking_size() const { return voters.size() - voters.size() / 2; }
  bool has_challenger(VoterMember relay) const;
  // With witnesses, a challenger that is a voter needs a second voter that has learned of its challenge. So the loss of
  // one voter never makes the lease depend on etcd.
  bool needs_second_voter(VoterMember challenger) const;
  bool operator==(const VoterSet&) const = default;
};

// The author decides only between two histories, which exist after etcd has lost data.
struct RecordId {
  std::uint64_t generation = 0;
  Incarnation author{};

  auto operator<=>(const RecordId&) const = default;
};

struct Record {
  RecordId id;
  // The author of the first record from which this one descends.
  Incarnation origin{};
  // The highest epoch that a view may have.
  Epoch epoch_limit{};
  // A challenger is waiting to replace `sets`.
  bool is_challenged = false;
  // Not empty. The last is the current set, and the others may still hold the newest view.
  std::vector<VoterSet> sets;
  // Identifies the group. To a relay with other values the record is foreign, and that relay never adopts it.
  VirtualEndpointSpace virtual_endpoints;
  // Those that the active's configuration lists, whether or not they run. Witnesses answer any relay, so one that has
  // been removed must learn it from here.
  std::vector<RelayId> relays;

  bool operator==(const Record&) const = default;
};

// Returns the keys of [virtual_endpoints] with the values of `space`.
std::string format_endpoint_space(const VirtualEndpointSpace& space);
std::string encode_record(const Record& record);
// Ignores unknown keys, and refuses another format version.
Result<Record> decode_record(const std::string& text);

}  // namespace pomona::failover
