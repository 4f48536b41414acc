#include "relay/control_connections.hpp"

#include "common/engine_protocol.hpp"

namespace pomona::relay {
namespace {

constexpr std::size_t kMaxPeerConnectionCount = 64;

net::TransportHandlers make_handlers(ControlLinks& links, decltype(net::TransportHandlers::handle_open) handle_open) {
  return {std::move(handle_open),
          [&links](net::ConnectionId id, Bytes frame) { links.handle_frame(id, to_string_view(frame)); },
          std::bind_front(&ControlLinks::handle_close, &links)};
}

}  // namespace

ControlConnections::ControlConnections(net::EventLoop& loop, const RelayConfig& config, ControlLinks& links)
    : peer_transport_(
          loop,
          {.secret = config.control.secret,
           .purpose = "replication",
           .max_message_size = replication::kMaxMessageSize,
           .max_queued_size = 2 * replication::kMaxMessageSize,
           .max_connection_count = kMaxPeerConnectionCount,
           .flushes_automatically = false},
          make_handlers(links,
                        [&links](net::ConnectionId id, std::optional<net::DialerId> dialer) {
                          links.handle_peer_open(
                              id, dialer ? std::optional(static_cast<failover::VoterId>(*dialer)) : std::nullopt);
                        })),
      engine_transport_(
          loop, {.secret = config.control.secret, .purpose = kEngineTransportPurpose, .flushes_automatically = false},
          make_handlers(links, [&links](net::ConnectionId id, auto) { links.handle_engine_open(id); })) {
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

// Each transport ignores the other's connections.
void ControlConnections::send_frame(net::ConnectionId id, std::string_view frame) {
  peer_transport_.send_message(id, to_bytes(frame));
  engine_transport_.send_message(id, to_bytes(frame));
}

void ControlConnections::close_connection(net::ConnectionId id) {
  peer_transport_.close_connection(id);
  engine_transport_.close_connection(id);
}

void ControlConnections::flush_peer_messages(TimePoint now) {
  peer_transport_.flush_messages();
  // For the engines, which are many, the controller repeats only what is unanswered.
  peer_transport_.send_tail_probes(now);
}

}  // namespace pomona::relay
