#include "witness/frame_responder.hpp"

#include "packet/arp.hpp"
#include "packet/udp.hpp"

namespace pomona::witness {
namespace {

void answer_frame(Bytes frame, port::Port& port, Endpoint local, const RequestHandler& answer_request) {
  const auto ethernet = packet::parse_ethernet(frame);
  if (!ethernet) return;
  port::Queue& queue = port.get_queue(0);
  const packet::EthernetHeader reverse{ethernet->header.source, port.get_mac_address(), ethernet->header.vlan_id};
  if (ethernet->ether_type == packet::EtherType::arp) {
    const auto arp = packet::parse_arp(ethernet->payload);
    if (!arp || arp->message.operation != packet::ArpOperation::request ||
        arp->message.target_address != local.address) {
      return;
    }
    std::uint8_t* output = port::allocate_frame_or_transmit(queue, packet::get_arp_frame_size(reverse));
    if (output != nullptr)
      packet::write_arp_frame(output, reverse, {packet::make_arp_reply(arp->message, reverse.source)});
    return;
  }
  const auto udp = packet::parse_udp_frame(frame);
  if (!udp || udp->header.destination != local) return;
  const Result<std::string> reply = answer_request(udp->payload, udp->header.source);
  const packet::UdpFrameHeader header{.ethernet = reverse, .source = local, .destination = udp->header.source};
  std::uint8_t* output = reply ? port::allocate_frame_or_transmit(queue, header.get_size() + reply->size()) : nullptr;
  if (output != nullptr) std::ranges::copy(*reply, packet::write_udp_frame_header(output, header, reply->size()));
}

}  // namespace

bool answer_frames(port::Port& port, Endpoint local, const RequestHandler& answer_request) {
  const std::span<const MutableBytes> frames = port.get_queue(0).receive_frames();
  if (frames.empty()) return false;
  for (const Bytes frame : frames) answer_frame(frame, port, local, answer_request);
  port.get_queue(0).transmit_frames();
  return true;
}

}  // namespace pomona::witness
