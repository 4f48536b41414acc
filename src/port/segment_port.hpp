// A port on the lab's segment: many frames per datagram, over one UDP socket or one SharedLink per queue.
#pragma once

#include "port/port_config.hpp"

namespace pomona::port {

// Throws std::system_error. Programs call open_port instead.
std::unique_ptr<Port> open_segment_port(const PortConfig& config);

}  // namespace pomona::port
