#include "relay/control_connections.hpp"

#include "common/engine_protocol.hpp"

namespace pomona::relay {
namespace {

constexpr std::size_t kMaxPeerConnectionCount = 64;

}  // namespace

ControlConnections::ControlConnections(net::EventLoop& loop, const RelayConfig& config, control::Controller& controller)
    : controller_(controller),
      peer_transport_(loop,
                      {.secret = config.control.secret,
                       .purpose = "replication",
                       .max_message_size = replication::kMaxMessageSize,
                       .max_queued_size = 2 * replication::kMaxMessageSize,
                       .max_connection_count = kMaxPeerConnectionCount,
                       .flushes_automatically = false},
                      make_peer_handlers()),
      engine_transport_(
          loop, {.secret = config.control.secret, .purpose = kEngineTransportPurpose, .flushes_automatically = false},
          make_engine_handlers()) {
  get_value_or_throw(peer_transport_.listen(config.replication_listen), "listen.replication");
  get_value_or_throw(engine_transport_.listen(config.engine_listen), "listen.engines");
  set_peers(config.peers);
}

void ControlConnections::set_peers(const std::vector<PeerConfig>& peers) {
  for (const PeerConfig& peer : peers_) {
    if (std::ranges::count(peers, peer) == 0) peer_transport_.remove_dialer(static_cast<net::DialerId>(peer.id));
  }
  for (const PeerConfig& peer : peers) {
    if (std::ranges::count(peers_, peer) == 0) {
      peer_transport_.add_dialer(static_cast<net::DialerId>(peer.id), peer.replication);
    }
  }
  peers_ = peers;
}

void ControlConnections::send_to_peer(RelayId peer, std::string_view message) {
  const auto entry = outgoing_connections_.find(peer);
  if (entry != outgoing_connections_.end()) peer_transport_.send_message(entry->second, to_bytes(message));
}

void ControlConnections::send_to_engine(control::ConnectionId connection, std::string_view message) {
  engine_transport_.send_message(static_cast<net::ConnectionId>(connection), to_bytes(message));
}

void ControlConnections::flush_peer_messages(TimePoint now) {
  peer_transport_.flush_messages();
  // For the engines, which are many, the controller repeats only what is unanswered.
  peer_transport_.send_tail_probes(now);
}

net::TransportHandlers ControlConnections::make_peer_handlers() {
  net::TransportHandlers handlers;
  handlers.handle_open = [this](net::ConnectionId connection, std::optional<net::DialerId> dialer) {
    if (!dialer) return;
    outgoing_connections_[static_cast<RelayId>(*dialer)] = connection;
    controller_.handle_peer_connection(static_cast<RelayId>(*dialer));
  };
  handlers.handle_message = [this](net::ConnectionId connection, Bytes message) {
    close_on_error(peer_transport_, connection, controller_.handle_peer_message(to_string_view(message), Clock::now()));
  };
  // The transport ignores messages for a closed connection, so its entry can stay until the next one replaces it.
  handlers.handle_close = [](net::ConnectionId, std::string_view) {};
  return handlers;
}

net::TransportHandlers ControlConnections::make_engine_handlers() {
  net::TransportHandlers handlers;
  handlers.handle_open = [](net::ConnectionId, std::optional<net::DialerId>) {};
  handlers.handle_message = [this](net::ConnectionId connection, Bytes message) {
    const auto id = static_cast<control::ConnectionId>(connection);
    close_on_error(engine_transport_, connection,
                   controller_.handle_engine_message(id, to_string_view(message), Clock::now()));
  };
  handlers.handle_close = [this](net::ConnectionId connection, std::string_view) {
    controller_.handle_engine_disconnection(static_cast<control::ConnectionId>(connection));
  };
  return handlers;
}

void ControlConnections::close_on_error(net::MessageTransport& transport, net::ConnectionId connection,
                                        const Result<>& result) {
  if (result) return;
  if (error_log_throttle_.try_acquire()) spdlog::warn("event=invalid_message reason={:?}", result.error());
  transport.close_connection(connection);
}

}  // namespace pomona::relay
