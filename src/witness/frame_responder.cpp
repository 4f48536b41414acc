#include "witness/frame_responder.hpp"

#include "packet/arp.hpp"

namespace pomona::witness {

void FrameResponder::answer_frame(Bytes frame) {
  const auto ethernet = packet::parse_ethernet(frame);
  if (!ethernet) return;
  const packet::EthernetHeader reverse{ethernet->header.source, port_.get_mac_address(), ethernet->header.vlan_id};
  if (ethernet->ether_type == packet::EtherType::arp) {
    const auto arp = packet::parse_arp(ethernet->payload);
    if (!arp || arp->message.operation != packet::ArpOperation::request ||
        arp->message.target_address != local_.address) {
      return;
    }
    std::uint8_t* output = port::allocate_frame_or_transmit(port_.get_queue(0), packet::get_arp_frame_size(reverse));
    if (output != nullptr)
      packet::write_arp_frame(output, reverse, {packet::make_arp_reply(arp->message, reverse.source)});
    return;
  }
  const auto udp = packet::parse_udp_frame(frame);
  if (!udp || udp->header.destination != local_) return;
  if (const std::optional<std::string> reply = handler_(udp->payload, udp->header.source)) {
    return_paths_.store_path(udp->header.source.address, reverse);
    send_datagram(udp->header.source, *reply);
  }
}

bool FrameResponder::answer_frames() {
  const std::span<const MutableBytes> frames = port_.get_queue(0).receive_frames();
  if (frames.empty()) return false;
  for (const Bytes frame : frames) answer_frame(frame);
  port_.get_queue(0).transmit_frames();
  return true;
}

void FrameResponder::send_datagram(Endpoint destination, std::string_view payload) {
  const packet::EthernetHeader* ethernet = return_paths_.find_path(destination.address);
  if (ethernet == nullptr) return;
  const packet::UdpFrameHeader header{.ethernet = *ethernet, .source = local_, .destination = destination};
  std::uint8_t* output = port::allocate_frame_or_transmit(port_.get_queue(0), header.get_size() + payload.size());
  if (output != nullptr) std::ranges::copy(payload, packet::write_udp_frame_header(output, header, payload.size()));
}

}  // namespace pomona::witness
