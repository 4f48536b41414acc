#include "port/interface.hpp"

#include <fcntl.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
// These must follow the C library's definitions of the same types.
#include <linux/ethtool.h>
#include <linux/if_bonding.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>

#include <algorithm>
#include <fstream>
#include <memory>

#include "packet/byte_order.hpp"

namespace pomona::port {
namespace {

// The ioctl calls for one interface.
class InterfaceControl {
 public:
  explicit InterfaceControl(std::string name) : name_(std::move(name)) {}

  ifreq send_request(unsigned long command, ifreq request = {}) const {
    check_system_call(call_ioctl(command, request), operation_);
    return request;
  }

  // Returns `data` as the driver has filled it in, or unchanged if the driver does not support `command`.
  template <typename Data>
  Data query_driver(unsigned long command, Data data) const {
    ifreq request{};
    request.ifr_data = reinterpret_cast<char*>(&data);
    if (call_ioctl(command, request) < 0 && errno != EOPNOTSUPP) check_system_call(-1, operation_);
    return data;
  }

 private:
  int call_ioctl(unsigned long command, ifreq& request) const {
    // A longer name stays empty, which names no interface.
    if (name_.size() < IFNAMSIZ) name_.copy(request.ifr_name, name_.size());
    return ioctl(socket_.get(), command, &request);
  }

  std::string name_;
  std::string operation_ = fmt::format("use interface {:?}", name_);
  Descriptor socket_{check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), operation_)};
};

bool read_bond_hashes_ports(const std::string& name) {
  std::ifstream status("/proc/thread-self/net/bonding/" + name);
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Transmit Hash Policy:")) return line.find("3+4") != std::string::npos;
  }
  return false;
}

Descriptor add_membership(const Interface& interface, std::uint16_t type, const MacAddress& address) {
  const std::string operation =
      fmt::format("change the MAC filter of interface {:?} (needs CAP_NET_RAW and AF_PACKET)", interface.name);
  // With protocol 0 the socket receives no frames.
  Descriptor holder(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), operation));
  packet_mreq request{.mr_ifindex = interface.index, .mr_type = type, .mr_alen = sizeof(address)};
  std::ranges::copy(address, request.mr_address);
  check_system_call(setsockopt(holder.get(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &request, sizeof(request)), operation);
  return holder;
}

}  // namespace

Interface find_interface(const std::string& name) {
  const InterfaceControl control(name);
  constexpr std::uint64_t kPortHashFields = RXH_L4_B_0_1 | RXH_L4_B_2_3;
  const ethtool_rxnfc hash_query{.cmd = ETHTOOL_GRXFH, .flow_type = UDP_V4_FLOW, .data = kPortHashFields};
  const sockaddr address = control.send_request(SIOCGIFHWADDR).ifr_hwaddr;
  Interface interface {
    .name = name, .index = control.send_request(SIOCGIFINDEX).ifr_ifindex,
    .mac_address = packet::load_mac_address(reinterpret_cast<const std::uint8_t*>(address.sa_data)),
    .mtu = control.send_request(SIOCGIFMTU).ifr_mtu,
    .driver = control.query_driver(SIOCETHTOOL, ethtool_drvinfo{.cmd = ETHTOOL_GDRVINFO}).driver,
    .is_ethernet = address.sa_family == ARPHRD_ETHER,
    .strips_vlan_tags =
        (control.query_driver(SIOCETHTOOL, ethtool_value{.cmd = ETHTOOL_GFLAGS}).data & ETH_FLAG_RXVLAN) != 0,
    .channel_count = control.query_driver(SIOCETHTOOL, ethtool_channels{.cmd = ETHTOOL_GCHANNELS}).combined_count,
    .hashes_udp_ports = (control.query_driver(SIOCETHTOOL, hash_query).data & kPortHashFields) != 0,
  };
  if (interface.driver != "bonding") return interface;
  interface.bond_hashes_ports = read_bond_hashes_ports(name);
  const ifbond bond = control.query_driver(SIOCBONDINFOQUERY, ifbond{});
  interface.bond_mode = bond.bond_mode;
  for (int index = 0; index < bond.num_slaves; ++index) {
    const ifslave member = control.query_driver(SIOCBONDSLAVEINFOQUERY, ifslave{.slave_id = index});
    interface.bond_members.push_back(find_interface(member.slave_name));
  }
  return interface;
}

bool is_running(const Interface& interface) {
  return (InterfaceControl(interface.name).send_request(SIOCGIFFLAGS).ifr_flags & IFF_RUNNING) != 0;
}

std::optional<Interface> find_bond_of(const Interface& member) {
  // The members of a VRF have this flag too.
  if ((InterfaceControl(member.name).send_request(SIOCGIFFLAGS).ifr_flags & IFF_SLAVE) == 0) return std::nullopt;
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> names(if_nameindex(), if_freenameindex);
  check_system_call(names ? 0 : -1, "list the interfaces");
  for (const struct if_nameindex* entry = names.get(); entry->if_name != nullptr; ++entry) {
    Interface candidate = find_interface(entry->if_name);
    if (std::ranges::count(candidate.bond_members, member.index, &Interface::index) > 0) return candidate;
  }
  return std::nullopt;
}

Descriptor add_mac_address(const Interface& interface, const MacAddress& address) {
  return add_membership(interface, PACKET_MR_UNICAST, address);
}

Descriptor enable_promiscuous_mode(const Interface& interface) {
  return add_membership(interface, PACKET_MR_PROMISC, {});
}

TapDevice create_tap_device(std::size_t queue_count) {
  constexpr std::string_view kOperation = "create a TAP device (needs /dev/net/tun and CAP_NET_ADMIN)";
  // The first call replaces the pattern with the new device's name.
  ifreq request{.ifr_ifrn = {"pomona%d"}, .ifr_ifru = {.ifru_flags = IFF_TAP | IFF_NO_PI | IFF_MULTI_QUEUE}};
  TapDevice device;
  while (device.queues.size() < queue_count) {
    device.queues.emplace_back(check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), kOperation));
    check_system_call(ioctl(device.queues.back().get(), TUNSETIFF, &request), kOperation);
  }
  const InterfaceControl control(request.ifr_name);
  control.send_request(SIOCSIFFLAGS, {.ifr_ifru = {.ifru_flags = IFF_UP | IFF_NOARP}});
  device.index = control.send_request(SIOCGIFINDEX).ifr_ifindex;
  return device;
}

}  // namespace pomona::port
