#include "lab/orchestrator/target_resolver.hpp"

#include <algorithm>

namespace pomona::lab {

std::vector<AppliedFault> TargetResolver::resolve_faults(std::span<const Fault> faults,
                                                         const std::set<const NodePlan*>& stopped_nodes) {
  std::set<const NodePlan*> used_nodes = stopped_nodes;
  const auto resolve_nodes = [&](const FaultTarget& target, std::uint32_t group) {
    std::vector<const NodePlan*> nodes =
        resolve_target(target, group, target.type == TargetType::random_engine ? used_nodes : stopped_nodes);
    used_nodes.insert(nodes.begin(), nodes.end());
    return nodes;
  };
  std::vector<AppliedFault> resolved;
  for (const Fault& fault : faults) {
    resolved.push_back({.fault = fault, .targets = resolve_nodes(fault.target, fault.group)});
    if (fault.action == FaultAction::cut_link) resolved.back().peers = resolve_nodes(fault.peer, fault.group);
  }
  return resolved;
}

std::vector<const NodePlan*> TargetResolver::resolve_target(const FaultTarget& target, std::uint32_t group,
                                                            const std::set<const NodePlan*>& excluded_nodes) {
  const std::vector<RelayPlan>& relays = plan_.groups[group].relays;
  std::vector<const NodePlan*> nodes;
  switch (target.type) {
    case TargetType::active:
      return {&relays[monitor_.get_view(group).active]};
    case TargetType::standby:
      return {&relays[monitor_.get_view(group).standby]};
    case TargetType::spare:
      return {&relays[monitor_.get_view(group).spare]};
    case TargetType::relay:
      return {&relays[target.index]};
    case TargetType::witness:
      return {&plan_.groups[group].witnesses[target.index]};
    case TargetType::engine:
      return {&plan_.engines[target.index]};
    case TargetType::busiest_engine:
    case TargetType::random_engine:
      return {select_engine(target.type, excluded_nodes)};
    case TargetType::segment:
      return {&plan_.groups[group].segment};
    case TargetType::control_network:
      std::ranges::copy_if(plan_.list_nodes(), std::back_inserter(nodes),
                           [](const NodePlan* node) { return node->type == NodeType::relay; });
      break;
    case TargetType::border_controller:
      for (const BorderPlan& border : plan_.borders) {
        if (border.controller_index == target.index) nodes.push_back(&border);
      }
      break;
  }
  return nodes;
}

const EnginePlan* TargetResolver::select_engine(TargetType type, const std::set<const NodePlan*>& excluded_nodes) {
  std::vector<std::pair<bool, std::uint64_t>> scores;
  scores.reserve(plan_.engines.size());
  for (const EnginePlan& engine : plan_.engines) {
    scores.emplace_back(!excluded_nodes.contains(&engine),
                        type == TargetType::random_engine ? generator_() : monitor_.get_engine_load(engine));
  }
  return &plan_.engines[std::ranges::max_element(scores) - scores.begin()];
}

}  // namespace pomona::lab
