// Network interfaces of the calling thread's network namespace. All functions throw std::system_error.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/address.hpp"
#include "port/descriptor.hpp"

namespace pomona::port {

struct Interface {
  std::string name;
  int index = 0;
  MacAddress mac_address{};
  int mtu = 0;
  // Empty if the device does not report one.
  std::string driver;
  bool is_ethernet = false;
  bool strips_vlan_tags = false;
  // Pairs of a receive and a transmit queue; 0 if the driver does not report them.
  std::uint32_t channel_count = 0;
  // For the choice of a receive queue. True if the driver does not report it.
  bool hashes_udp_ports = true;
  // For a bond: one of the kernel's BOND_MODE_ values, and the members.
  std::optional<int> bond_mode;
  std::vector<Interface> bond_members;
  bool bond_hashes_ports = false;
};

Interface find_interface(const std::string& name);
bool is_running(const Interface& interface);
std::optional<Interface> find_bond_of(const Interface& member);

// The interface admits frames for `address` until the result is closed. Without a MAC filter it becomes promiscuous.
Descriptor add_mac_address(const Interface& interface, const MacAddress& address);
// The interface admits all frames that reach it until the result is closed.
Descriptor enable_promiscuous_mode(const Interface& interface);

// A TAP device that is up, and exists until all of its queues are closed.
struct TapDevice {
  int index = 0;
  // Nonblocking. The device receives each frame that is written to one.
  std::vector<Descriptor> queues;
};

TapDevice create_tap_device(std::size_t queue_count);

}  // namespace pomona::port
