#pragma once

#include <memory>

#include "lab/node/node.hpp"

namespace pomona::lab {

// Starts the border controller process plan.borders[index].
std::unique_ptr<Node> make_border_node(const ClusterPlan& plan, std::uint32_t index);

}  // namespace pomona::lab
