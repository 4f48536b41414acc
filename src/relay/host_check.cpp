#include "relay/host_check.hpp"

#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <fstream>

#include "port/host_addresses.hpp"
#include "port/interface_policy.hpp"
#include "port/xdp_port.hpp"

namespace pomona::relay {
namespace {

constexpr int kMinMtu = 1500;
constexpr std::pair kMinKernelVersion{6, 1};

void check_listeners(const RelayConfig& config, HostProblems& problems) {
  for (const auto& [key, endpoint] : {std::pair{"listen.heartbeat", config.heartbeat_listen},
                                      {"listen.replication", config.replication_listen},
                                      {"listen.engines", config.engine_listen},
                                      {"api.listen", config.api.listen}}) {
    const Result<> result = port::check_bind_address(key, endpoint.address);
    if (!result) problems.faults.push_back(result.error());
  }
}

void check_kernel(HostProblems& problems) {
  utsname system{};
  std::pair version{0, 0};
  uname(&system);
  if (std::sscanf(system.release, "%d.%d", &version.first, &version.second) == 2 && version < kMinKernelVersion) {
    problems.faults.push_back(fmt::format("port.type: xdp needs Linux {}.{}, but this is {}", kMinKernelVersion.first,
                                          kMinKernelVersion.second, system.release));
  }
  if (std::error_code error; !std::filesystem::exists("/dev/net/tun", error)) {
    problems.faults.emplace_back("port.type: xdp needs /dev/net/tun; run: modprobe tun");
  }
}

// Returns whether the kernel answers ARP requests on `interface_name` for the addresses of its other interfaces.
bool answers_foreign_arp(const std::string& interface_name) {
  for (const char* setting : {"arp_ignore", "arp_filter", "rp_filter"}) {
    for (const std::string& scope : {std::string("all"), interface_name}) {
      int value = 0;
      std::ifstream(fmt::format("/proc/sys/net/ipv4/conf/{}/{}", scope, setting)) >> value;
      if (value != 0) return false;
    }
  }
  return true;
}

void check_host_addresses(const RelayConfig& config, HostProblems& problems) {
  const dataplane::DataplaneConfig& media = config.dataplane;
  const std::string& media_interface = config.port.interface_name;
  for (const auto& [interface_name, addresses] : port::list_host_addresses()) {
    const std::string address = to_string(addresses.address);
    const bool is_virtual = media.endpoint_space.contains(addresses.address);
    if (is_virtual || addresses.address == media.media_address) {
      problems.faults.push_back(
          fmt::format("{}: {:?} has the address {}, so the kernel also answers for it; remove it there",
                      is_virtual ? "virtual_endpoints" : "media.address", interface_name, address));
    } else if (!media.on_link_prefix.contains(addresses.address)) {
      continue;
    } else if (interface_name == media_interface) {
      problems.warnings.push_back(
          fmt::format("port.interface: an engine or proxy that uses the address {} of {:?} cannot reach this relay; "
                      "give it another interface",
                      address, media_interface));
    } else if (answers_foreign_arp(media_interface)) {
      problems.faults.push_back(
          fmt::format("port.interface: {0:?} answers ARP for {1}, which belongs to {2:?}; run: sysctl "
                      "net/ipv4/conf/{0}/arp_ignore=1",
                      media_interface, address, interface_name));
    }
  }
}

// A range that is wholly outside the prefix is routed to it.
void check_virtual_addresses(const dataplane::DataplaneConfig& media, HostProblems& problems) {
  const Ipv4Address first_address = media.endpoint_space.first_address;
  const Ipv4Address last_address = first_address + (media.endpoint_space.address_count - 1);
  if (media.on_link_prefix.contains(first_address) == media.on_link_prefix.contains(last_address)) return;
  problems.warnings.push_back(fmt::format("virtual_endpoints: only some of the addresses {} to {} are in {}",
                                          to_string(first_address), to_string(last_address),
                                          to_string(media.on_link_prefix)));
}

void check_interface(const port::PortConfig& config, HostProblems& problems) {
  const port::Interface interface = port::find_usable_interface(config);
  const auto add_problem = [](std::vector<std::string>& list, std::string_view text) {
    list.push_back(fmt::format("port.interface: {}", text));
  };
  if (!port::is_running(interface)) {
    add_problem(problems.warnings, fmt::format("{:?} is down or has no carrier", interface.name));
  }
  if (interface.mtu < kMinMtu) {
    add_problem(problems.faults,
                fmt::format("{:?} has an MTU of {}, expected at least {}", interface.name, interface.mtu, kMinMtu));
  }
  const std::optional<std::string> obstacle = port::find_native_mode_obstacle(interface, get_nprocs_conf());
  if (obstacle && config.xdp_mode != port::XdpMode::generic) {
    add_problem(config.xdp_mode == port::XdpMode::native ? problems.faults : problems.warnings,
                fmt::format("in native mode, {:?} {}", interface.name, *obstacle));
  }
  for (const std::string& problem : port::list_hash_problems(interface)) add_problem(problems.warnings, problem);
}

}  // namespace

HostProblems find_host_problems(const RelayConfig& config) {
  HostProblems problems;
  check_listeners(config, problems);
  check_virtual_addresses(config.dataplane, problems);
  for (const int cpu : config.worker_cpus) {
    if (cpu < get_nprocs_conf()) continue;
    problems.faults.push_back(fmt::format("media.worker_cpus: this host has no CPU {}", cpu));
  }
  if (config.port.type != port::PortType::xdp) return problems;
  check_kernel(problems);
  try {
    check_interface(config.port, problems);
    check_host_addresses(config, problems);
  } catch (const std::runtime_error& error) {
    problems.faults.push_back(fmt::format("port.interface: {}", error.what()));
  }
  return problems;
}

void fit_workers_to_interface(RelayConfig& config) {
  if (!config.has_default_worker_count || config.port.type != port::PortType::xdp) return;
  try {
    const port::Interface interface = port::find_interface(config.port.interface_name);
    config.port.queue_count = port::limit_worker_count(interface, config.port.queue_count);
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("port: {}", error.what()));
  }
}

}  // namespace pomona::relay
