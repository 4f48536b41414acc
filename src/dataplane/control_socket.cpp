#include "dataplane/control_socket.hpp"

namespace pomona::dataplane {
namespace {

constexpr std::size_t kMaxReceiveQueueSize = 8 << 20;
constexpr std::size_t kMaxQueuedDatagramCount = 2048;

}  // namespace

void ControlSocket::receive_datagram(const packet::UdpDatagram& datagram) {
  const DataplaneConfig& config = context_.config;
  if (datagram.destination.address != config.endpoint_space.first_address ||
      std::ranges::count(config.control_ports, datagram.destination.port) == 0) {
    return context_.count_drop(DropReason::other_destination);
  }
  if (!admit_source(datagram.source.address)) return;
  if (!context_.has_bulk_event_space() || context_.shared.queued_datagram_size > kMaxReceiveQueueSize) {
    return context_.count_drop(DropReason::control_overflow);
  }
  context_.shared.queued_datagram_size += datagram.payload.size();
  context_.emit_event(
      ControlDatagram{datagram.destination, datagram.source, std::string(to_string_view(datagram.payload))});
}

void ControlSocket::receive_fragment(const packet::Ipv4Packet& fragment) {
  const packet::Ipv4Header& header = fragment.header;
  if (header.destination != context_.config.endpoint_space.first_address || context_.config.control_ports.empty()) {
    return context_.count_drop(DropReason::other_destination);
  }
  if (!admit_source(header.source)) return;
  const auto payload = reassembler_.add_fragment(fragment);
  if (!payload) return;
  const auto datagram = packet::parse_udp({{.source = header.source, .destination = header.destination}, *payload});
  if (!datagram) return context_.count_drop(to_drop_reason(datagram.error()));
  receive_datagram(*datagram);
}

void ControlSocket::queue_datagram(ControlDatagram datagram) {
  if (!context_.role.is_active) return context_.count_drop(DropReason::not_active);
  if (packet::kUdpHeaderSize + datagram.payload.size() > kMaxDatagramSize) {
    return context_.count_drop(DropReason::oversized);
  }
  if (queued_datagrams_.size() == kMaxQueuedDatagramCount) return context_.count_drop(DropReason::control_overflow);
  const NeighborIndex next_hop = neighbors_.acquire_next_hop(datagram.remote.address);
  queued_datagrams_.push_back({std::move(datagram), next_hop, context_.now + kRoleHoldTimeout});
}

void ControlSocket::send_datagrams(bool may_transmit) {
  reassembler_.expire_datagrams();
  std::erase_if(queued_datagrams_, [&](const QueuedDatagram& queued) {
    const Neighbor& next_hop = neighbors_.get_neighbor(queued.next_hop);
    if (queued.deadline <= context_.now) {
      context_.count_drop(next_hop.is_resolved ? DropReason::no_lease : DropReason::unresolved_neighbor);
    } else if (may_transmit && next_hop.is_resolved) {
      send_fragments(queued.datagram, next_hop.mac);
    } else {
      return false;
    }
    neighbors_.release_neighbor(queued.next_hop);
    return true;
  });
}

bool ControlSocket::admit_source(Ipv4Address source) {
  const bool is_allowed = contains_address(context_.config.control_sources, source);
  if (!is_allowed) context_.count_drop(DropReason::control_source_denied);
  return is_allowed;
}

void ControlSocket::send_fragments(const ControlDatagram& datagram, const MacAddress& next_hop) {
  const auto& [local, remote, payload] = datagram;
  std::vector<std::uint8_t> bytes(packet::kUdpHeaderSize + payload.size());
  std::ranges::copy(to_bytes(payload), packet::write_udp_header(bytes.data(), local.port, remote.port, payload.size()));
  packet::set_udp_checksum(bytes, local.address, remote.address);

  packet::Ipv4Header header{.source = local.address, .destination = remote.address};
  header.identification =
      bytes.size() > kMaxIpv4PayloadSize ? ++fragment_identification_ : packet::to_identification(context_.role.epoch);
  for (std::size_t offset = 0; offset < bytes.size(); offset += kMaxIpv4PayloadSize) {
    const std::size_t size = std::min(kMaxIpv4PayloadSize, bytes.size() - offset);
    header.fragment_offset = offset;
    header.more_fragments = offset + size < bytes.size();
    std::copy_n(&bytes[offset], size, transmitter_.allocate_ipv4(Fencing::required, next_hop, header, size));
  }
}

}  // namespace pomona::dataplane
