// Who votes, and which of them are a quorum.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/address.hpp"
#include "common/identifiers.hpp"
#include "common/time.hpp"

namespace pomona::failover {

inline constexpr std::size_t kMaxRelayCount = 5;
inline constexpr std::size_t kMaxWitnessCount = 4;
inline constexpr std::size_t kMaxVoterCount = kMaxRelayCount + kMaxWitnessCount;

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

struct VoterAddress {
  VoterId id{};
  // For heartbeats.
  Endpoint control;
  std::optional<Endpoint> media;
  // For the log. A witness has none, and accepts the log on the TCP port of `control`.
  std::optional<Endpoint> replication;

  bool operator==(const VoterAddress&) const = default;
};

// One voter, for as long as it keeps its vote file. The incarnation outlives a restart and a reboot.
struct VoterMember {
  VoterId id{};
  Incarnation incarnation{};

  auto operator<=>(const VoterMember&) const = default;
};

// Returns the names of `voters`, separated by commas.
std::string format_voter_names(const std::vector<VoterMember>& voters);

// When each voter's grant ends.
using GrantDeadlines = std::map<VoterMember, TimePoint>;

// Both sets are ordered by id.
struct VoterSets {
  std::vector<VoterMember> current;
  // Empty except in a joint view, whose quorum is a majority of each set.
  std::vector<VoterMember> next;

  bool is_joint() const { return !next.empty(); }
  // Returns the members of either set, each once.
  std::vector<VoterMember> list_members() const;
  bool contains(VoterMember voter) const;
  bool contains(VoterId id) const;

  // Returns how many more members satisfy `predicate` than a quorum needs. It is negative without a quorum.
  int count_spare_voters(const std::predicate<VoterMember> auto& predicate) const {
    const auto count_in_set = [&](const std::vector<VoterMember>& set) {
      return static_cast<int>(std::ranges::count_if(set, predicate) - std::ssize(set) / 2 - 1);
    };
    return std::min(count_in_set(current), count_in_set(is_joint() ? next : current));
  }
  bool has_quorum(const std::predicate<VoterMember> auto& predicate) const {
    return count_spare_voters(predicate) >= 0;
  }
  // Returns the latest time that the grants of a quorum reach, or TimePoint::min().
  TimePoint find_quorum_deadline(const GrantDeadlines& deadlines) const;

  bool operator==(const VoterSets&) const = default;
};

}  // namespace pomona::failover
