#pragma once

#include <random>
#include <span>

#include "lab/orchestrator/monitor.hpp"

namespace pomona::lab {

// Maps the roles that faults name to nodes.
class TargetResolver {
 public:
  TargetResolver(const ClusterPlan& plan, const Monitor& monitor)
      : plan_(plan), monitor_(monitor), generator_(plan.scenario.seed) {}

  // Resolves simultaneous `faults`. engine:busiest and engine:random avoid `stopped_nodes`, and each engine:random is
  // a different engine.
  std::vector<AppliedFault> resolve_faults(std::span<const Fault> faults,
                                           const std::set<const NodePlan*>& stopped_nodes);

 private:
  std::vector<const NodePlan*> resolve_target(const FaultTarget& target, std::uint32_t group,
                                              const std::set<const NodePlan*>& excluded_nodes);
  const EnginePlan* select_engine(TargetType type, const std::set<const NodePlan*>& excluded_nodes);

  const ClusterPlan& plan_;
  const Monitor& monitor_;
  std::mt19937_64 generator_;
};

}  // namespace pomona::lab
