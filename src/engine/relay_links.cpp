#include "engine/relay_links.hpp"

#include <spdlog/spdlog.h>

#include "common/virtual_endpoint_space.hpp"

namespace pomona::engine {
namespace {

// Only a media thread that has hung falls this far behind.
constexpr std::size_t kMaxQueuedCommandCount = 1 << 20;

}  // namespace

RelayLinks::RelayLinks(ControlPlane& plane, Ipv4Address media_address, const ClusterSecret& secret, Io& io)
    : plane_(plane),
      io_(io),
      transport_({media_address, kFirstTunnelPort}, secret,
                 {.send_frame = std::bind_front(&Io::send_frame, &io),
                  .send_datagram =
                      [this](net::ConnectionId id, Endpoint, std::string datagram) {
                        const LinkDatagram::Path& path = links_.at(id).return_path;
                        if (path.transport != nullptr) io_.send_datagram({path, std::move(datagram)});
                      },
                  .handle_message = std::bind_front(&RelayLinks::handle_message, this),
                  .handle_close = std::bind_front(&RelayLinks::handle_link_close, this)}) {}

void RelayLinks::handle_open(net::ConnectionId id, RelayAddress relay) {
  const net::ConnectionId previous_id = find_link(relay);
  transport_.handle_dial(id, previous_id, [this, id, previous_id, relay] {
    // The relay sends no datagram before the registration, which may need the previous link's return path.
    const auto previous = links_.extract(previous_id);
    links_.try_emplace(id, previous ? previous.mapped() : Link{relay});
    plane_.handle_connected(relay, effects_);
  });
}

void RelayLinks::handle_frame(net::ConnectionId id, std::string_view frame, TimePoint now) {
  transport_.handle_frame(id, frame, now_ = now);
}

void RelayLinks::handle_close(net::ConnectionId id, std::string_view reason, TimePoint now) {
  transport_.handle_close(id, reason, now);
}

void RelayLinks::handle_datagram(const LinkDatagram& datagram, TimePoint now) {
  now_ = now;
  // The datagram may resume a link, whose first message must be the registration.
  perform_effects();
  if (const auto id = transport_.handle_datagram(datagram.payload, now)) links_.at(*id).return_path = datagram.path;
}

TimePoint RelayLinks::poll(TimePoint now) {
  perform_effects();
  return transport_.poll(now);
}

void RelayLinks::handle_message(net::ConnectionId id, std::string_view bytes) {
  proto::RelayMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return transport_.close_link(id, "the relay sent a malformed message");
  }
  // Closing the link loses nothing, because the relay reconciles on the next one.
  if (io_.get_queued_command_count() > kMaxQueuedCommandCount) {
    return transport_.close_link(id, "the command queue of the media thread is full");
  }
  plane_.handle_message(links_.at(id).relay, message, now_, effects_);
  perform_effects();
}

void RelayLinks::handle_link_close(net::ConnectionId id, std::string_view reason) {
  io_.close_connection(id);
  const auto link = links_.find(id);
  if (link == links_.end()) return;
  spdlog::info("event=relay_disconnected relay={} reason={:?}", to_string(link->second.relay.endpoint), reason);
  plane_.handle_disconnected(link->second.relay);
}

void RelayLinks::perform_effects() {
  if (!effects_.media_commands.empty()) io_.submit_commands(effects_.media_commands);
  for (const auto& [relay, body] : effects_.relay_effects) {
    const net::ConnectionId id = find_link(relay);
    if (const auto* message = std::get_if<proto::EngineMessage>(&body)) {
      transport_.send_message(id, message->SerializeAsString());
    } else if (std::holds_alternative<Dial>(body)) {
      io_.start_dialing(relay);
    } else {
      // The control plane must hear no more of this relay.
      links_.erase(id);
      transport_.close_link(id, "");
      io_.stop_dialing(relay);
    }
  }
  effects_.relay_effects.clear();
}

net::ConnectionId RelayLinks::find_link(RelayAddress relay) const {
  const auto entry = std::ranges::find(links_, relay, [](const auto& link) { return link.second.relay; });
  return entry == links_.end() ? net::ConnectionId{} : entry->first;
}

}  // namespace pomona::engine
