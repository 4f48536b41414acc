#include "net/host_addresses.hpp"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <memory>
#include <system_error>

namespace pomona::net {

std::vector<Ipv4Address> list_host_addresses() {
  ifaddrs* first_entry = nullptr;
  if (getifaddrs(&first_entry) != 0) throw std::system_error(errno, std::generic_category(), "getifaddrs");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first_entry, freeifaddrs);
  std::vector<Ipv4Address> addresses;
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    addresses.push_back(Ipv4Address{ntohl(reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr)});
  }
  return addresses;
}

}  // namespace pomona::net
