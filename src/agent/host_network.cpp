#include "agent/host_network.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>

#include "port/descriptor.hpp"
#include "port/host_addresses.hpp"

namespace pomona::agent {
namespace {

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
  if (const std::optional<std::string> name = port::find_address_interface(address)) {
    return static_cast<int>(if_nametoindex(name->c_str()));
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
