#pragma once

#include <string>

#include "common/keyed_hash.hpp"
#include "failover/config.hpp"
#include "proto/heartbeat.pb.h"

namespace pomona::failover {

inline constexpr std::size_t kMaxHeartbeatSize = 1400;

// Returns a heartbeat with the fields that identify its sender.
proto::Heartbeat make_heartbeat_header(const Config& config);

// Converts between heartbeats and authenticated datagrams. Replays are detected later, by Peer.
class HeartbeatCodec {
 public:
  explicit HeartbeatCodec(std::string_view cluster_secret) : hash_(cluster_secret, "heartbeat") {}

  // Sets the protocol version.
  std::string encode_heartbeat(proto::Heartbeat heartbeat) const;
  // Returns a datagram that tells `destination` that the process `config.self` was running at `now`.
  std::string encode_keepalive(const Config& config, RelayId destination, TimePoint now) const;
  // Checks the tag before parsing, then the version and the range of each field.
  Result<proto::Heartbeat> decode_heartbeat(Bytes datagram) const;

 private:
  KeyedHash hash_;
};

inline std::int64_t to_timestamp(TimePoint time) { return time.time_since_epoch().count(); }
inline TimePoint from_timestamp(std::int64_t timestamp) { return TimePoint(std::chrono::nanoseconds(timestamp)); }

}  // namespace pomona::failover
