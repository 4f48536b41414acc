#pragma once

#include "lab/scenario/scenario.hpp"

namespace pomona::lab {

// The expected peaks of a scenario over all groups.
struct LoadEstimate {
  double leg_count = 0;
  double leg_setups_per_s = 0;
  // Sent by the SBCs.
  double packets_per_s = 0;
  // The part of those that reaches an engine. The engines send as many.
  double engine_packet_fraction = 1;

  double get_forwarded_packets_per_s() const { return packets_per_s * (1 + engine_packet_fraction); }
};

LoadEstimate estimate_load(const Scenario& scenario);

// Returns the forwarded packets per second that a lab on a Linux bridge can carry. See journal/af-xdp.md.
double estimate_bridge_capacity(std::uint32_t core_count);

}  // namespace pomona::lab
