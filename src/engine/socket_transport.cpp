#include "engine/socket_transport.hpp"

#include <linux/filter.h>
#include <sys/socket.h>

#include "common/virtual_endpoint_space.hpp"
#include "packet/tunnel.hpp"

namespace pomona::engine {
namespace {

// Of the two sockets that share the port of `socket`, selects the second for a datagram whose type is neither RTP nor
// RTCP, or whose pin token is 0.
void separate_probes(const SocketSet::Socket& socket) {
  constexpr std::uint32_t kTokenOffset = packet::kTunnelHeaderSize - sizeof(PinToken);
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET, 0x0e, 4, 0),
      BPF_STMT(BPF_LD | BPF_ABS, kTokenOffset),
      BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 0, 3),
      BPF_STMT(BPF_LD | BPF_ABS, kTokenOffset + 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 0, 1),
      BPF_STMT(BPF_RET, 1),
      BPF_STMT(BPF_RET, 0),
  });
  const sock_fprog program{instructions.size(), instructions.data()};
  port::check_system_call(
      setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)),
      "set SO_ATTACH_REUSEPORT_CBPF");
}

}  // namespace

SocketTransport::SocketTransport(Ipv4Address address) {
  for (std::uint32_t bucket = 0; bucket < kSteeringBucketCount; ++bucket) {
    const Endpoint endpoint{address, get_tunnel_port(LegSlot{bucket})};
    // This fails if another process has the port, with which the sockets below would share it.
    port::DatagramSocket(0).bind_to(endpoint);
    const auto handler = std::bind_front(&SocketTransport::append_datagram, this);
    sockets_.emplace_back(socket_set_, endpoint, handler, /*shares_port=*/true);
    separate_probes(probe_sockets_.emplace_back(probe_socket_set_, endpoint, handler, /*shares_port=*/true));
  }
  for (const SocketSet* set : {&socket_set_, &probe_socket_set_}) port::add_to_epoll(epoll_, set->get_descriptor());
}

std::span<const Datagram> SocketTransport::receive_datagrams() {
  received_.clear();
  received_payloads_.release();
  probe_socket_set_.receive_datagrams();
  socket_set_.receive_datagrams();
  return received_;
}

bool SocketTransport::take_overflow_flag() {
  std::uint64_t drop_count = 0;
  for (const SocketSet::Socket& socket : sockets_) drop_count += socket.get_counters().receive_drop_count;
  return std::exchange(drop_count_, drop_count) != drop_count;
}

void SocketTransport::append_datagram(const port::ReceivedDatagram& datagram) {
  const std::size_t size = datagram.bytes.size();
  if (size > port::kMaxFrameSize) return;
  auto* payload = static_cast<std::uint8_t*>(received_payloads_.allocate(size));
  std::ranges::copy(datagram.bytes, payload);
  received_.push_back({{payload, size}, {datagram.source.address}, datagram.source.port});
}

std::uint8_t* SocketTransport::allocate_datagram(const PeerAddress& destination, std::uint16_t port, std::size_t size) {
  transmit_datagrams();
  pending_destination_ = {destination.address, port};
  pending_payload_.resize(size);
  return pending_payload_.data();
}

void SocketTransport::transmit_datagrams() {
  if (pending_payload_.empty()) return;
  sockets_[get_steering_bucket(pending_destination_.port)].send_datagram(pending_destination_, pending_payload_);
  pending_payload_.clear();
}

}  // namespace pomona::engine
