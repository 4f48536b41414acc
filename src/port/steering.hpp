// The rule that assigns a received frame to a queue. xdp_programs.bpf.cc applies the same rule in the kernel.
#pragma once

#include "common/virtual_endpoint_space.hpp"
#include "packet/udp.hpp"

namespace pomona::port {

inline constexpr std::size_t kMaxQueueCount = kSteeringBucketCount;

// Like a NIC, it reads only the fields that it needs; the receiver validates the frame.
inline std::uint32_t select_queue(Bytes frame, std::uint32_t queue_count) {
  if (queue_count == 1) return 0;
  const auto ethernet = packet::parse_ethernet(frame);
  if (!ethernet || ethernet->ether_type != packet::EtherType::ipv4) return 0;
  const Bytes ipv4 = ethernet->payload;
  if (ipv4.size() < packet::kIpv4HeaderSize) return 0;
  const packet::Ipv4Header header = packet::read_ipv4_header(ipv4.data());
  const std::size_t header_size = packet::get_ipv4_header_size(ipv4.data());
  if (header.protocol != packet::IpProtocol::udp || header.is_fragment() ||
      ipv4.size() < header_size + packet::kUdpHeaderSize) {
    return 0;
  }
  return get_steering_bucket(packet::load_big_endian<std::uint16_t>(&ipv4[header_size + 2])) % queue_count;
}

}  // namespace pomona::port
