// The control thread's TCP connections to the other voters and to the engines.
#pragma once

#include "net/message_transport.hpp"
#include "relay/control_links.hpp"
#include "relay/relay_config.hpp"

namespace pomona::relay {

class ControlConnections {
 public:
  // Passes what it receives to `links`. Throws std::runtime_error if it cannot listen.
  ControlConnections(net::EventLoop& loop, const RelayConfig& config, ControlLinks& links);

  // Takes Assignment::voters, and keeps the connections to those that are unchanged.
  void set_voters(const std::vector<failover::VoterAddress>& voters);
  void send_frame(net::ConnectionId id, std::string_view frame);
  void close_connection(net::ConnectionId id);
  void flush_peer_messages(TimePoint now);
  void flush_engine_messages() { engine_transport_.flush_messages(); }

 private:
  ControlLinks& links_;
  net::MessageTransport peer_transport_;
  net::MessageTransport engine_transport_;
  std::map<failover::VoterId, Endpoint> dialed_endpoints_;
};

}  // namespace pomona::relay
