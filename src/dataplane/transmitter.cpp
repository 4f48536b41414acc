#include "dataplane/transmitter.hpp"

#include <utility>

namespace pomona::dataplane {

void Transmitter::send_arp(Fencing fencing, const MacAddress& destination, const packet::ArpPacket& packet,
                           std::optional<MacAddress> source) {
  const packet::EthernetHeader ethernet{destination, source.value_or(get_source_mac(fencing)), context_.config.vlan_id};
  packet::write_arp_frame(allocate_frame(packet::get_arp_frame_size(ethernet), fencing), ethernet, packet);
}

void Transmitter::flush_frames() {
  const auto frames = std::span(frames_).first(std::exchange(frame_count_, 0));
  if (frames.empty()) return;
  const TimePoint time = context_.shared.read_clock();
  if (time - context_.now > kMaxStallDelay) {
    context_.count_drop(DropReason::queued_during_stall, frames.size());
    return queue_.discard_frames();
  }
  // A batch must not overtake held frames.
  if (fencing_ == Fencing::exempt || (!has_held_frames() && context_.may_transmit(time))) {
    const auto lease_epoch = fencing_ == Fencing::required ? std::optional(context_.role.epoch) : std::nullopt;
    return queue_.transmit_frames_if({lease_epoch, context_.now + kMaxStallDelay});
  }
  for (const Bytes frame : frames) pool_.hold_frame(held_frames_, frame);
  queue_.discard_frames();
}

void Transmitter::retransmit_held_frames() {
  pool_.expire_frames(held_frames_, DropReason::no_lease);
  if (!has_held_frames() || !context_.may_transmit(context_.now)) return;
  flush_frames();
  // Deadlines increase along the list, so none of the remaining frames has expired.
  for (FrameList list = std::exchange(held_frames_, {}); !list.is_empty(); pool_.remove_frames(list, 1)) {
    MutableBytes frame;
    pool_.peek_frames(list, {&frame, 1});
    std::ranges::copy(frame, allocate_frame(frame.size(), Fencing::required));
  }
}

std::uint8_t* Transmitter::allocate_ipv4(Fencing fencing, const MacAddress& next_hop, packet::Ipv4Header header,
                                         std::size_t payload_size) {
  const packet::EthernetHeader ethernet{next_hop, get_source_mac(fencing), context_.config.vlan_id};
  std::uint8_t* const frame = allocate_frame(ethernet.get_size() + packet::kIpv4HeaderSize + payload_size, fencing);
  return packet::write_ipv4_header(packet::write_ethernet_header(frame, ethernet, packet::EtherType::ipv4), header,
                                   payload_size);
}

std::array<packet::UdpFrameTemplate, 2> Transmitter::make_udp_templates() const {
  const auto make_template = [&](Fencing fencing) {
    return packet::UdpFrameTemplate(
        {.ethernet = {.source = get_source_mac(fencing), .vlan_id = context_.config.vlan_id},
         .identification = packet::to_identification(context_.role.epoch),
         .dscp = packet::kDscpExpeditedForwarding});
  };
  return {make_template(Fencing::exempt), make_template(Fencing::required)};
}

// It reads the frame again, so that send_udp() keeps no value in a register while it copies the payload.
void Transmitter::set_last_udp_checksum() {
  // The batch is empty only if the frame went to overflow_buffer_.
  if (frame_count_ == 0) return;
  const MutableBytes datagram =
      frames_[frame_count_ - 1].subspan(udp_templates_[0].get_header_size() - packet::kUdpHeaderSize);
  const packet::Ipv4Header header = packet::read_ipv4_header(datagram.data() - packet::kIpv4HeaderSize);
  packet::set_udp_checksum(datagram, header.source, header.destination);
}

std::uint8_t* Transmitter::allocate_in_new_batch(std::size_t size, Fencing fencing) {
  flush_frames();
  fencing_ = fencing;
  std::uint8_t* const buffer = queue_.allocate_frame(size);
  if (buffer == nullptr) {
    context_.count_drop(DropReason::transmit_overflow);
    return overflow_buffer_.data();
  }
  frames_[frame_count_++] = {buffer, size};
  return buffer;
}

}  // namespace pomona::dataplane
