#include "lab/cluster/kernel_network.hpp"

#include <sched.h>

#include <algorithm>
#include <fstream>

#include "lab/cluster/errors.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/cluster/process.hpp"
#include "lab/cluster/state_directory.hpp"

namespace pomona::lab {
namespace {

using pomona::to_string;

bool has_namespace(const std::string& name) { return std::filesystem::exists("/run/netns/" + name); }

void run_commands(const ClusterPlan& plan, const std::vector<CommandLine>& command_lines) {
  for (const CommandLine& command_line : command_lines)
    run_command(command_line, get_log_path(plan.state_directory, "network"));
}

void add_bridge_port(const ClusterPlan& plan, const std::string& interface_name, const MacAddress& mac_address,
                     std::uint32_t queue_count) {
  const std::string port_name = get_bridge_port_name(mac_address);
  const std::string queues = std::to_string(queue_count);
  run_commands(plan, {{"ip",          "link", "add",         interface_name, "address",     to_string(mac_address),
                       "numtxqueues", queues, "numrxqueues", queues,         "up",          "type",
                       "veth",        "peer", "name",        port_name,      "numtxqueues", queues,
                       "numrxqueues", queues},
                      {"ip", "link", "set", port_name, "master", std::string(kBridgeName), "up"}});
}

// Agents use the kernel's stack. They share one namespace, so each must send and answer ARP on its own interface only.
void configure_agent_interface(const ClusterPlan& plan, const EnginePlan& engine) {
  const std::string address = to_string(engine.media_address);
  const std::string table = std::to_string(1000 + engine.index);
  run_commands(plan, {{"sysctl", "net.ipv4.conf.all.arp_ignore=1", "net.ipv4.conf.all.arp_announce=2"},
                      {"ethtool", "--offload", engine.interface_name, "tx", "off"},
                      {"ip", "address", "add", address, "dev", engine.interface_name},
                      {"ip", "route", "add", to_string(kMediaNetwork), "dev", engine.interface_name, "table", table},
                      {"ip", "rule", "add", "from", address, "table", table}});
}

// On veth the sender pays for every copy of a broadcast. A reference engine needs only the ARP requests for its own
// address, so it gets those by unicast, and no broadcasts.
void suppress_engine_broadcasts(const ClusterPlan& plan) {
  std::vector<std::string> bindings;
  for (const EnginePlan& engine : plan.engines) {
    bindings.push_back(fmt::format("{} : {}", to_string(engine.media_address), to_string(engine.mac_address)));
    run_commands(plan,
                 {{"bridge", "link", "set", "dev", get_bridge_port_name(engine.mac_address), "bcast_flood", "off"}});
  }
  run_commands(
      plan,
      {{"nft", fmt::format("add table bridge engines; add chain bridge engines requests {{ type filter hook prerouting "
                           "priority 0; }}; add rule bridge engines requests ether daddr set arp daddr ip map {{ {} }}",
                           fmt::join(bindings, ", "))}});
}

}  // namespace

std::vector<MacAddress> list_bridge_hosts(const ClusterPlan& plan) {
  std::vector<MacAddress> addresses;
  for (const NodePlan* node : plan.list_nodes()) {
    if (!node->interface_name.empty()) addresses.push_back(node->mac_address);
  }
  if (!plan.settings.client_interface_name.empty()) addresses.push_back(make_mac_address(kClientAddress));
  return addresses;
}

std::string get_bridge_port_name(const MacAddress& host_address) {
  return fmt::format("p{:02x}", fmt::join(host_address, ""));
}

void enter_bridge_namespace(const ClusterPlan& plan) {
  check_system_call(::unshare(CLONE_NEWNET), "create the network namespace for --network xdp");
  // Each file exists only if the kernel has the feature. The settings belong to the new namespace.
  std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;
  std::ofstream("/proc/sys/net/bridge/bridge-nf-call-iptables") << 0;
  std::ofstream("/proc/sys/net/bridge/bridge-nf-call-arptables") << 0;
  run_commands(plan, {{"ip", "link", "set", "lo", "up"},
                      {"ip", "link", "add", std::string(kBridgeName), "up", "type", "bridge", "mcast_snooping", "0"}});
  if (plan.uses_feeders) {
    // A feeder takes every frame before the bridge sees it.
    for (const NodePlan* node : plan.list_nodes()) {
      if (node->type == NodeType::relay)
        add_bridge_port(plan, node->interface_name, node->mac_address, ::sysconf(_SC_NPROCESSORS_CONF));
    }
    return;
  }
  for (const NodePlan* node : plan.list_nodes()) {
    if (!node->interface_name.empty())
      add_bridge_port(plan, node->interface_name, node->mac_address, node->thread_count);
  }
  if (!plan.settings.client_interface_name.empty())
    add_bridge_port(plan, plan.settings.client_interface_name, make_mac_address(kClientAddress), 1);
  if (plan.scenario.cluster.engine_type == EngineType::reference) return suppress_engine_broadcasts(plan);
  for (const EnginePlan& engine : plan.engines) configure_agent_interface(plan, engine);
}

void check_namespace_name(const std::string& name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  if (name.size() > 64 || !std::ranges::all_of(name, is_allowed) || std::isalnum(name.front()) == 0) {
    throw_error(
        ExitCode::bad_input,
        "--client-namespace: expected a letter or digit, then up to 63 letters, digits, '-', '_' or '.', got {:?}",
        name);
  }
  if (has_namespace(name)) throw_error(ExitCode::bad_input, "--client-namespace: {:?} already exists", name);
}

void create_client_namespace(const ClusterPlan& plan, const std::string& name) {
  run_commands(plan, {{"ip", "netns", "add", name},
                      {"ip", "link", "set", plan.settings.client_interface_name, "netns", name, "name", "eth0"},
                      // With offload, a veth leaves the UDP checksum unfinished for an XDP receiver.
                      {"ip", "netns", "exec", name, "ethtool", "--offload", "eth0", "tx", "off"},
                      {"ip", "-netns", name, "address", "add",
                       to_string(Ipv4Prefix{kClientAddress, kMediaNetwork.length}), "dev", "eth0"},
                      {"ip", "-netns", name, "link", "set", "eth0", "up"},
                      {"ip", "-netns", name, "link", "set", "lo", "up"}});
}

void delete_namespace(const std::string& name) {
  if (has_namespace(name)) run_command({"ip", "netns", "delete", name}, "/dev/null");
}

}  // namespace pomona::lab
