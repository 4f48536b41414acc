#include "lab/segment/switch.hpp"

#include <algorithm>

namespace pomona::lab {

Switch::Switch(SwitchConfig config, const guard::EpochTable& epochs)
    : config_(std::move(config)), guard_(config_.guarded_groups, epochs) {}

std::optional<PortIndex> Switch::attach_port(const MacAddress& mac_address, std::uint32_t queue_count) {
  const std::scoped_lock lock(mutex_);
  Topology topology = *topology_;
  auto& ports = topology.ports;
  const PortIndex index = std::ranges::find(ports, mac_address, &Topology::Port::mac_address) - ports.begin();
  if (index == kMaxSwitchPortCount) return std::nullopt;
  if (index == ports.size()) ports.emplace_back();
  ports[index] = {mac_address, queue_count, std::ranges::count(config_.relay_ports, mac_address) != 0};
  publish_topology(std::move(topology));
  return index;
}

void Switch::set_link_rules(const std::vector<LinkRule>& rules) {
  const std::scoped_lock lock(mutex_);
  Topology topology = *topology_;
  topology.link_rules = rules;
  publish_topology(std::move(topology));
}

void Switch::learn_address(std::uint64_t mac_key, PortIndex port, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Topology topology = *topology_;
  absl::erase_if(topology.mac_table, [&](const auto& entry) { return entry.second.expiry <= now; });
  topology.mac_table[mac_key] = {port, now + config_.mac_ageing_time};
  if (topology.mac_table.size() <= kMaxMacEntryCount) publish_topology(std::move(topology));
}

std::shared_ptr<const Topology> Switch::get_topology() const {
  const std::scoped_lock lock(mutex_);
  return topology_;
}

void Switch::publish_topology(Topology topology) {
  ++topology.version;
  topology_ = std::make_shared<Topology>(std::move(topology));
  topology_version_ = topology_->version;
}

}  // namespace pomona::lab
