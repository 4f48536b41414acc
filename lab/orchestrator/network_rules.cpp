#include "lab/orchestrator/network_rules.hpp"

#include <algorithm>

namespace pomona::lab {
namespace {

constexpr Impairment kCut{.loss = 1};

Impairment get_impairment(const Fault& fault) { return fault.action == FaultAction::impair ? fault.impairment : kCut; }

// Returns nothing, which matches every port, for any node and for the segment itself.
std::optional<MacAddress> get_port_address(const NodePlan* node) {
  if (node == nullptr || node->type == NodeType::segment) return std::nullopt;
  return node->mac_address;
}

bool is_in_group(const NodePlan* node, std::uint32_t group) {
  return node == nullptr || std::ranges::find(node->groups, group) != node->groups.end();
}

class RuleBuilder {
 public:
  explicit RuleBuilder(const ClusterPlan& plan)
      : plan_(plan),
        reorder_delay_ms_(2.0 * std::ranges::max(plan.scenario.traffic.mix, {}, &TrafficMix::weight).ptime_ms) {
    rules_.link_rules.resize(plan.groups.size());
  }

  void add_fault(const AppliedFault& applied) {
    const Fault& fault = applied.fault;
    if (fault.target.type == TargetType::control_network) {
      for (const NodePlan* node : plan_.list_nodes()) add_control_rule(node, nullptr, get_impairment(fault));
    } else if (fault.action == FaultAction::drop_announcements) {
      for (const NodePlan* target : applied.targets) drop_announcements(*target);
    } else {
      for (const NodePlan* target : applied.targets) add_link_fault(applied, target);
    }
  }

  NetworkRules take_rules() { return std::move(rules_); }

 private:
  void add_link_fault(const AppliedFault& applied, const NodePlan* target) {
    const Fault& fault = applied.fault;
    const auto add_rules = [&](const NodePlan* source, const NodePlan* destination) {
      if (fault.network != FaultNetwork::media) add_control_rule(source, destination, get_impairment(fault));
      if (fault.network != FaultNetwork::control) add_media_rule(source, destination, get_impairment(fault));
    };
    const bool is_cut_link = fault.action == FaultAction::cut_link;
    // One rule already covers both directions of every link of a segment.
    const bool is_one_way = is_cut_link ? fault.direction == LinkDirection::to_peer : target->type == NodeType::segment;
    for (const NodePlan* peer : is_cut_link ? applied.peers : std::vector<const NodePlan*>{nullptr}) {
      add_rules(target, peer);
      if (!is_one_way) add_rules(peer, target);
    }
  }

  // In these two, nullptr stands for any node.
  void add_control_rule(const NodePlan* source, const NodePlan* destination, const Impairment& impairment) {
    rules_.proxy_rules.push_back({source != nullptr ? source->name : "",
                                  destination != nullptr ? destination->name : "", impairment, reorder_delay_ms_});
  }

  void add_media_rule(const NodePlan* source, const NodePlan* destination, const Impairment& impairment) {
    for (std::uint32_t group = 0; group < plan_.groups.size(); ++group) {
      if (!is_in_group(source, group) || !is_in_group(destination, group)) continue;
      rules_.link_rules[group].push_back(
          {get_port_address(source), get_port_address(destination), false, impairment, reorder_delay_ms_});
    }
  }

  void drop_announcements(const NodePlan& target) {
    for (const std::uint32_t group : target.groups) {
      for (const RelayPlan& relay : plan_.groups[group].relays) {
        rules_.link_rules[group].push_back({relay.mac_address, get_port_address(&target), true, kCut});
      }
    }
  }

  const ClusterPlan& plan_;
  double reorder_delay_ms_;
  NetworkRules rules_;
};

}  // namespace

bool is_network_fault(FaultAction action) {
  using enum FaultAction;
  return action == isolate || action == cut_link || action == drop_announcements || action == impair;
}

NetworkRules make_network_rules(const ClusterPlan& plan, const std::vector<AppliedFault>& faults) {
  RuleBuilder builder(plan);
  for (const AppliedFault& applied : faults) {
    if (applied.end_time != TimePoint::max() || applied.fault.external || !is_network_fault(applied.fault.action))
      continue;
    builder.add_fault(applied);
  }
  return builder.take_rules();
}

}  // namespace pomona::lab
