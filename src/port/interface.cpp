#include "port/interface.hpp"

#include <linux/ethtool.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "packet/byte_order.hpp"

namespace pomona::port {

Interface find_interface(const std::string& name) {
  const std::string operation = fmt::format("use interface {:?}", name);
  const int index = if_nametoindex(name.c_str());
  check_system_call(index == 0 ? -1 : 0, operation);

  const Descriptor control(check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), operation));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  check_system_call(ioctl(control.get(), SIOCGIFHWADDR, &request), operation);
  const MacAddress mac_address = packet::load_mac_address(reinterpret_cast<std::uint8_t*>(request.ifr_hwaddr.sa_data));

  // A driver that does not report channels has one queue.
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  request.ifr_data = reinterpret_cast<char*>(&channels);
  if (ioctl(control.get(), SIOCETHTOOL, &request) < 0 && errno != EOPNOTSUPP) check_system_call(-1, operation);

  ethtool_value flags{.cmd = ETHTOOL_GFLAGS};
  request.ifr_data = reinterpret_cast<char*>(&flags);
  check_system_call(ioctl(control.get(), SIOCETHTOOL, &request), operation);
  return {name, index, mac_address, std::max(channels.combined_count + channels.rx_count, 1U),
          (flags.data & ETH_FLAG_RXVLAN) != 0};
}

Descriptor enable_promiscuous_mode(const Interface& interface) {
  const std::string operation =
      fmt::format("make interface {:?} promiscuous (needs CAP_NET_RAW and AF_PACKET)", interface.name);
  // With protocol 0 the socket receives no frames.
  Descriptor holder(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), operation));
  const packet_mreq request{.mr_ifindex = interface.index, .mr_type = PACKET_MR_PROMISC};
  check_system_call(setsockopt(holder.get(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &request, sizeof(request)), operation);
  return holder;
}

}  // namespace pomona::port
