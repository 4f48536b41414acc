#pragma once

#include <memory>

#include "lab/node/node.hpp"

namespace pomona::lab {

// Starts the reference engine as plan.engines[index]. `plan` must outlive the node.
std::unique_ptr<Node> make_engine_node(const ClusterPlan& plan, std::uint32_t index);

}  // namespace pomona::lab
