#include "agent/host_network.hpp"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>

#include "port/descriptor.hpp"

namespace pomona::agent {
namespace {

std::uint32_t get_address(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

struct Attribute {
  rtattr header;
  std::uint32_t value;
};

struct RouteMessage {
  nlmsghdr header;
  rtmsg route;
  // Other sizes can occur in a reply.
  std::array<Attribute, 64> attributes;
};

Attribute make_attribute(std::uint16_t type, Ipv4Address address) {
  return {{sizeof(Attribute), type}, htonl(to_underlying(address))};
}

}  // namespace

int find_interface_with_address(Ipv4Address address) {
  ifaddrs* first_entry = nullptr;
  port::check_system_call(getifaddrs(&first_entry), "list the host's addresses");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first_entry, freeifaddrs);
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    // A loopback interface has every address of its prefix.
    const std::uint32_t mask = (entry->ifa_flags & IFF_LOOPBACK) != 0 ? get_address(entry->ifa_netmask) : ~0U;
    if (((get_address(entry->ifa_addr) ^ to_underlying(address)) & mask) == 0) {
      return static_cast<int>(if_nametoindex(entry->ifa_name));
    }
  }
  throw std::system_error(EADDRNOTAVAIL, std::generic_category(), "no interface has the address " + to_string(address));
}

std::optional<int> find_output_interface(Ipv4Address source, Ipv4Address destination) {
  RouteMessage message{.header = {NLMSG_LENGTH(sizeof(rtmsg) + 2 * sizeof(Attribute)), RTM_GETROUTE, NLM_F_REQUEST},
                       .route = {.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32},
                       .attributes = {make_attribute(RTA_SRC, source), make_attribute(RTA_DST, destination)}};
  // The kernel has queued its reply when send returns.
  const port::Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (send(netlink.get(), &message, message.header.nlmsg_len, 0) < 0) return std::nullopt;
  ssize_t size = recv(netlink.get(), &message, sizeof(message), 0) - ssize_t{offsetof(RouteMessage, attributes)};
  if (message.header.nlmsg_type != RTM_NEWROUTE) return std::nullopt;
  for (rtattr* header = &message.attributes[0].header; RTA_OK(header, size); header = RTA_NEXT(header, size)) {
    if (header->rta_type == RTA_OIF) return reinterpret_cast<const Attribute*>(header)->value;
  }
  return std::nullopt;
}

}  // namespace pomona::agent
