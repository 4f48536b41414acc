// Allocating forms of the writers in src/packet.
#pragma once

#include <algorithm>
#include <vector>

#include "packet/arp.hpp"
#include "packet/rtp.hpp"
#include "packet/tunnel.hpp"

namespace pomona::test {

inline std::vector<std::uint8_t> make_rtp(const packet::RtpHeader& header, Bytes payload) {
  std::vector<std::uint8_t> bytes(packet::kRtpHeaderSize + payload.size());
  std::ranges::copy(payload, packet::write_rtp_header(bytes.data(), header));
  return bytes;
}

inline std::vector<std::uint8_t> make_tunnel_packet(const packet::TunnelHeader& header, Bytes payload) {
  std::vector<std::uint8_t> bytes(packet::kTunnelHeaderSize + payload.size());
  std::ranges::copy(payload, packet::write_tunnel_header(bytes.data(), header));
  return bytes;
}

inline std::vector<std::uint8_t> build_arp_frame(const packet::EthernetHeader& ethernet, const packet::ArpPacket& arp) {
  std::vector<std::uint8_t> frame(packet::get_arp_frame_size(ethernet));
  packet::write_arp_frame(frame.data(), ethernet, arp);
  return frame;
}

}  // namespace pomona::test
