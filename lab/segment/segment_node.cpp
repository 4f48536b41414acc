#include "lab/segment/segment_node.hpp"

#include "lab/segment/segment.hpp"

namespace pomona::lab {
namespace {

// Divides `total_load` among the ports in `weights`.
void add_port_loads(const std::map<MacAddress, double>& weights, double total_load, SegmentConfig& config) {
  double total_weight = 0;
  for (const auto& [mac_address, weight] : weights) total_weight += weight;
  if (total_weight == 0) return;
  for (const auto& [mac_address, weight] : weights) config.port_loads[mac_address] = total_load * weight / total_weight;
}

Fencing select_fencing(const ClusterPlan& plan) {
  if (plan.uses_feeders) return Fencing::none;
  // A deadline on another machine's clock cannot be checked.
  return plan.scenario.cluster.guard || plan.settings.hosts.size() > 1 ? Fencing::guard : Fencing::lease;
}

SegmentConfig make_segment_config(const ClusterPlan& plan, std::uint32_t index) {
  constexpr double kBorderLoad = 1e6;
  const GroupPlan& group = plan.groups.at(index);
  SegmentConfig config{
      .endpoint = group.segment.endpoint,
      .switch_config = make_switch_config(group),
      .epoch_file = plan.state_directory / (group.segment.name + "-guard.toml"),
      .attachment_file = plan.state_directory / (group.segment.name + "-attachments.txt"),
      .record_file = plan.get_record_path(group.segment),
      .seed = plan.settings.seed,
      .thread_count = group.segment.thread_count,
      // The active relay sends half of all frames.
      .relay_thread_count = std::min((group.segment.thread_count + 1) / 2,
                                     plan.uses_feeders ? group.feeder_thread_count : group.relays.at(0).thread_count)};
  config.switch_config.fencing = select_fencing(plan);

  std::map<MacAddress, double> engine_weights;
  for (const EnginePlan& engine : plan.engines) {
    if (std::ranges::count(engine.groups, index) != 0) engine_weights[engine.mac_address] = engine.capacity;
    config.min_send_intervals[engine.mac_address] = plan.scenario.cluster.engine_batch_ms * 1ms;
  }
  // An idle engine still answers probes.
  add_port_loads(engine_weights, kBorderLoad * std::max(plan.engine_packet_fraction, 0.01), config);
  std::map<MacAddress, double> border_weights;
  for (const BorderPlan& border : plan.borders) {
    if (border.groups.at(0) == index) border_weights[border.mac_address] = border.traffic_share;
  }
  add_port_loads(border_weights, kBorderLoad, config);
  return config;
}

class SegmentNode final : public Node {
 public:
  explicit SegmentNode(SegmentConfig config) : segment_(std::move(config)) {}

  void set_link_rules(const std::vector<LinkRule>& rules) override { segment_.set_link_rules(rules); }

 private:
  Segment segment_;
};

}  // namespace

SwitchConfig make_switch_config(const GroupPlan& group) {
  SwitchConfig config{.guarded_groups = {{group.id, group.virtual_endpoints.get_addresses()}}};
  for (const RelayPlan& relay : group.relays) config.relay_ports.push_back(relay.mac_address);
  return config;
}

std::unique_ptr<Node> make_segment_node(const ClusterPlan& plan, std::uint32_t index,
                                        std::function<void()> flush_relay_links) {
  SegmentConfig config = make_segment_config(plan, index);
  config.flush_relay_links = std::move(flush_relay_links);
  return std::make_unique<SegmentNode>(std::move(config));
}

}  // namespace pomona::lab
