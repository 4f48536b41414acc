#include "engine/frame_transport.hpp"

#include <utility>

#include "packet/arp.hpp"
#include "packet/udp.hpp"

namespace pomona::engine {

FrameTransport::FrameTransport(port::Port& port, std::size_t queue_index, Ipv4Address address)
    : queue_(port.get_queue(queue_index)), mac_address_(port.get_mac_address()), address_(address) {}

std::span<const Datagram> FrameTransport::receive_datagrams() {
  received_.clear();
  for (const Bytes frame : queue_.receive_frames()) {
    if (const auto udp = packet::parse_udp_frame(frame)) [[likely]] {
      const packet::UdpFrameHeader& header = udp->header;
      if (header.destination.address != address_) continue;
      // Filled in place: copying a temporary would stall store forwarding.
      Datagram& datagram = received_.emplace_back();
      datagram.payload = {udp->payload.data(), udp->payload.size()};
      datagram.source.address = header.source.address;
      packet::copy_mac_address(datagram.source.mac_address.data(), &frame[sizeof(MacAddress)]);
      datagram.source.vlan_id = header.ethernet.vlan_id;
      datagram.source_port = header.source.port;
    } else {
      answer_arp_request(frame);
    }
  }
  return received_;
}

void FrameTransport::answer_arp_request(Bytes frame) {
  const auto ethernet = packet::parse_ethernet(frame);
  if (!ethernet || ethernet->ether_type != packet::EtherType::arp) return;
  const auto arp = packet::parse_arp(ethernet->payload);
  if (!arp) return;
  const packet::ArpMessage& request = arp->message;
  if (request.operation != packet::ArpOperation::request || request.target_address != address_) return;

  const packet::EthernetHeader header{request.sender_mac, mac_address_, ethernet->header.vlan_id};
  if (std::uint8_t* output = allocate_frame(packet::get_arp_frame_size(header))) {
    packet::write_arp_frame(output, header, {packet::make_arp_reply(request, mac_address_)});
  }
}

std::uint8_t* FrameTransport::allocate_datagram(const PeerAddress& destination, std::uint16_t port, std::size_t size) {
  const packet::UdpFrameHeader header{.ethernet = {destination.mac_address, mac_address_, destination.vlan_id},
                                      .source = {address_, port},
                                      .destination = {destination.address, port},
                                      .dscp = packet::kDscpExpeditedForwarding};
  std::uint8_t* frame = allocate_frame(header.get_size() + size);
  return frame != nullptr ? packet::write_udp_frame_header(frame, header, size) : nullptr;
}

std::uint8_t* FrameTransport::allocate_frame(std::size_t size) {
  has_pending_frames_ = true;
  return port::allocate_frame_or_transmit(queue_, size);
}

void FrameTransport::transmit_datagrams() {
  if (std::exchange(has_pending_frames_, false)) queue_.transmit_frames();
}

}  // namespace pomona::engine
