#include "relay/control_connections.hpp"

#include "common/engine_protocol.hpp"
#include "witness/log_transport.hpp"

namespace pomona::relay {
namespace {

net::TransportHandlers make_handlers(ControlLinks& links, decltype(net::TransportHandlers::handle_open) handle_open) {
  return {std::move(handle_open),
          [&links](net::ConnectionId id, Bytes frame) { links.handle_frame(id, to_string_view(frame)); },
          std::bind_front(&ControlLinks::handle_close, &links)};
}

}  // namespace

ControlConnections::ControlConnections(net::EventLoop& loop, const RelayConfig& config, ControlLinks& links)
    : links_(links),
      peer_transport_(
          loop, witness::make_log_transport_options(config.control.secret, witness::kMaxLogConnectionsPerGroup),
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
  set_voters(config.failover.voters);
}

void ControlConnections::set_voters(const std::vector<failover::VoterAddress>& voters) {
  for (const failover::VoterAddress& voter : voters) {
    // A relay states its endpoint when a link starts. A witness does not know its own.
    if (is_witness(voter.id)) links_.set_media_endpoint(voter.id, voter.media.value_or(Endpoint{}));
    const Endpoint endpoint = voter.replication.value_or(voter.control);
    if (std::exchange(dialed_endpoints_[voter.id], endpoint) != endpoint) {
      peer_transport_.add_dialer(static_cast<net::DialerId>(voter.id), endpoint);
    }
  }
  std::erase_if(dialed_endpoints_, [&](const auto& entry) {
    if (std::ranges::count(voters, entry.first, &failover::VoterAddress::id) != 0) return false;
    peer_transport_.remove_dialer(static_cast<net::DialerId>(entry.first));
    return true;
  });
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
