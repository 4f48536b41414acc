// Compares a relay's configuration with the host on which it is to run.
#pragma once

#include "relay/relay_config.hpp"

namespace pomona::relay {

// Each entry names a key, the cause and the remedy.
struct HostProblems {
  // The relay would not start, or media would not arrive.
  std::vector<std::string> faults;
  // These cost speed, or may end by themselves.
  std::vector<std::string> warnings;
};

// Changes nothing, and needs no privilege.
HostProblems find_host_problems(const RelayConfig& config);

// Lowers the default number of workers to what the channels of the media interface can supply.
void fit_workers_to_interface(RelayConfig& config);

}  // namespace pomona::relay
