#pragma once

#include <deque>
#include <memory_resource>

#include "engine/socket_set.hpp"
#include "engine/transport.hpp"

namespace pomona::engine {

// The tunnel over kernel UDP sockets, which needs no privilege. The kernel's ARP cache resolves the virtual IP, so
// after a takeover the engine follows the new active's announcement, as an SBC does.
//
// Probes and their canaries have sockets of their own on the same ports. A backlog of media therefore neither delays
// nor displaces them, and an engine that is saturated is not taken for one that has failed.
class SocketTransport final : public Transport {
 public:
  // Binds all tunnel ports of `address`. Throws std::system_error.
  explicit SocketTransport(Ipv4Address address);

  std::span<const Datagram> receive_datagrams() override;
  std::uint8_t* allocate_datagram(const PeerAddress& destination, std::uint16_t port, std::size_t size) override;
  void transmit_datagrams() override;
  int get_descriptor() const override { return epoll_.get(); }
  // Returns whether a socket has dropped media, because its buffer was full, since the last call.
  bool take_overflow_flag();

 private:
  void append_datagram(const port::ReceivedDatagram& datagram);

  SocketSet socket_set_;
  SocketSet probe_socket_set_;
  port::Descriptor epoll_ = port::create_epoll();
  // By steering bucket.
  std::deque<SocketSet::Socket> sockets_;
  std::deque<SocketSet::Socket> probe_sockets_;
  std::uint64_t drop_count_ = 0;
  std::pmr::monotonic_buffer_resource received_payloads_;
  std::vector<Datagram> received_;
  // The transmit batch has one datagram, because consecutive ones rarely share a socket.
  Endpoint pending_destination_;
  std::vector<std::uint8_t> pending_payload_;
};

}  // namespace pomona::engine
