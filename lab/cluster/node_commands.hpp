// How each type of node is configured and started.
#pragma once

#include "lab/cluster/process.hpp"
#include "lab/node/plan.hpp"

namespace pomona::lab {

// Returns whether `node` is a lab::Node, with a control endpoint.
bool serves_lab_commands(const ClusterPlan& plan, const NodePlan& node);

std::string format_relay_config(const ClusterPlan& plan, const RelayPlan& relay);

// Writes the configuration file of `node`, if it has one, and returns the command line of each of its processes.
std::vector<CommandLine> prepare_node(const ClusterPlan& plan, const NodePlan& node);

}  // namespace pomona::lab
