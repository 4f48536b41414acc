#pragma once

#include <memory>

#include "lab/node/node.hpp"

namespace pomona::lab {

// Starts the segment of the group `index`.
std::unique_ptr<Node> make_segment_node(const ClusterPlan& plan, std::uint32_t index);

}  // namespace pomona::lab
