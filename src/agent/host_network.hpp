// Queries the kernel's network configuration.
#pragma once

#include <optional>

#include "common/address.hpp"

namespace pomona::agent {

// Returns the index of the interface that has `address`. Throws std::system_error.
int find_interface_with_address(Ipv4Address address);

// Returns the index of the interface on which a socket that is bound to `source` would send to `destination`.
std::optional<int> find_output_interface(Ipv4Address source, Ipv4Address destination);

}  // namespace pomona::agent
