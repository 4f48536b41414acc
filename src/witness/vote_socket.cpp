#include "witness/vote_socket.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "failover/heartbeat_codec.hpp"
#include "net/asio_address.hpp"

namespace pomona::witness {

using boost::asio::ip::udp;
using boost::system::error_code;

struct VoteSocket::State : std::enable_shared_from_this<State> {
  State(net::EventLoop& loop, Handler datagram_handler)
      : socket(loop.get_context()), handler(std::move(datagram_handler)) {}

  void start_receive(VoteSocket& owner) {
    socket.async_receive_from(boost::asio::buffer(buffer), source,
                              [self = shared_from_this(), &owner](error_code error, std::size_t size) {
                                if (!self->socket.is_open()) return;
                                if (!error)
                                  self->handler(owner, {self->buffer.data(), size}, net::to_endpoint(self->source));
                                self->start_receive(owner);
                              });
  }

  udp::socket socket;
  Handler handler;
  udp::endpoint source;
  std::array<std::uint8_t, failover::kMaxHeartbeatSize> buffer{};
};

VoteSocket::VoteSocket(net::EventLoop& loop, Endpoint local, std::string_view config_key, Handler handler)
    : state_(std::make_shared<State>(loop, std::move(handler))) {
  error_code error;
  state_->socket.open(udp::v4(), error);
  if (!error) state_->socket.non_blocking(true, error);
  if (!error) state_->socket.bind(net::to_asio_endpoint<udp>(local), error);
  if (error) {
    throw std::runtime_error(fmt::format("{}: cannot listen on {}: {}", config_key, to_string(local), error.message()));
  }
  state_->start_receive(*this);
}

VoteSocket::~VoteSocket() {
  error_code ignored;
  state_->socket.close(ignored);
}

void VoteSocket::send_datagram(Endpoint destination, std::string_view payload) {
  error_code ignored;
  state_->socket.send_to(boost::asio::buffer(payload), net::to_asio_endpoint<udp>(destination), 0, ignored);
}

}  // namespace pomona::witness
