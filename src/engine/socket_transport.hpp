#pragma once

#include <deque>

#include "engine/datagram_batch.hpp"
#include "engine/transport.hpp"
#include "port/datagram_socket.hpp"

namespace pomona::engine {

struct SocketOptions {
  // The transport binds the tunnel ports of this shard. See ShardSet.
  std::size_t shard_index = 0;
  std::size_t shard_count = 1;
  // Lets the kernel coalesce the datagrams of a port (UDP GRO), which shares its work among them. Off by default
  // because a tc filter on the interface would then see several packets as one. Set it wherever there is no such
  // filter. See journal/native-engine.md.
  bool uses_receive_offload = false;
};

// The tunnel over kernel UDP sockets, which needs no privilege. The kernel's ARP cache resolves the virtual IP, so
// after a takeover the engine follows the new active's announcement, as an SBC does.
//
// Probes and their canaries have a socket of their own on the first port. A backlog of media therefore neither delays
// nor displaces them, and an engine that is saturated is not taken for one that has failed.
class SocketTransport final : public Transport {
 public:
  // Throws std::system_error.
  explicit SocketTransport(Ipv4Address address, const SocketOptions& options = {});

  std::span<const Datagram> receive_datagrams() override;
  std::uint8_t* allocate_datagram(const PeerAddress& destination, std::uint16_t port, std::size_t size) override;
  void transmit_datagrams() override { transmit_batch_.transmit_datagrams(sockets_.front().get_descriptor()); }
  int get_descriptor() const override { return epoll_.get(); }
  // Returns whether a socket has dropped media, because its buffer was full, since the last call.
  bool take_overflow_flag();

 private:
  // Refills `media_batch_` from the sockets of the current round, or starts a new round.
  void read_media_sockets();

  std::deque<port::DatagramSocket> sockets_;
  std::optional<port::DatagramSocket> probe_socket_;
  port::Descriptor epoll_ = port::create_epoll();
  // The sockets that the current round has yet to read.
  std::vector<const port::DatagramSocket*> readable_sockets_;
  // The current round has emptied each socket that it has read.
  bool is_round_complete_ = false;
  ReceiveBatch probe_batch_;
  ReceiveBatch media_batch_;
  // The part of `media_batch_` that has not been returned yet.
  std::span<const Datagram> remaining_media_;
  std::vector<Datagram> received_;
  TransmitBatch transmit_batch_;
  std::uint64_t drop_count_ = 0;
};

}  // namespace pomona::engine
