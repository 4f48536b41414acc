// With --network xdp a Linux bridge switches the frames, and a group's segment node only applies its link rules.
#pragma once

#include <memory>

#include "lab/node/node.hpp"

namespace pomona::lab {

// Must run in the bridge's network namespace.
std::unique_ptr<Node> make_bridge_node(const ClusterPlan& plan, std::uint32_t group);

}  // namespace pomona::lab
