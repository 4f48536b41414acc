#include "engine/socket_transport.hpp"

#include "common/virtual_endpoint_space.hpp"

namespace pomona::engine {

SocketTransport::SocketTransport(Ipv4Address address) {
  for (std::uint32_t bucket = 0; bucket < kSteeringBucketCount; ++bucket) {
    sockets_.emplace_back(socket_set_, Endpoint{address, get_tunnel_port(LegSlot{bucket})},
                          std::bind_front(&SocketTransport::append_datagram, this));
  }
}

std::span<const Datagram> SocketTransport::receive_datagrams() {
  received_.clear();
  received_payloads_.release();
  socket_set_.receive_datagrams();
  return received_;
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
