#include "relay/heartbeat_sockets.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <shared_mutex>

#include "failover/coordinator.hpp"
#include "net/asio_address.hpp"

namespace pomona::relay {

using boost::asio::ip::udp;
using boost::system::error_code;

struct HeartbeatSockets::State {
  struct Sender {
    // Asio permits concurrent synchronous sends on one socket.
    void send_payload(std::string_view payload) {
      error_code ignored;
      socket.send_to(boost::asio::buffer(payload), destination, 0, ignored);
    }

    udp::socket socket;
    udp::endpoint destination;
  };

  error_code open_socket(udp::socket& socket, std::uint16_t port) const {
    error_code error;
    socket.open(udp::v4(), error);
    if (!error) socket.non_blocking(true, error);
    if (!error) socket.bind(net::to_asio_endpoint<udp>({local.address, port}), error);
    return error;
  }

  void start_receive() {
    receiver.async_receive(boost::asio::buffer(buffer), [this](error_code error, std::size_t size) {
      if (error == boost::asio::error::operation_aborted) return;
      if (!error) handle_datagram({buffer.data(), size});
      start_receive();
    });
  }

  Endpoint local;
  udp::socket receiver;
  std::function<void(Bytes)> handle_datagram;
  std::shared_mutex sender_mutex;
  std::map<RelayId, Sender> senders;
  std::array<std::uint8_t, failover::kMaxHeartbeatSize> buffer;
};

HeartbeatSockets::HeartbeatSockets(net::EventLoop& loop, Endpoint local, std::function<void(Bytes)> handle_datagram)
    : state_(new State{local, udp::socket(loop.get_context()), std::move(handle_datagram)}) {
  if (const error_code error = state_->open_socket(state_->receiver, local.port)) {
    throw std::runtime_error(
        fmt::format("listen.heartbeat: cannot listen on {}: {}", to_string(local), error.message()));
  }
  state_->start_receive();
}

HeartbeatSockets::~HeartbeatSockets() = default;

void HeartbeatSockets::set_peers(const std::vector<PeerConfig>& peers) {
  const std::scoped_lock lock(state_->sender_mutex);
  state_->senders.clear();
  for (const PeerConfig& peer : peers) {
    udp::socket socket(state_->receiver.get_executor());
    if (const error_code error = state_->open_socket(socket, 0)) {
      spdlog::error("event=heartbeat_socket_failed peer={} reason={:?}", format_relay_name(peer.id), error.message());
    }
    state_->senders.emplace(peer.id, State::Sender{std::move(socket), net::to_asio_endpoint<udp>(peer.heartbeat)});
  }
}

void HeartbeatSockets::send_datagram(RelayId peer, std::string_view payload) {
  const std::shared_lock lock(state_->sender_mutex, std::try_to_lock);
  if (!lock) return;
  const auto entry = state_->senders.find(peer);
  if (entry != state_->senders.end()) entry->second.send_payload(payload);
}

void HeartbeatSockets::send_to_all_peers(const std::function<std::string(RelayId)>& make_payload) {
  const std::shared_lock lock(state_->sender_mutex, std::try_to_lock);
  if (!lock) return;
  for (auto& [peer, sender] : state_->senders) sender.send_payload(make_payload(peer));
}

}  // namespace pomona::relay
