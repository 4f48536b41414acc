#include "relay/heartbeat_sockets.hpp"

#include "net/logging.hpp"

namespace pomona::relay {

void RequestSockets::add_voters(const std::vector<failover::VoterAddress>& voters) {
  for (const failover::VoterAddress& voter : voters) {
    try {
      sockets_.try_emplace(voter.control, loop_, Endpoint{local_address_}, "listen.heartbeat", handle_reply_);
    } catch (const std::runtime_error& error) {
      spdlog::error("event=heartbeat_socket_failed peer={} reason={:?}", format_voter_name(voter.id), error.what());
    }
  }
}

void RequestSockets::send_request(const failover::Datagram& request) {
  const auto entry = sockets_.find(request.destination.endpoint);
  if (entry != sockets_.end()) entry->second.send_datagram(entry->first, request.payload);
}

}  // namespace pomona::relay
