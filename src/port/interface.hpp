#pragma once

#include <string>

#include "common/address.hpp"
#include "port/descriptor.hpp"

namespace pomona::port {

struct Interface {
  std::string name;
  int index = 0;
  MacAddress mac_address{};
  std::uint32_t queue_count = 1;
  bool strips_vlan_tags = false;
};

// Looks in the calling thread's network namespace. Throws std::system_error.
Interface find_interface(const std::string& name);

// The interface stays promiscuous until the result is closed. Throws std::system_error.
Descriptor enable_promiscuous_mode(const Interface& interface);

}  // namespace pomona::port
