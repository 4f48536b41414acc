#pragma once

#include <vector>

#include "common/address.hpp"

namespace pomona::net {

// Returns the addresses of all interfaces in this network namespace. Throws std::system_error.
std::vector<Ipv4Address> list_host_addresses();

}  // namespace pomona::net
