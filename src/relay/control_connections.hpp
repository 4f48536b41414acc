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

  // Keeps the connections to unchanged peers.
  void set_peers(const std::vector<PeerConfig>& peers);
  // A peer that is no longer configured keeps its connection while `voters` has it, because commits may wait for it.
  void set_voters(const std::vector<failover::VoterId>& voters);
  void send_frame(net::ConnectionId id, std::string_view frame);
  void close_connection(net::ConnectionId id);
  void flush_peer_messages(TimePoint now);
  void flush_engine_messages() { engine_transport_.flush_messages(); }

 private:
  void remove_unused_dialers();

  ControlLinks& links_;
  net::MessageTransport peer_transport_;
  net::MessageTransport engine_transport_;
  std::vector<PeerConfig> configured_peers_;
  std::vector<failover::VoterId> voters_;
  std::map<failover::VoterId, Endpoint> dialed_endpoints_;
};

}  // namespace pomona::relay
