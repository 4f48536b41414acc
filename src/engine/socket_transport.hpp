#pragma once

#include <deque>
#include <memory_resource>

#include "engine/socket_set.hpp"
#include "engine/transport.hpp"

namespace pomona::engine {

// The tunnel over kernel UDP sockets, which needs no privilege. The kernel's ARP cache resolves the virtual IP, so
// after a takeover the engine follows the new active's announcement, as an SBC does.
class SocketTransport final : public Transport {
 public:
  // Binds all tunnel ports of `address`. Throws std::system_error.
  explicit SocketTransport(Ipv4Address address);

  std::span<const Datagram> receive_datagrams() override;
  std::uint8_t* allocate_datagram(const PeerAddress& destination, std::uint16_t port, std::size_t size) override;
  void transmit_datagrams() override;
  int get_descriptor() const override { return socket_set_.get_descriptor(); }

 private:
  void append_datagram(const port::ReceivedDatagram& datagram);

  SocketSet socket_set_;
  // By steering bucket.
  std::deque<SocketSet::Socket> sockets_;
  std::pmr::monotonic_buffer_resource received_payloads_;
  std::vector<Datagram> received_;
  // The transmit batch has one datagram, because consecutive ones rarely share a socket.
  Endpoint pending_destination_;
  std::vector<std::uint8_t> pending_payload_;
};

}  // namespace pomona::engine
