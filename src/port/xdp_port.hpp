// A port on a real interface, through XDP.
#pragma once

#include "port/port_config.hpp"

namespace pomona::port {

// Needs /dev/net/tun, CAP_NET_ADMIN, CAP_NET_RAW, CAP_BPF and CAP_PERFMON. Throws std::runtime_error. Programs call
// open_port instead.
std::unique_ptr<Port> open_xdp_port(const PortConfig& config);

}  // namespace pomona::port
