#include "engine/socket_set.hpp"

#include <sys/epoll.h>

#include <boost/asio/ip/udp.hpp>

#include "net/asio_address.hpp"
#include "packet/ipv4.hpp"

namespace pomona::engine {
namespace {

constexpr std::size_t kSocketBufferSize = 1 << 20;
// With a backlog in each, forwarding their datagrams takes a few milliseconds.
constexpr std::size_t kMaxSocketsPerCall = 16;

}  // namespace

void mark_as_voice(const port::DatagramSocket& socket) {
  const int type_of_service = packet::kDscpExpeditedForwarding << 2;
  port::check_system_call(
      setsockopt(socket.get_descriptor(), IPPROTO_IP, IP_TOS, &type_of_service, sizeof(type_of_service)), "set IP_TOS");
}

SocketSet::Socket::Socket(SocketSet& set, Endpoint local, Handler handler)
    : socket_(kSocketBufferSize), handler_(std::move(handler)) {
  mark_as_voice(socket_);
  socket_.bind_to(local);
  port::add_to_epoll(set.epoll_, socket_.get_descriptor(), this);
}

void SocketSet::Socket::send_datagram(Endpoint destination, Bytes payload) {
  const auto address = net::to_asio_endpoint<boost::asio::ip::udp>(destination);
  sendto(socket_.get_descriptor(), payload.data(), payload.size(), 0, address.data(), address.size());
}

void SocketSet::Socket::connect_to(Endpoint remote, std::function<void()> handle_refusal) {
  socket_.connect_to(remote);
  handle_refusal_ = std::move(handle_refusal);
}

void SocketSet::Socket::send_datagram(Bytes payload) {
  if (send(get_descriptor(), payload.data(), payload.size(), 0) < 0 && errno == ECONNREFUSED) handle_refusal_();
}

void SocketSet::Socket::handle_error() const {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(get_descriptor(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error == ECONNREFUSED) handle_refusal_();
}

bool SocketSet::receive_datagrams() {
  std::array<epoll_event, kMaxSocketsPerCall> events;
  const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int index = 0; index < event_count; ++index) {
    const Socket& socket = *static_cast<Socket*>(events[index].data.ptr);
    if ((events[index].events & EPOLLERR) != 0) socket.handle_error();
    for (const port::ReceivedDatagram& datagram : receiver_.receive_datagrams(socket.socket_))
      socket.handler_(datagram);
  }
  return event_count > 0;
}

}  // namespace pomona::engine
