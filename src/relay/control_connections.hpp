// The control thread's TCP connections to the other relays and to the engines.
#pragma once

#include <map>

#include "control/controller.hpp"
#include "net/message_transport.hpp"
#include "relay/relay_config.hpp"

namespace pomona::relay {

// A relay sends to a peer on the connection that it dialed, and receives on those that it accepted.
class ControlConnections {
 public:
  // Passes what it receives to `controller`. Throws std::runtime_error if it cannot listen.
  ControlConnections(net::EventLoop& loop, const RelayConfig& config, control::Controller& controller);

  // Keeps the connections to unchanged peers.
  void set_peers(const std::vector<PeerConfig>& peers);
  void send_to_peer(RelayId peer, std::string_view message);
  void send_to_engine(control::ConnectionId connection, std::string_view message);
  void flush_peer_messages(TimePoint now);
  void flush_engine_messages() { engine_transport_.flush_messages(); }

 private:
  net::TransportHandlers make_peer_handlers();
  net::TransportHandlers make_engine_handlers();
  void close_on_error(net::MessageTransport& transport, net::ConnectionId connection, const Result<>& result);

  control::Controller& controller_;
  net::MessageTransport peer_transport_;
  net::MessageTransport engine_transport_;
  std::vector<PeerConfig> peers_;
  std::map<RelayId, net::ConnectionId> outgoing_connections_;
  net::LogThrottle error_log_throttle_;
};

}  // namespace pomona::relay
