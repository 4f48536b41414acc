#include "relay/control_links.hpp"

namespace pomona::relay {
namespace {

// Longer than the interval between two Keepalives, which then carry the acknowledgments.
constexpr std::chrono::milliseconds kEngineAcknowledgmentDelay = 70ms;

}  // namespace

ControlLinks::ControlLinks(const control::Config& config, control::Controller& controller, ControlIo& io)
    : controller_(controller),
      io_(io),
      local_{config.media_address, dataplane::kLinkPort},
      claim_authenticator_(config.secret),
      transport_(local_, config.secret,
                 {.send_frame = std::bind_front(&ControlIo::send_frame, &io),
                  .send_datagram = std::bind_front(&ControlLinks::send_datagram, this),
                  .handle_message = std::bind_front(&ControlLinks::handle_message, this),
                  .handle_close = [this](net::ConnectionId id, std::string_view) { handle_link_close(id); },
                  .handle_backlog_progress =
                      [this](net::ConnectionId id) {
                        if (engine_links_.contains(id))
                          controller_.handle_engine_progress(static_cast<control::ConnectionId>(id));
                      }}) {}

void ControlLinks::handle_peer_open(net::ConnectionId id, std::optional<failover::VoterId> dialed_peer) {
  if (!dialed_peer) return transport_.handle_open(id, {});
  transport_.handle_dial(id, peer_links_[*dialed_peer], [this, id, peer = *dialed_peer] {
    peer_links_[peer] = id;
    controller_.handle_peer_connection(peer);
  });
}

void ControlLinks::handle_engine_open(net::ConnectionId id) {
  const auto open_link = [this, id] { engine_links_.insert(id); };
  transport_.handle_open(id, {.acknowledgment_delay = kEngineAcknowledgmentDelay}, open_link);
  open_link();
}

bool ControlLinks::handle_datagram(const dataplane::ControlDatagram& datagram, TimePoint now) {
  if (const auto body = claim_authenticator_.verify_payload(datagram.local.port, to_bytes(datagram.payload))) {
    if (const Result<> result = controller_.handle_claim_datagram(*body, now); !result) {
      io_.report_invalid_message(result.error());
    }
    return true;
  }
  if (datagram.local != local_) return false;
  transport_.handle_datagram(datagram.payload, now);
  return true;
}

std::vector<failover::VoterId> ControlLinks::list_linked_voters() const {
  std::vector<failover::VoterId> voters;
  for (const auto& [peer, link] : peer_links_) {
    if (transport_.is_open(link)) voters.push_back(peer);
  }
  return voters;
}

void ControlLinks::handle_message(net::ConnectionId id, std::string_view message) {
  const TimePoint now = io_.read_clock();
  const Result<> result = engine_links_.contains(id)
                              ? controller_.handle_engine_message(static_cast<control::ConnectionId>(id), message, now)
                              : controller_.handle_peer_message(message, now);
  if (result) return;
  io_.report_invalid_message(result.error());
  transport_.close_link(id, result.error());
}

void ControlLinks::send_datagram(net::ConnectionId id, Endpoint remote, std::string datagram) {
  for (const auto& [peer, link] : peer_links_) {
    if (link == id && !remote.is_specified()) remote = media_endpoints_[peer];
  }
  if (remote.is_specified()) io_.send_to_dataplane(dataplane::ControlDatagram{local_, remote, std::move(datagram)});
}

void ControlLinks::handle_link_close(net::ConnectionId id) {
  io_.close_connection(id);
  if (engine_links_.erase(id) > 0) controller_.handle_engine_disconnection(static_cast<control::ConnectionId>(id));
}

}  // namespace pomona::relay
