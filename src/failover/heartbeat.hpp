// The messages between a relay and the voters. A timestamp is on its author's clock; others only compare and echo it.
#pragma once

#include <map>
#include <variant>

#include "failover/status.hpp"
#include "failover/vote.hpp"

namespace pomona::failover {

// Without `ballot`, it only asks for the voter's state. With it, it is Paxos's prepare, or with `view` its accept.
struct VoteRequest {
  std::optional<Ballot> ballot;
  std::optional<View> view;
  Duration grant_duration{};
  // The requester's.
  std::optional<VirtualEndpointSpace> virtual_endpoints;
  // Zero from release 0.2.0 and from a LeaseRenewer.
  std::chrono::seconds port_quarantine{};
  std::chrono::seconds tombstone_lifetime{};
  // Set if the requester could be elected, get the log and commit. Only the score and the reachable engines are sent.
  std::optional<Delivery> offer;
};

enum class DiskState : std::uint8_t {
  synced,
  syncing,  // a newer vote than that of the reply is being written
  failed,   // a write has failed or hangs, so the voter can only renew its grant
};

// The voter's synced state after the request.
struct VoteReply {
  Incarnation incarnation{};
  Ballot promised;
  Ballot accepted;
  // Accepted under `accepted`. Its active holds the grant.
  std::optional<View> view;
  // At most that of the request if it was accepted, and otherwise zero.
  Duration grant_duration{};
  Duration remaining_grant_duration{};
  // How long ago the voter last received a request from each relay.
  std::map<RelayId, Duration> relay_silences;
  DiskState disk_state = DiskState::synced;
  // See Vote.
  Epoch min_epoch{};
  JournalReport journal;
  // The voter is a relay that does not know the requester, and has ignored the request.
  bool is_refusal = false;
  // VoteRequest::offer of the requests in `relay_silences`. So an active learns it of a relay that it does not reach.
  std::map<RelayId, Delivery> offers;
};

// Enough of an incarnation to tell two witnesses apart.
constexpr std::uint32_t get_fingerprint(Incarnation incarnation) { return to_underlying(incarnation) >> 32; }

struct RelayState {
  Incarnation incarnation{};
  // The newest that is known to have been chosen.
  std::optional<View> view;
  Health health = Health::healthy;
  bool is_leaving = false;
  Delivery delivery;
  MacAddress media_mac{};
  // The shortest that would have outlasted the stalls which this relay has recently observed.
  Duration lease_duration{};
  // Zero unless it is the active, and knows the group's clock.
  GroupTime group_time{};
  // Not 0 from the active to its successor, and back once the successor holds frames.
  std::uint64_t switchover_id = 0;
  // In ascending order.
  std::vector<VoterId> configured_voters;
  // How long ago each path last answered; at most kAbsenceTimeout.
  std::array<Duration, kMediaPathCount> media_reply_ages{};
  // Of the witnesses that answer this relay.
  std::map<VoterId, std::uint32_t> witness_fingerprints;
  // From the active. See Assignment::verifies_media.
  bool suspects_media_fault = false;
  // The voters that answer this relay's heartbeats and have a link for its log, and those that answer on the media
  // network. Each includes this relay.
  std::vector<VoterId> connected_voters;
  std::vector<VoterId> media_voters;
  // See GroupState::tried_relays.
  std::vector<VoterId> tried_relays;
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
  // Between relays, except in a LeaseRenewer's requests and their replies.
  std::optional<RelayState> relay;
  std::variant<VoteRequest, VoteReply> body;
  // Of the sender's release.
  FeatureLevel feature_level = kFeatureLevel;
};

// Fails if the sender of `heartbeat` could misread the log of a group that has `view`.
Result<> check_feature_level(const Heartbeat& heartbeat, const std::optional<View>& view);

}  // namespace pomona::failover
