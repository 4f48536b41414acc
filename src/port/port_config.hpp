#pragma once

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>
#include <memory>
#include <string>
#include <vector>

#include "common/virtual_endpoint_space.hpp"
#include "config/reader.hpp"
#include "port/port.hpp"

namespace pomona::port {

enum class PortType : std::uint8_t { segment, xdp };
// Where the kernel runs XDP programs: in the driver, or after the driver has built a socket buffer.
BOOST_DEFINE_FIXED_ENUM_CLASS(XdpMode, std::uint8_t, automatic, native, generic)
// How frames move between a segment port and its segment.
BOOST_DEFINE_FIXED_ENUM_CLASS(SegmentTransport, std::uint8_t, udp, shared_memory)

inline std::string_view get_transport_name(SegmentTransport transport) {
  return boost::describe::enum_to_string(transport, "");
}

// Fits an MTU of 60,000 without fragmentation.
inline constexpr std::size_t kDefaultDatagramSize = 59'900;
// 20 ms of 214-byte frames at 7 M frames/s.
inline constexpr std::size_t kDefaultReceiveBufferSize = 32 << 20;

// The group whose RTP an xdp port forwards in the kernel.
struct ForwardedGroup {
  GroupId group{};
  VirtualEndpointSpace endpoint_space;
  std::optional<MacAddress> virtual_mac;
  std::uint16_t vlan_id = 0;
  // For tests. See ForwardingConfig.
  bool uses_virtual_time = false;
};

struct PortConfig {
  PortType type = PortType::segment;
  // Per queue. Without CAP_NET_ADMIN, net.core.rmem_max limits that of a segment port on UDP.
  std::size_t receive_buffer_size = kDefaultReceiveBufferSize;

  // The owner sets these seven; read_port_config does not.
  // Identifies the port in the segment's log, such as "relay-0".
  std::string name;
  // 1 to kSteeringBucketCount.
  std::size_t queue_count = 1;
  // An xdp port takes UDP packets to these addresses, and a copy of every ARP frame. The kernel gets the rest.
  std::vector<AddressRange> local_addresses;
  // Makes an xdp port refuse an interface that strips VLAN tags.
  bool needs_vlan_tags = false;
  // Further destinations that the NIC of an xdp port must admit.
  std::vector<MacAddress> secondary_mac_addresses;
  // An xdp port always admits it, and registers it on request.
  std::optional<MacAddress> virtual_mac;
  std::optional<ForwardedGroup> forwarded_group;

  // For PortType::segment.
  Endpoint segment;
  MacAddress mac_address{};
  std::size_t max_datagram_size = kDefaultDatagramSize;
  // Shared memory saves the kernel's copies, but needs a segment on this machine that runs as the same user. The lab
  // selects it whenever that holds. See journal/shared-memory.md.
  SegmentTransport transport = SegmentTransport::udp;

  // For PortType::xdp. The interface supplies the MAC address.
  std::string interface_name;
  XdpMode xdp_mode = XdpMode::automatic;
};

// Reads a [port] table.
PortConfig read_port_config(const config::Table& table);

// Parses a unicast address of the form "02:00:00:00:00:10".
Result<MacAddress> parse_mac_address(std::string_view text);

// A segment port opens whether or not its segment is running, and attaches once it is.
Result<std::unique_ptr<Port>> open_port(const PortConfig& config);

}  // namespace pomona::port
