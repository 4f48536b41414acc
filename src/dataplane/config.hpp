#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/cluster_secret.hpp"
#include "common/time.hpp"
#include "common/virtual_endpoint_space.hpp"
#include "packet/byte_order.hpp"

namespace pomona::dataplane {

inline constexpr std::size_t kMaxPeerCount = 8;

// Whether the network carries frames from and to a MAC other than the interface's own.
enum class SecondMacState : std::uint8_t { untested, accepted, refused };

// Returns a locally administered unicast address that ends with `address`.
inline MacAddress derive_mac_address(std::uint8_t second_byte, Ipv4Address address) {
  MacAddress mac_address{0x02, second_byte};
  packet::store_big_endian(&mac_address[2], address);
  return mac_address;
}

struct DataplaneConfig {
  GroupId group{};
  // Probe replies must name it, so that replies to an earlier process cannot be replayed.
  Incarnation incarnation{};
  ClusterSecret cluster_secret;
  VirtualEndpointSpace endpoint_space;

  // This relay's own address on the media network.
  Ipv4Address media_address{};
  // The media addresses of the group's other relays: targets of the link check. The first kMaxPeerCount are used.
  std::vector<Ipv4Address> peer_media_addresses;
  // Addresses outside `on_link_prefix` are reached through `gateway`. Without a gateway, every address is on-link.
  Ipv4Prefix on_link_prefix;
  std::optional<Ipv4Address> gateway;
  // 0 for untagged frames.
  std::uint16_t vlan_id = 0;
  // False only on the segment port, whose outer datagrams already have a checksum.
  bool emits_udp_checksums = true;

  // UDP ports of the first virtual IP that carry ControlDatagram (ng), and the sources that may use them.
  std::vector<std::uint16_t> control_ports;
  std::vector<Ipv4Prefix> control_sources;

  // The virtual IPs have one MAC, which moves with the active role, so a takeover changes no ARP cache. Turn it off
  // only on a network that allows one MAC per port. See journal/virtual-mac.md.
  bool uses_virtual_mac = true;

  // While media keeps arriving, a worker starts its next cycle no sooner than this after the previous one. It adds up
  // to this much latency, and spreads the fixed cost of a system call over more frames.
  Duration batch_interval = 500us;

  // Memory for held frames, divided among the workers; less than 4 GiB. The default lasts 20 ms at 24 M packets/s.
  std::size_t hold_capacity_bytes = 128 << 20;

  // The media link counts as down when no ARP request or probe has been answered for this long.
  Duration media_link_timeout = 120ms;

  // Without evidence that its SBC is reachable, a leg is idle only after this long.
  Duration hold_timeout = 3600s;

  Ipv4Address get_next_hop_address(Ipv4Address destination) const {
    return on_link_prefix.contains(destination) ? destination : gateway.value_or(destination);
  }
  MacAddress get_virtual_mac() const { return derive_mac_address(0x56, endpoint_space.first_address); }
  // The address with which this relay proves that its port accepts a second MAC.
  MacAddress get_test_mac() const { return derive_mac_address(0x54, media_address); }
};

}  // namespace pomona::dataplane
