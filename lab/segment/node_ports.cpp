#include "lab/segment/node_ports.hpp"

#include "port/port_config.hpp"

namespace pomona::lab {

std::vector<std::unique_ptr<port::Port>> open_node_ports(const ClusterPlan& plan, const NodePlan& node) {
  const bool is_xdp = plan.uses_bridge();
  const std::uint32_t address_count = node.type == NodeType::border ? plan.borders.at(node.index).address_count : 1;
  std::vector<std::unique_ptr<port::Port>> ports;
  for (const std::uint32_t group : node.groups) {
    auto port = port::open_port({.type = is_xdp ? port::PortType::xdp : port::PortType::segment,
                                 .name = node.name,
                                 .queue_count = node.thread_count,
                                 .local_addresses = {{node.media_address, address_count}},
                                 .segment = plan.groups.at(group).segment.endpoint,
                                 .mac_address = node.mac_address,
                                 .transport = plan.settings.transport,
                                 .interface_name = node.interface_name});
    ports.push_back(get_value_or_throw(std::move(port)));
    if (is_xdp) break;
  }
  return ports;
}

}  // namespace pomona::lab
