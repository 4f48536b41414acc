// A port on a real interface, through XDP.
#pragma once

#include "port/interface.hpp"
#include "port/port_config.hpp"

namespace pomona::port {

// Throws std::runtime_error with the reason if a port cannot use the interface that `config` names.
Interface find_usable_interface(const PortConfig& config);

// Needs /dev/net/tun, CAP_NET_ADMIN, CAP_NET_RAW, CAP_BPF and CAP_PERFMON. Throws std::runtime_error. Programs call
// open_port instead.
std::unique_ptr<Port> open_xdp_port(const PortConfig& config);

}  // namespace pomona::port
