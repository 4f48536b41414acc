// The messages between a relay and the voters. A timestamp is on its author's clock; others only compare and echo it.
#pragma once

#include <map>
#include <variant>

#include "failover/record.hpp"
#include "failover/status.hpp"

namespace pomona::failover {

struct Ballot {
  // That of the set in which it is cast.
  std::uint64_t generation = 0;
  std::uint64_t round = 0;
  Incarnation proposer{};

  auto operator<=>(const Ballot&) const = default;
};

// Without `ballot`, it only asks for the voter's state. With it, it is Paxos's prepare, or with `view` its accept.
struct VoteRequest {
  std::optional<Ballot> ballot;
  std::optional<View> view;
  Duration grant_duration{};
  // If the voter is `new_incarnation` and accepts `view`, it inherits the vote of `lost_incarnation`.
  Incarnation lost_incarnation{};
  Incarnation new_incarnation{};
  // The requester's.
  std::optional<VirtualEndpointSpace> virtual_endpoints;
};

// The voter's state after the request.
struct VoteReply {
  Incarnation incarnation{};
  Ballot promised;
  Ballot accepted;
  // Accepted under `accepted`. Its active holds the grant.
  std::optional<View> view;
  // That of the request if it was accepted, and otherwise zero.
  Duration grant_duration{};
  Duration remaining_grant_duration{};
  // This relay does not act as a challenger of the sets up to this generation.
  std::uint64_t waived_generation = 0;
  // How long ago the voter last received a request from each relay.
  std::map<RelayId, Duration> relay_silences;
  // An earlier incarnation of this voter, whose vote it casts; or 0.
  Incarnation inherited_incarnation{};

  bool has_vote_of(Incarnation voter) const {
    return voter != Incarnation{} && (voter == incarnation || voter == inherited_incarnation);
  }
};

// The engines and the gateway.
inline constexpr std::size_t kMediaPathCount = 2;

// What a relay finds at its key in the store.
enum class StoreState : std::uint8_t {
  unknown,
  current,     // the newest record that the relay knows
  mismatched,  // it has lacked a record that another relay's key held, so the two use different keys or clusters
};

struct RelayState {
  Incarnation incarnation{};
  // The newest that is known to have been chosen.
  std::optional<View> view;
  Health health = Health::healthy;
  bool is_leaving = false;
  bool reaches_store = false;
  // Of recent probes of the engines.
  std::uint32_t media_loss_permille = 0;
  std::uint32_t reachable_engine_count = 0;
  MacAddress media_mac{};
  // The shortest that would have outlasted the stalls which this relay has recently observed.
  Duration lease_duration{};
  GroupTime group_time{};
  // Not 0 from the active to its successor, and back once the successor holds frames.
  std::uint64_t switchover_id = 0;
  std::vector<VoterId> configured_voters;
  // How long ago each path last answered; at most kAbsenceTimeout.
  std::array<Duration, kMediaPathCount> media_reply_ages{};
  StoreState store_state = StoreState::unknown;
  // With StoreState::current: how long ago the key was last known to hold that record; at most kMaxLeaseDuration.
  Duration store_read_age{};
  // Of the witnesses that have answered this relay.
  std::map<VoterId, std::uint32_t> witness_host_ids;
};

struct Heartbeat {
  GroupId group{};
  VoterId sender{};
  VoterId destination{};
  // The process that sent the request.
  Incarnation requester{};
  TimePoint timestamp;
  // In a request, the timestamp of the newest reply. In a reply, that of the request.
  TimePoint echo;
  // Of the newest record that the sender knows. `record` is set if the destination may lack it.
  RecordId record_id;
  std::optional<Record> record;
  // Between relays, except in a LeaseRenewer's requests and their replies.
  std::optional<RelayState> relay;
  std::variant<VoteRequest, VoteReply> body;
  // Of the sender's release.
  FeatureLevel feature_level = kFeatureLevel;
};

// Fails if the sender of `heartbeat` could misread the log of a group that has `view`.
Result<> check_feature_level(const Heartbeat& heartbeat, const std::optional<View>& view);

}  // namespace pomona::failover
