// Ethernet II with an optional IEEE 802.1Q tag.
#pragma once

#include "common/bytes.hpp"
#include "packet/byte_order.hpp"
#include "packet/parse_error.hpp"

namespace pomona::packet {

enum class EtherType : std::uint16_t { ipv4 = 0x0800, arp = 0x0806, vlan = 0x8100 };

inline constexpr std::size_t kEthernetHeaderSize = 14;
inline constexpr std::size_t kVlanTagSize = 4;
inline constexpr MacAddress kBroadcastMac = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff};

// True for the broadcast address too.
constexpr bool is_multicast(const MacAddress& address) { return (address[0] & 1) != 0; }

struct EthernetHeader {
  MacAddress destination{};
  MacAddress source{};
  // 0: untagged.
  std::uint16_t vlan_id = 0;

  std::size_t get_size() const { return kEthernetHeaderSize + (vlan_id != 0 ? kVlanTagSize : 0); }
  bool operator==(const EthernetHeader&) const = default;
};

struct EthernetFrame {
  EthernetHeader header;
  EtherType ether_type{};
  Bytes payload;
};

[[gnu::always_inline]] inline Parsed<EthernetFrame> parse_ethernet(Bytes frame) {
  if (frame.size() < kEthernetHeaderSize) return tl::unexpected(ParseError::truncated_ethernet);
  auto ether_type = load_big_endian<EtherType>(&frame[12]);
  std::size_t header_size = kEthernetHeaderSize;
  std::uint16_t vlan_id = 0;
  if (ether_type == EtherType::vlan) {
    header_size += kVlanTagSize;
    if (frame.size() < header_size) return tl::unexpected(ParseError::truncated_ethernet);
    vlan_id = load_big_endian<std::uint16_t>(&frame[14]) & 0x0fff;
    ether_type = load_big_endian<EtherType>(&frame[16]);
  }
  return EthernetFrame{
      {load_mac_address(&frame[0]), load_mac_address(&frame[6]), vlan_id}, ether_type, frame.subspan(header_size)};
}

// Changes the MAC addresses of `frame` and nothing else.
inline void set_mac_addresses(std::uint8_t* frame, const MacAddress& destination, const MacAddress& source) {
  store_mac_address(frame, destination);
  store_mac_address(frame + 6, source);
}

// Writes header.get_size() bytes and returns the address of the payload.
inline std::uint8_t* write_ethernet_header(std::uint8_t* output, const EthernetHeader& header, EtherType ether_type) {
  set_mac_addresses(output, header.destination, header.source);
  if (header.vlan_id != 0) {
    store_big_endian(output + 12, EtherType::vlan);
    store_big_endian(output + 14, header.vlan_id);
    output += kVlanTagSize;
  }
  store_big_endian(output + 12, ether_type);
  return output + kEthernetHeaderSize;
}

}  // namespace pomona::packet
