// How an XDP port uses each kind of interface. See journal/drivers-and-fabrics.md.
#pragma once

#include "port/interface.hpp"
#include "port/port_config.hpp"

namespace pomona::port {

// Returns why native XDP would lose frames on `interface` of a host with `cpu_count` CPUs, and the remedy.
std::optional<std::string> find_native_mode_obstacle(const Interface& interface, std::uint32_t cpu_count);
// Returns whether XdpMode::automatic tries native mode, if nothing obstructs it.
bool prefers_native_mode(const Interface& interface);
// The hook's mode decides whether frames reach the driver as XDP frames or as socket buffers. Neither passes a qdisc.
XdpMode select_hook_mode(const Interface& interface, XdpMode interface_mode, std::uint32_t cpu_count);
// Describes each setting of `interface` that confines the traffic of an address pair to one link or core.
std::vector<std::string> list_hash_problems(const Interface& interface);
// Returns `worker_count`, or fewer if the channels of `interface` cannot keep that many workers busy.
std::size_t limit_worker_count(const Interface& interface, std::size_t worker_count);

}  // namespace pomona::port
