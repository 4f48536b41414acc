#include "port/host_addresses.hpp"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <bit>
#include <memory>

#include "port/descriptor.hpp"

namespace pomona::port {
namespace {

std::uint32_t get_address(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

}  // namespace

std::vector<HostAddress> list_host_addresses() {
  ifaddrs* first_entry = nullptr;
  check_system_call(getifaddrs(&first_entry), "list the host's addresses");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first_entry, freeifaddrs);
  std::vector<HostAddress> addresses;
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    const int length = (entry->ifa_flags & IFF_LOOPBACK) != 0 ? std::popcount(get_address(entry->ifa_netmask)) : 32;
    // An address may have a label, such as eth0:1.
    const std::string label = entry->ifa_name;
    addresses.push_back({label.substr(0, label.find(':')),
                         {Ipv4Address{get_address(entry->ifa_addr)}, static_cast<std::uint8_t>(length)}});
  }
  return addresses;
}

std::optional<std::string> find_address_interface(Ipv4Address address) {
  for (const HostAddress& entry : list_host_addresses()) {
    if (entry.addresses.contains(address)) return entry.interface_name;
  }
  return std::nullopt;
}

Result<> check_bind_address(std::string_view key, Ipv4Address address) {
  if (address == Ipv4Address{} || find_address_interface(address)) return {};
  return make_error("{}: no interface of this host has the address {}", key, to_string(address));
}

}  // namespace pomona::port
