#include "lab/cluster/control_links.hpp"

#include <algorithm>

namespace pomona::lab {
namespace {

NodeType get_node_type(const FaultTarget& target) {
  if (target.is_relay()) return NodeType::relay;
  if (target.is_engine()) return NodeType::engine;
  if (target.type == TargetType::witness) return NodeType::witness;
  return target.type == TargetType::segment ? NodeType::segment : NodeType::border;
}

bool needs_proxy(const ClusterPlan& plan, NodeType source, NodeType destination) {
  if (plan.settings.is_interactive && !plan.settings.has_direct_links) return true;
  return std::ranges::any_of(plan.scenario.faults, [&](const Fault& fault) {
    if (fault.external || !fault.is_link_fault() || fault.network == FaultNetwork::media) return false;
    if (fault.target.type == TargetType::control_network) return true;
    const NodeType target = get_node_type(fault.target);
    if (target != source && target != destination) return false;
    return fault.action != FaultAction::cut_link ||
           get_node_type(fault.peer) == (target == source ? destination : source);
  });
}

}  // namespace

std::vector<ControlLink> list_proxied_links(const ClusterPlan& plan) {
  std::vector<ControlLink> links;
  const auto add_link = [&](const NodePlan& source, const NodePlan& destination, Endpoint endpoint,
                            bool is_udp = false) {
    if (&source == &destination || !needs_proxy(plan, source.type, destination.type)) return;
    links.push_back(
        {source.host_index,
         {.source = source.name, .destination = destination.name, .destination_endpoint = endpoint, .is_udp = is_udp}});
  };
  for (const NodePlan* node : plan.list_nodes()) {
    for (const std::uint32_t group : node->groups) {
      for (const RelayPlan& relay : plan.groups[group].relays) {
        if (node->type == NodeType::engine) add_link(*node, relay, relay.engine_endpoint);
        if (node->type != NodeType::relay) continue;
        add_link(*node, relay, relay.heartbeat_endpoint, true);
        add_link(*node, relay, relay.replication_endpoint);
      }
    }
    if (node->type != NodeType::relay) continue;
    for (const WitnessPlan& witness : plan.groups[node->groups.front()].witnesses) {
      // Heartbeats and the log have one port number, and so one route.
      for (const bool is_udp : {true, false}) add_link(*node, witness, witness.endpoint, is_udp);
    }
  }
  for (const BorderPlan& border : plan.borders) {
    for (const GroupPlan& group : plan.list_serving_groups(border)) {
      for (const RelayPlan& relay : group.relays) add_link(border, relay, relay.api_endpoint);
    }
  }
  return links;
}

}  // namespace pomona::lab
