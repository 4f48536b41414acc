#pragma once

#include "lab/node/node.hpp"

namespace pomona::lab {

// Serves the lab commands of `node` on `endpoint` until the process is killed.
[[noreturn]] void serve_node(Node& node, Endpoint endpoint, const std::string& secret);

}  // namespace pomona::lab
