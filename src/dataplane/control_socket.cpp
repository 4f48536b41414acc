#include "dataplane/control_socket.hpp"

namespace pomona::dataplane {
namespace {

constexpr std::size_t kMaxReceiveQueueSize = 8 << 20;
constexpr std::size_t kMaxQueuedDatagramCount = 2048;
// Far below the tombstone lifetime, so that a request which waited in a stalled relay cannot revive a deleted call.
constexpr Duration kMaxForwardedRequestAge = 1s;
// Unfragmented packets have DF, and the relay reads no ICMP errors. So a reply must fit any tunnel on its path.
constexpr std::size_t kReplyPathMtu = 1280;

// Returns the largest IPv4 payload. Only what goes to the successor, on this link, is exempt from fencing.
constexpr std::size_t get_fragment_size(Fencing fencing) {
  return fencing == Fencing::exempt ? kMaxIpv4PayloadSize : (kReplyPathMtu - packet::kIpv4HeaderSize) / 8 * 8;
}

}  // namespace

void ControlSocket::receive_datagram(const packet::UdpDatagram& datagram) {
  const DataplaneConfig& config = context_.config;
  const bool is_claim = claim_authenticator_.verify_payload(datagram.destination.port, datagram.payload).has_value();
  if (datagram.destination.address != config.endpoint_space.first_address ||
      (!is_claim && std::ranges::count(config.control_ports, datagram.destination.port) == 0)) {
    return context_.count_drop(DropReason::other_destination);
  }
  if (!is_claim && !is_allowed_source(datagram.source.address)) {
    return context_.count_drop(DropReason::control_source_denied);
  }
  if (!context_.has_bulk_event_space() || context_.shared.queued_datagram_size > kMaxReceiveQueueSize) {
    return context_.count_drop(DropReason::control_overflow);
  }
  context_.shared.queued_datagram_size += datagram.payload.size();
  context_.emit_event(ControlDatagram{datagram.destination, datagram.source,
                                      std::string(to_string_view(datagram.payload)), "",
                                      context_.now + kMaxForwardedRequestAge});
}

Reassembler* ControlSocket::find_reassembler(const packet::Ipv4Header& header) {
  const DataplaneConfig& config = context_.config;
  const bool may_be_request = header.destination == config.endpoint_space.first_address &&
                              !config.control_ports.empty() && is_allowed_source(header.source);
  return may_be_request ? &reassembler_ : nullptr;
}

void ControlSocket::queue_datagram(ControlDatagram datagram) {
  if (!context_.role.is_active && !context_.role.successor && !successor_) {
    return context_.count_drop(DropReason::not_active);
  }
  if (packet::kUdpHeaderSize + datagram.payload.size() > kMaxDatagramSize) {
    return context_.count_drop(DropReason::oversized);
  }
  if (queued_datagrams_.size() == kMaxQueuedDatagramCount) return context_.count_drop(DropReason::control_overflow);
  const NeighborIndex next_hop = neighbors_.acquire_next_hop(datagram.remote.address);
  queued_datagrams_.push_back({std::move(datagram), next_hop, context_.now + kMaxFrameAge});
}

void ControlSocket::send_datagrams(bool may_transmit) {
  update_sources();
  reassembler_.expire_datagrams();
  if (context_.role.is_active || context_.role.successor) successor_ = context_.role.successor;
  if (successor_) {
    reassembler_.take_fragments(
        [this](const packet::Ipv4Packet& fragment) { send_ipv4(Fencing::exempt, *successor_, fragment); });
  }
  std::erase_if(queued_datagrams_, [&](const QueuedDatagram& queued) {
    const auto& [local, remote, reply, request, request_deadline] = queued.datagram;
    const Neighbor& next_hop = neighbors_.get_neighbor(queued.next_hop);
    if (queued.deadline <= context_.now) {
      context_.count_drop(next_hop.is_resolved ? DropReason::no_lease : DropReason::unresolved_neighbor);
    } else if (successor_) {
      if (context_.now < request_deadline) send_udp(Fencing::exempt, *successor_, remote, local, request);
    } else if (may_transmit && next_hop.is_resolved && !reply.empty()) {
      send_udp(Fencing::required, next_hop.mac, local, remote, reply);
    } else {
      return false;
    }
    neighbors_.release_neighbor(queued.next_hop);
    return true;
  });
}

void ControlSocket::update_sources() {
  const std::uint32_t version = context_.shared.control_source_version;
  if (std::exchange(source_version_, version) == version) return;
  sources_ = *context_.shared.control_sources.load();
  if (context_.config.uses_virtual_mac || !context_.is_first_worker()) return;
  // The announcer sends its unicast announcements to the resolved neighbors, so a standby must resolve the proxies.
  const std::vector<NeighborIndex> previous_next_hops = std::exchange(source_next_hops_, {});
  for (const Ipv4Prefix& source : sources_) {
    if (source.length == 32) source_next_hops_.push_back(neighbors_.acquire_next_hop(source.address));
  }
  for (const NeighborIndex next_hop : previous_next_hops) neighbors_.release_neighbor(next_hop);
}

bool ControlSocket::is_allowed_source(Ipv4Address source) {
  update_sources();
  return contains_address(sources_, source);
}

void ControlSocket::send_udp(Fencing fencing, const MacAddress& next_hop, Endpoint source, Endpoint destination,
                             std::string_view payload) {
  std::vector<std::uint8_t> bytes(packet::kUdpHeaderSize + payload.size());
  std::ranges::copy(to_bytes(payload),
                    packet::write_udp_header(bytes.data(), source.port, destination.port, payload.size()));
  packet::set_udp_checksum(bytes, source.address, destination.address);

  packet::Ipv4Header header{.source = source.address, .destination = destination.address};
  header.identification = bytes.size() > get_fragment_size(fencing) ? ++fragment_identification_
                                                                    : packet::to_identification(context_.role.epoch);
  send_ipv4(fencing, next_hop, {header, bytes});
}

// Fragments `packet`, which may itself be a fragment.
void ControlSocket::send_ipv4(Fencing fencing, const MacAddress& next_hop, const packet::Ipv4Packet& packet) {
  auto [header, bytes] = packet;
  for (std::size_t offset = 0; offset < bytes.size(); offset += get_fragment_size(fencing)) {
    const std::size_t size = std::min(get_fragment_size(fencing), bytes.size() - offset);
    header.fragment_offset = packet.header.fragment_offset + offset;
    header.more_fragments = packet.header.more_fragments || offset + size < bytes.size();
    std::copy_n(&bytes[offset], size, transmitter_.allocate_ipv4(fencing, next_hop, header, size));
  }
}

}  // namespace pomona::dataplane
