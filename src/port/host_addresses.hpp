// The IPv4 addresses of the calling thread's network namespace. All functions throw std::system_error.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/address.hpp"

namespace pomona::port {

struct HostAddress {
  std::string interface_name;
  // A loopback interface has every address of its prefix, and any other has one.
  Ipv4Prefix addresses;
};

std::vector<HostAddress> list_host_addresses();
// Returns the name of the interface that has `address`.
std::optional<std::string> find_address_interface(Ipv4Address address);
// Returns an error that names `key` unless a socket can be bound to `address`.
Result<> check_bind_address(std::string_view key, Ipv4Address address);

}  // namespace pomona::port
