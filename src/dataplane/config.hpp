#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/time.hpp"
#include "common/virtual_endpoint_space.hpp"

namespace pomona::dataplane {

inline constexpr std::size_t kMaxPeerCount = 8;

struct DataplaneConfig {
  GroupId group{};
  // Probe replies must name it, so that replies to an earlier process cannot be replayed.
  Incarnation incarnation{};
  std::string cluster_secret;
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

  // Lets an active without a lease keep forwarding while engines answer its probes under its epoch, so that calls
  // survive the loss of a standby and etcd together. Off by default because only a guard then stops the previous
  // active's packets after a takeover; turn it on if every relay's switch port has one. See journal/data-plane.md.
  bool is_behind_guard = false;

  // Makes a new active claim the MAC of a failed one, so that neighbors which miss the announcements keep their audio.
  // Off by default without a guard, because port security may shut down a switch port that shows a second MAC; turn it
  // on if the relays' ports allow that. See journal/takeover-gap.md.
  bool adopts_previous_mac = is_behind_guard;

  // While media keeps arriving, a worker starts its next cycle no sooner than this after the previous one. It adds up
  // to this much latency, and spreads the fixed cost of a system call over more frames.
  Duration batch_interval = 500us;

  // Memory for held frames, divided among the workers; less than 4 GiB. The default lasts 20 ms at 12 M packets/s.
  std::size_t hold_capacity_bytes = 64 << 20;

  // The media link counts as down when no ARP request or probe has been answered for this long.
  Duration media_link_timeout = 120ms;
};

}  // namespace pomona::dataplane
