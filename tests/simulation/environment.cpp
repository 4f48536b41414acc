#include "tests/simulation/environment.hpp"

#include "packet/udp.hpp"

namespace pomona::simulation {
namespace {

std::vector<guard::GuardedGroup> list_guarded_groups(const Topology& topology) {
  std::vector<guard::GuardedGroup> groups;
  groups.reserve(topology.group_count);
  for (std::size_t group = 0; group < topology.group_count; ++group) {
    groups.push_back({static_cast<GroupId>(group), {topology.get_endpoint_space(group).first_address}});
  }
  return groups;
}

}  // namespace

Environment::Environment(Scheduler& simulation_scheduler, Topology cluster_topology)
    : scheduler(simulation_scheduler),
      topology(std::move(cluster_topology)),
      frame_receivers(topology.get_store_host()),
      stored_views(topology.group_count),
      guard_(list_guarded_groups(topology)) {}

void Environment::send_frame(HostIndex source, Frame frame, Duration transmit_delay) {
  if (!network.is_reachable(Plane::media, source, Network::kAnyHost)) return;
  if (topology.is_relay(source) && !admit_relay_frame(source / topology.relay_count, frame, transmit_delay)) return;
  const bool is_broadcast = frame[0] == 0xff;
  learned_hosts_[frame[11]] = source;
  const HostIndex unicast_host = learned_hosts_[frame[5]].value_or(frame[5]);
  const auto shared_frame = std::make_shared<Frame>(std::move(frame));
  for (HostIndex host = 0; host < frame_receivers.size(); ++host) {
    if (host == source || (!is_broadcast && host != unicast_host)) continue;
    network.send_packet(Plane::media, source, host,
                        [this, host, shared_frame] { frame_receivers[host](*shared_frame); });
  }
}

void Environment::send_store_request(HostIndex source, std::size_t group, const failover::StoreRequest& request,
                                     const std::function<void(failover::StoreResult)>& handle_result) {
  constexpr Duration kClientTimeout = 200ms;
  const HostIndex store = topology.get_store_host();
  const Duration delay = scheduler.draw_duration(max_store_delay) + network.get_impairment(source, store).delay;
  const bool is_answered = network.is_connected(source, store) && delay < kClientTimeout;
  if (!is_answered) scheduler.schedule_task(kClientTimeout, [=] { handle_result({.id = request.id}); });
  if (!network.is_reachable(Plane::control, source, store)) return;
  const Duration execution_delay = scheduler.draw_duration(delay);
  scheduler.schedule_task(execution_delay, [=, this] {
    const failover::StoreResult result = execute_store_request(group, request);
    if (is_answered) scheduler.schedule_task(delay - execution_delay, [=] { handle_result(result); });
  });
}

bool Environment::admit_relay_frame(std::size_t group, const Frame& frame, Duration transmit_delay) {
  const auto udp = packet::parse_udp_frame(frame);
  const bool is_toward_border =
      udp && udp->header.destination.address == get_host_address(topology.get_border_host(group));
  if (topology.has_guard && !guard_.filter_frame(frame)) {
    fenced_packet_count += is_toward_border ? 1 : 0;
    return false;
  }
  if (udp && topology.get_endpoint_space(group).contains(udp->header.source.address)) {
    checker.check_epoch(group, udp->header.identification);
  }
  if (is_toward_border)
    checker.check_continuity(group, udp->payload, udp->header.identification, scheduler.get_time() - transmit_delay);
  return true;
}

failover::StoreResult Environment::execute_store_request(std::size_t group, const failover::StoreRequest& request) {
  using Outcome = failover::StoreResult::Outcome;
  StoredView& stored = stored_views[group];
  if (request.type == failover::StoreRequest::Type::compare_and_swap) {
    if (request.expected_value != stored.value) return {request.id, Outcome::conflict, stored.value};
    stored.value = stored.history.emplace_back(request.new_value);
    stored.latest_view = failover::decode_view(request.new_value).value();
    checker.record_stored_epoch(group, to_underlying(stored.latest_view.epoch));
    scheduler.add_trace("group {} stores {}", group, request.new_value);
    handle_view_change(group);
  }
  return {request.id, Outcome::success, stored.value};
}

}  // namespace pomona::simulation
