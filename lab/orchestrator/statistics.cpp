#include "lab/orchestrator/statistics.hpp"

#include <algorithm>

namespace pomona::lab {
namespace {

// Covers detection and the polling interval.
constexpr Duration kObservationDelay = 1s;

bool is_explained_by(const ObservedFailover& failover, const AppliedFault& applied) {
  const FaultAction action = applied.fault.action;
  if (action == FaultAction::impair && applied.fault.max_evacuation_ms == 0) return false;
  if (action == FaultAction::drop_announcements || action == FaultAction::starve) return false;
  if (applied.fault.target.type == TargetType::control_network) return false;
  if (failover.time < applied.start_time || failover.time - kObservationDelay > applied.end_time) return false;
  // The target of a switchover may be the successor.
  if (action == FaultAction::switchover && failover.node_name.starts_with("relay-"))
    return failover.group == applied.fault.group;
  const auto is_involved = [&](const NodePlan* node) {
    return node->name == failover.node_name || (node->type == NodeType::segment && node->index == failover.group);
  };
  return std::ranges::any_of(applied.targets, is_involved) ||
         (applied.fault.peer.type != TargetType::segment && std::ranges::any_of(applied.peers, is_involved));
}

}  // namespace

std::uint64_t count_unplanned(const std::vector<ObservedFailover>& failovers, const std::vector<AppliedFault>& faults) {
  return std::ranges::count_if(failovers, [&](const ObservedFailover& failover) {
    return std::ranges::none_of(faults,
                                [&](const AppliedFault& applied) { return is_explained_by(failover, applied); });
  });
}

}  // namespace pomona::lab
