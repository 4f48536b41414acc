#include "port/interface_policy.hpp"

#include <linux/if_bonding.h>

#include <algorithm>

namespace pomona::port {
namespace {

// A larger frame does not fit in one page with XDP's headroom.
constexpr int kMaxSingleBufferMtu = 3498;

// Returns the first of `interface` and its members that has one of `drivers` and satisfies `is_affected`, or nullptr.
const Interface* find_device(const Interface& interface, std::initializer_list<std::string_view> drivers,
                             auto is_affected) {
  const auto matches = [&](const Interface& device) {
    return std::ranges::count(drivers, device.driver) > 0 && is_affected(device);
  };
  if (matches(interface)) return &interface;
  const auto member = std::ranges::find_if(interface.bond_members, matches);
  return member == interface.bond_members.end() ? nullptr : &*member;
}

bool has_driver(const Interface& interface, std::initializer_list<std::string_view> drivers) {
  return find_device(interface, drivers, [](const Interface&) { return true; }) != nullptr;
}

// These drivers take the CPU number as the queue index of a redirected XDP frame, and drop it if there is none.
const Interface* find_device_with_too_few_queues(const Interface& interface, std::uint32_t cpu_count) {
  return find_device(interface, {"mlx5_core", "i40e"},
                     [&](const Interface& device) { return device.channel_count < cpu_count; });
}

bool is_balancing_bond(const Interface& interface) {
  return interface.bond_mode && interface.bond_mode != BOND_MODE_ACTIVEBACKUP;
}

}  // namespace

std::optional<std::string> find_native_mode_obstacle(const Interface& interface, std::uint32_t cpu_count) {
  // A bond turns XDP_TX into a redirect whenever its hash selects another member.
  if (const Interface* device = find_device_with_too_few_queues(interface, cpu_count);
      device != nullptr && is_balancing_bond(interface)) {
    return fmt::format(
        "balances over {0:?}, which has {1} channels for {2} CPUs and drops what the others send; run: ethtool "
        "--set-channels {0} combined {2}",
        device->name, device->channel_count, cpu_count);
  }
  return std::nullopt;
}

bool prefers_native_mode(const Interface& interface) {
  // In native mode, veth drops all that XDP transmits unless its peer has GRO or an XDP program. With jumbo frames,
  // mlx5 gives the program no headers to rewrite, so every frame would need a worker.
  const auto has_jumbo_frames = [](const Interface& device) { return device.mtu > kMaxSingleBufferMtu; };
  return !has_driver(interface, {"veth"}) && find_device(interface, {"mlx5_core"}, has_jumbo_frames) == nullptr;
}

XdpMode select_hook_mode(const Interface& interface, XdpMode interface_mode, std::uint32_t cpu_count) {
  // These drivers run XDP programs, but take no XDP frames from another device.
  const bool takes_xdp_frames = !has_driver(interface, {"ixgbevf", "nfp", "nfp_netvf", "nicvf"});
  return takes_xdp_frames && find_device_with_too_few_queues(interface, cpu_count) == nullptr ? interface_mode
                                                                                              : XdpMode::generic;
}

std::vector<std::string> list_hash_problems(const Interface& interface) {
  std::vector<std::string> problems;
  if (is_balancing_bond(interface) && !interface.bond_hashes_ports) {
    problems.push_back(
        fmt::format("bond {:?} sends all frames for one host or gateway through one member; set its xmit_hash_policy "
                    "to layer3+4",
                    interface.name));
  }
  if (interface.channel_count > 1 && !interface.hashes_udp_ports) {
    problems.push_back(
        fmt::format("{0:?} receives all UDP of an address pair on one core; run: ethtool --config-nfc {0} rx-flow-hash "
                    "udp4 sdfn",
                    interface.name));
  }
  for (const Interface& member : interface.bond_members) {
    std::ranges::move(list_hash_problems(member), std::back_inserter(problems));
  }
  return problems;
}

std::size_t limit_worker_count(const Interface& interface, std::size_t worker_count) {
  // One channel carries up to 30,000 legs, and one worker suits 12,000.
  constexpr std::size_t kWorkersPerChannel = 3;
  std::size_t limit = kWorkersPerChannel * interface.channel_count;
  for (const Interface& member : interface.bond_members) limit += limit_worker_count(member, worker_count);
  return limit == 0 ? worker_count : std::min(limit, worker_count);
}

}  // namespace pomona::port
