// The hosts around a relay, and the frames that they send it.
#pragma once

#include <algorithm>
#include <utility>

#include "control/dataplane_messages.hpp"
#include "dataplane/config.hpp"
#include "packet/arp.hpp"
#include "packet/rtp.hpp"
#include "packet/tunnel.hpp"
#include "packet/udp.hpp"

#include "tests/support/packet_builders.hpp"

namespace pomona::dataplane {

using Frame = std::vector<std::uint8_t>;

struct Host {
  MacAddress mac{};
  Ipv4Address address{};
};

constexpr Host make_host(std::uint8_t number) { return {{2, 0, 0, 0, 0, number}, Ipv4Address{0xc6120000} + number}; }

inline constexpr Host kRelay = make_host(1);
inline constexpr Host kPeer = make_host(2);
inline constexpr Host kBorder = make_host(10);
inline constexpr Host kEngine = make_host(20);
inline constexpr Ipv4Address kFirstVirtualAddress{0xc6120100};
inline constexpr GroupId kGroup{3};
inline constexpr Epoch kEpoch{0x10005};
inline constexpr std::size_t kAudioSize = 160;

inline DataplaneConfig make_config() {
  return {.group = kGroup,
          .incarnation = Incarnation{77},
          .cluster_secret = "secret",
          .endpoint_space = {.first_address = kFirstVirtualAddress},
          .media_address = kRelay.address,
          .peer_media_addresses = {kPeer.address}};
}

inline Endpoint get_local_endpoint(LegSlot slot) {
  return VirtualEndpointSpace{kFirstVirtualAddress}.get_endpoint(slot);
}

inline SetLeg make_leg(std::uint32_t slot) {
  const auto port = static_cast<std::uint16_t>(2000 + slot % 30000 * 2);
  return {.slot = LegSlot{slot},
          .first_slot = LegSlot{slot},
          .remote = {kBorder.address, port},
          .remote_rtcp = {kBorder.address, static_cast<std::uint16_t>(port + 1)},
          .ssrc = Ssrc{1000 + slot},
          .pin_token = PinToken{1 + slot}};
}

// Makes the two legs a direct call.
inline void connect_legs(SetLeg& first, SetLeg& second, PinToken token) {
  first.peer = {second.slot};
  second.peer = {first.slot};
  second.first_slot = first.slot;
  second.leg_index = 1;
  first.pin_token = second.pin_token = token;
}

// Returns packet `index` of a PCMU stream with a ptime of 20 ms.
inline Frame make_rtp(std::uint16_t index, Ssrc ssrc = Ssrc{9}) {
  return test::make_rtp({.sequence_number = index, .timestamp = index * 160U, .ssrc = ssrc},
                        Frame(kAudioSize, static_cast<std::uint8_t>(index)));
}

inline Frame make_udp_frame(const Host& sender, std::uint16_t source_port, Endpoint destination, Bytes payload) {
  return packet::build_udp_frame({{kRelay.mac, sender.mac}, {sender.address, source_port}, destination}, payload);
}

inline Frame make_remote_frame(const SetLeg& leg, Bytes media) {
  return make_udp_frame({kBorder.mac, leg.remote.address}, leg.remote.port, get_local_endpoint(leg.slot), media);
}

inline Frame make_engine_frame(const SetLeg& leg, Bytes media, const Host& engine = kEngine) {
  const packet::TunnelHeader header{packet::TunnelType::rtp, leg.leg_index, kGroup, kEpoch, leg.slot, leg.pin_token};
  const Frame payload = test::make_tunnel_packet(header, media);
  return make_udp_frame(engine, kFirstTunnelPort, {kFirstVirtualAddress, get_tunnel_port(leg.slot)}, payload);
}

// Returns the IPv4 fragments of an untagged frame. `fragment_size` is a multiple of 8.
inline std::vector<Frame> split_frame(const Frame& frame, std::size_t fragment_size, std::uint16_t identification) {
  constexpr std::size_t kHeaderSize = packet::kEthernetHeaderSize + packet::kIpv4HeaderSize;
  packet::Ipv4Header header = packet::read_ipv4_header(&frame[packet::kEthernetHeaderSize]);
  header.identification = identification;
  std::vector<Frame> fragments;
  for (std::size_t offset = kHeaderSize; offset < frame.size(); offset += fragment_size) {
    const std::size_t size = std::min(fragment_size, frame.size() - offset);
    header.fragment_offset = offset - kHeaderSize;
    header.more_fragments = offset + size < frame.size();
    Frame& fragment = fragments.emplace_back(frame.begin(), frame.begin() + kHeaderSize + size);
    std::copy_n(&frame[offset], size, packet::write_ipv4_header(&fragment[packet::kEthernetHeaderSize], header, size));
  }
  return fragments;
}

inline Frame make_arp_frame(const packet::ArpPacket& packet) {
  return test::build_arp_frame({packet::kBroadcastMac, packet.message.sender_mac}, packet);
}

inline Frame make_arp_reply(const Host& host) {
  return make_arp_frame({{packet::ArpOperation::reply, host.mac, host.address, kRelay.mac, kRelay.address}});
}

}  // namespace pomona::dataplane
