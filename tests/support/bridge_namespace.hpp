#pragma once

#include <fcntl.h>
#include <sched.h>

#include <fstream>

#include "port/descriptor.hpp"
#include "port/port_config.hpp"

namespace pomona::test {

// While it exists, the calling thread, and the threads and processes that it starts, are in a new network namespace
// with one bridge.
class BridgeNamespace {
 public:
  BridgeNamespace() : is_available_(geteuid() == 0 && unshare(CLONE_NEWNET) == 0) {
    if (!is_available_) return;
    std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;
    std::ofstream("/proc/sys/net/bridge/bridge-nf-call-iptables") << 0;
    run_command("ip link add bridge0 up type bridge mcast_snooping 0");
  }
  ~BridgeNamespace() {
    if (is_available_) setns(original_namespace_.get(), CLONE_NEWNET);
  }

  // False without root.
  bool is_available() const { return is_available_; }

  void run_command(const std::string& command) const {
    check_invariant(is_available_ && std::system(command.c_str()) == 0, command.c_str());
  }

  // Adds the interface `name`, whose peer NAME-port is a port of the bridge.
  void add_interface(const std::string& name, std::size_t queue_count = 1) const {
    run_command(fmt::format(
        "ip link add {0} {1} type veth peer name {0}-port {1} && ip link set {0}-port master bridge0 up && "
        "ip link set {0} up && until bridge link show dev {0}-port | grep -q forwarding; do sleep 0.01; done",
        name, fmt::format("numrxqueues {0} numtxqueues {0}", queue_count)));
    // With this offload, veth passes a VLAN tag beside the frame, where XDP does not see it.
    run_command(fmt::format("ethtool --offload {}-port txvlan off", name));
  }

  std::unique_ptr<port::Port> open_port(const std::string& name, Ipv4Address address, std::size_t queue_count = 1,
                                        port::XdpMode mode = port::XdpMode::automatic) const {
    check_invariant(is_available_, "the namespace exists");
    // In native mode, a veth transmits only to a peer that polls.
    if (mode == port::XdpMode::native) run_command(fmt::format("ethtool --offload {}-port gro on", name));
    auto port = port::open_port({.type = port::PortType::xdp,
                                 .queue_count = queue_count,
                                 .local_addresses = {{address}},
                                 .interface_name = name,
                                 .xdp_mode = mode});
    return get_value_or_throw(std::move(port));
  }

 private:
  port::Descriptor original_namespace_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  bool is_available_;
};

}  // namespace pomona::test
