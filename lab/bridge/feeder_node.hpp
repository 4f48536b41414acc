// The segment node of --network xdp at a load that a Linux bridge cannot carry. It switches without a guard, and
// connects each relay's veth to the segment through a VethFeeder.
#pragma once

#include <memory>

#include "lab/node/node.hpp"

namespace pomona::lab {

// Must run in the relays' network namespace.
std::unique_ptr<Node> make_feeder_node(const ClusterPlan& plan, std::uint32_t group);

}  // namespace pomona::lab
