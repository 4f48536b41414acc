#include "lab/node/plan.hpp"

#include <unistd.h>

namespace pomona::lab {

std::filesystem::path ClusterPlan::get_record_path(const NodePlan& node) const {
  if (settings.is_interactive || settings.scratch_directory.empty()) return {};
  return get_record_directory() / fmt::format("{}.{}", node.name, ::getpid());
}

std::vector<const NodePlan*> ClusterPlan::list_nodes() const {
  std::vector<const NodePlan*> nodes;
  const auto append_nodes = [&](const auto& plans) {
    for (const NodePlan& node : plans) nodes.push_back(&node);
  };
  for (const GroupPlan& group : groups) nodes.push_back(&group.segment);
  for (const GroupPlan& group : groups) append_nodes(group.witnesses);
  for (const GroupPlan& group : groups) append_nodes(group.relays);
  append_nodes(engines);
  append_nodes(borders);
  return nodes;
}

}  // namespace pomona::lab
