#pragma once

#include <thread>

#include "port/descriptor.hpp"
#include "port/port_config.hpp"

namespace pomona::lab {

// Attaches a Linux host to a segment by copying frames between a new TAP interface and a segment port. The interface
// may be moved to another network namespace, and disappears with this object.
class TapPort {
 public:
  // Needs CAP_NET_ADMIN. Throws std::system_error.
  TapPort(const std::string& interface_name, Endpoint segment);

 private:
  void copy_frames(const std::stop_token& stop);

  port::Descriptor device_;
  std::unique_ptr<port::Port> port_;
  std::jthread thread_;
};

}  // namespace pomona::lab
