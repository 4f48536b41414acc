#include "engine/socket_transport.hpp"

#include <linux/filter.h>
#include <netinet/udp.h>
#include <sys/epoll.h>

#include "engine/shard_set.hpp"
#include "engine/socket_set.hpp"
#include "packet/tunnel.hpp"

namespace pomona::engine {
namespace {

constexpr std::size_t kSocketBufferSize = 1 << 20;
// With the slowest codec, a probe waits about 8 ms for such a batch.
constexpr std::size_t kMaxMediaBatchSize = 32;

// Of the two sockets that share the port of `socket`, selects the second for a datagram whose type is neither RTP nor
// RTCP, or whose pin token is 0.
void separate_probes(const port::DatagramSocket& socket) {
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

SocketTransport::SocketTransport(Ipv4Address address, const SocketOptions& options) {
  for (std::uint32_t bucket = 0; bucket < kSteeringBucketCount; ++bucket) {
    if (get_shard_index(bucket, options.shard_count) != options.shard_index) continue;
    const Endpoint endpoint{address, get_tunnel_port(LegSlot{bucket})};
    port::DatagramSocket& socket = sockets_.emplace_back(kSocketBufferSize);
    port::add_to_epoll(epoll_, socket.get_descriptor(), &socket);
    if (endpoint.port == kFirstTunnelPort) {
      // This fails if another process has the port, with which the two sockets would share it.
      port::DatagramSocket(0).bind_to(endpoint);
      for (port::DatagramSocket* sharing_socket : {&socket, &probe_socket_.emplace(kSocketBufferSize)}) {
        sharing_socket->enable_port_reuse();
        sharing_socket->bind_to(endpoint);
      }
      separate_probes(*probe_socket_);
      port::add_to_epoll(epoll_, probe_socket_->get_descriptor());
    } else {
      socket.bind_to(endpoint);
      const int is_enabled = options.uses_receive_offload ? 1 : 0;
      port::check_system_call(setsockopt(socket.get_descriptor(), SOL_UDP, UDP_GRO, &is_enabled, sizeof(is_enabled)),
                              "set UDP_GRO");
    }
  }
  mark_as_voice(sockets_.front());
}

std::span<const Datagram> SocketTransport::receive_datagrams() {
  probe_batch_.clear();
  if (probe_socket_) probe_batch_.read_socket(probe_socket_->get_descriptor());
  received_.assign(probe_batch_.get_datagrams().begin(), probe_batch_.get_datagrams().end());
  if (remaining_media_.empty()) read_media_sockets();
  const std::size_t count = std::min(remaining_media_.size(), kMaxMediaBatchSize);
  received_.insert(received_.end(), remaining_media_.begin(), remaining_media_.begin() + count);
  remaining_media_ = remaining_media_.subspan(count);
  return received_;
}

void SocketTransport::read_media_sockets() {
  if (readable_sockets_.empty()) {
    // An empty batch lets the caller sleep. Otherwise it would poll for single packets, at the cost of a batch each.
    if (std::exchange(is_round_complete_, false)) return;
    std::array<epoll_event, kSteeringBucketCount + 1> events;
    const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    for (int index = event_count - 1; index >= 0; --index) {
      if (const void* socket = events[index].data.ptr)
        readable_sockets_.push_back(static_cast<const port::DatagramSocket*>(socket));
    }
    is_round_complete_ = !readable_sockets_.empty();
  }
  media_batch_.clear();
  for (; !readable_sockets_.empty() && media_batch_.is_below_half(); readable_sockets_.pop_back()) {
    is_round_complete_ &= media_batch_.read_socket(readable_sockets_.back()->get_descriptor());
  }
  remaining_media_ = media_batch_.get_datagrams();
}

bool SocketTransport::take_overflow_flag() {
  std::uint64_t drop_count = 0;
  for (const port::DatagramSocket& socket : sockets_) drop_count += socket.get_counters().receive_drop_count;
  return std::exchange(drop_count_, drop_count) != drop_count;
}

std::uint8_t* SocketTransport::allocate_datagram(const PeerAddress& destination, std::uint16_t port, std::size_t size) {
  if (transmit_batch_.is_full()) transmit_datagrams();
  return transmit_batch_.allocate_datagram({destination.address, port}, size);
}

}  // namespace pomona::engine
