#pragma once

#include <string>
#include <vector>

#include "common/address.hpp"
#include "common/cluster_secret.hpp"
#include "common/time.hpp"
#include "failover/vote.hpp"

namespace pomona::failover {

// Safety depends on this one, so all releases of one protocol version share it. No grant is longer, and a relay that
// cannot know the earlier grants waits this long. It fits in the 500 ms of P3.
inline constexpr Duration kMaxLeaseDuration = 300ms;
// After this much silence a node counts as gone, not late: a relay no longer receives the log, and an operator may
// continue without a voter. An active that has had no lease for this long steps down.
inline constexpr Duration kAbsenceTimeout = 1s;
// How long a relay leaves a decision to a better one: a healthier relay, a listed one, or its own heartbeat thread.
inline constexpr Duration kYieldDelay = 150ms;
// A shorter delay, silence or difference in health may be scheduling noise. A longer one is a fault.
inline constexpr Duration kNoiseLimit = 50ms;
// How long a relay tolerates a fault that may be the whole group's, such as overload, before it acts again. Detection
// plus this delay stays below the 500 ms of P3.
inline constexpr Duration kGroupFaultDelay = 250ms;
// A relay that neither holds nor seeks a lease polls once in this many heartbeat intervals.
inline constexpr int kIdleIntervalCount = 5;

// The relays of a group may use different values: each request names the duration of its grant.
struct Timers {
  Duration heartbeat_interval = 3ms;
  // Short enough that a crash costs a stream one packet of 20 ms. The round trip and recent stalls extend it.
  Duration lease_duration = 14ms;
};

enum class Network : std::uint8_t { control, media };

struct Route {
  Network network = Network::control;
  Endpoint endpoint;
};

struct Datagram {
  Route destination;
  std::string payload;
  // A reply must leave from the endpoint that received its request.
  bool is_reply = false;
};

struct Config {
  GroupId group{};
  Member self;
  // Voters with one control address are taken to share a host.
  Ipv4Address control_address{};
  // The other relays of the group, and its witnesses.
  std::vector<VoterAddress> voters;
  ClusterSecret cluster_secret;
  // Heartbeats carry it to the peers, for Assignment::successor_mac.
  MacAddress media_mac{};
  Timers timers;
  // From the end of one switchover to the start of the next. The relay derives it from the drain interval.
  Duration min_switchover_interval = 250ms;
  // What the vote file holds, or an empty vote.
  Vote stored_vote;
  // The group time when the coordinator is constructed, by the wall clock. It applies until an active is heard.
  GroupTime initial_group_time{};
  // Rules hold only slots, so relays with different values refuse each other.
  VirtualEndpointSpace virtual_endpoints;
  // Those of the rule table. Witnesses need them for theirs.
  std::chrono::seconds port_quarantine{};
  std::chrono::seconds tombstone_lifetime{};
  // What this relay reports. A simulation lowers it to play an older release.
  FeatureLevel feature_level = kFeatureLevel;
};

Result<> validate_config(const Config& config);

// Returns the part of `grant_duration` that its holder uses, so that the holder's clock may run 1% slower than others.
constexpr Duration subtract_clock_drift(Duration grant_duration) { return grant_duration - grant_duration / 100; }

}  // namespace pomona::failover
