#pragma once

#include <string>

#include "common/cluster_secret.hpp"
#include "failover/heartbeat.hpp"

namespace pomona::failover {

inline constexpr std::size_t kMaxHeartbeatSize = 1472;

// Converts between heartbeats and authenticated datagrams. Replays are detected later, by their echoes.
class HeartbeatCodec {
 public:
  explicit HeartbeatCodec(const ClusterSecret& cluster_secret) : authenticator_(cluster_secret, "heartbeat") {}

  std::string encode_heartbeat(const Heartbeat& heartbeat) const;
  // Returns the serialized message `body`, followed by its tag.
  std::string append_tag(std::string body) const;
  // Checks the tag before parsing, then the version and the range of each field.
  Result<Heartbeat> decode_heartbeat(Bytes datagram) const;

 private:
  Authenticator authenticator_;
};

}  // namespace pomona::failover
