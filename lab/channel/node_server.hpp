#pragma once

#include <functional>
#include <memory>

#include "lab/node/node.hpp"

namespace pomona::lab {

using NodeFactory = std::function<std::unique_ptr<Node>()>;

// Creates the node and serves lab commands for it until the process is killed. On any machine but the first, creation
// waits for the clock offset, so that no record has a local time.
[[noreturn]] void serve_node(const NodePlan& node_plan, const std::string& secret, const NodeFactory& make_node);

}  // namespace pomona::lab
