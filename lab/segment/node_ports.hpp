#pragma once

#include <memory>
#include <vector>

#include "lab/node/plan.hpp"
#include "port/port.hpp"

namespace pomona::lab {

// Opens the media ports of an engine or border, each with node.thread_count queues: one per entry of node.groups, or,
// on the bridge, a single one for all groups. Throws std::runtime_error.
std::vector<std::unique_ptr<port::Port>> open_node_ports(const ClusterPlan& plan, const NodePlan& node);

}  // namespace pomona::lab
