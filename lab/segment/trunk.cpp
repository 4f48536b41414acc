#include "lab/segment/trunk.hpp"

#include <algorithm>

#include "lab/segment/switch.hpp"
#include "port/port_config.hpp"

namespace pomona::lab {
namespace {

constexpr MacAddress kTrunkMacAddress{0x02, 0x01};
// A port on shared memory has no descriptor to wait for together with others.
constexpr Duration kPollInterval = 200us;

}  // namespace

Trunk::Trunk(std::vector<std::unique_ptr<port::Port>> ports, std::span<const MacAddress> multihomed_addresses)
    : ports_(std::move(ports)) {
  for (const MacAddress& address : multihomed_addresses) multihomed_keys_.insert(load_mac_key(address.data()));
}

bool Trunk::forward_frames() {
  bool has_frames = false;
  for (std::size_t ingress = 0; ingress < ports_.size(); ++ingress) {
    for (const Bytes frame : ports_[ingress]->get_queue(0).receive_frames()) {
      forward_frame(ingress, frame);
      has_frames = true;
    }
  }
  for (const auto& port : ports_) port->get_queue(0).transmit_frames();
  return has_frames;
}

void Trunk::forward_frame(std::size_t ingress, Bytes frame) {
  const std::uint64_t destination_key = load_mac_key(frame.data());
  const std::uint64_t source_key = load_mac_key(&frame[sizeof(MacAddress)]);
  if (multihomed_keys_.contains(source_key) || multihomed_keys_.contains(destination_key)) return;
  mac_table_[source_key] = ingress;
  const auto entry = mac_table_.find(destination_key);
  for (std::size_t egress = 0; egress < ports_.size(); ++egress) {
    if (egress == ingress || (entry != mac_table_.end() && entry->second != egress)) continue;
    std::ranges::copy(frame, port::allocate_frame_or_transmit(ports_[egress]->get_queue(0), frame.size()));
  }
}

std::jthread start_trunk_thread(const ClusterPlan& plan) {
  std::vector<std::unique_ptr<port::Port>> ports;
  ports.reserve(plan.groups.size());
  for (const GroupPlan& group : plan.groups) {
    ports.push_back(get_value_or_throw(port::open_port({.name = "trunk",
                                                        .segment = group.segment.endpoint,
                                                        .mac_address = kTrunkMacAddress,
                                                        .transport = plan.settings.transport})));
  }
  std::vector<MacAddress> engine_addresses(plan.engines.size());
  std::ranges::transform(plan.engines, engine_addresses.begin(), &EnginePlan::mac_address);
  return std::jthread([trunk = Trunk(std::move(ports), engine_addresses)](const std::stop_token& stop) mutable {
    pthread_setname_np(pthread_self(), "trunk");
    while (!stop.stop_requested()) {
      const TimePoint start_time = Clock::now();
      trunk.forward_frames();
      if (!trunk.forward_frames()) std::this_thread::sleep_until(start_time + kPollInterval);
    }
  });
}

}  // namespace pomona::lab
