// The TCP connections that carry the log, between relays and to witnesses.
#pragma once

#include "net/message_transport.hpp"
#include "replication/state_machine.hpp"

namespace pomona::witness {

inline constexpr std::size_t kMaxLogConnectionsPerGroup = 64;

inline net::TransportOptions make_log_transport_options(const ClusterSecret& secret, std::size_t max_connection_count) {
  return {.secret = secret,
          .purpose = "replication",
          .max_message_size = replication::kMaxMessageSize,
          .max_queued_size = 2 * replication::kMaxMessageSize,
          .max_connection_count = max_connection_count,
          .flushes_automatically = false};
}

}  // namespace pomona::witness
