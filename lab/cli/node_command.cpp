#include "lab/border/border_node.hpp"
#include "lab/bridge/bridge_node.hpp"
#include "lab/bridge/feeder_node.hpp"
#include "lab/channel/node_server.hpp"
#include "lab/cli/commands.hpp"
#include "lab/engine/engine_node.hpp"
#include "lab/segment/segment_node.hpp"
#include "net/logging.hpp"

namespace pomona::lab {
namespace {

std::unique_ptr<Node> make_node(const ClusterPlan& plan, const NodePlan& node) {
  if (node.type == NodeType::engine) return make_engine_node(plan, node.index);
  if (node.type == NodeType::border) return make_border_node(plan, node.index);
  if (plan.uses_feeders) return make_feeder_node(plan, node.index);
  if (plan.uses_bridge()) return make_bridge_node(plan, node.index);
  return make_segment_node(plan, node.index);
}

}  // namespace

void run_node(NodeType type, const std::filesystem::path& state_directory, std::uint32_t index) {
  const net::LoggingScope logging;
  const ClusterPlan plan = load_plan(state_directory);
  for (const NodePlan* node : plan.list_nodes()) {
    if (node->type == type && node->index == index)
      serve_node(*node, plan.settings.cluster_secret, [&] { return make_node(plan, *node); });
  }
  throw_error(ExitCode::bad_input, "--index: the plan has no such node with index {}", index);
}

}  // namespace pomona::lab
