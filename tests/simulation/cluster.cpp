#include "tests/simulation/cluster.hpp"

#include <algorithm>

namespace pomona::simulation {

Cluster::Cluster(Scheduler& scheduler, Topology topology)
    : environment(scheduler, std::move(topology)),
      relays_(environment.topology.get_engine_host(0)),
      engines_(environment.topology.engine_capacities.size()) {
  for (HostIndex host = 0; host < environment.topology.get_border_host(0); ++host) start_process(host);
  for (std::size_t group = 0; group < environment.topology.group_count; ++group) {
    borders_.emplace_back(environment, relays_, group);
  }
  scheduler.repeat_task([this] { return maintain_connections(); });
  environment.handle_unreachable_call = [this](std::size_t group, CallNumber call) {
    borders_[group].abandon_call(call);
  };
  environment.handle_view_change = [this](std::size_t group) { detect_log_loss(group); };
}

Process& Cluster::get_process(HostIndex host) const {
  if (environment.topology.is_relay(host)) return get_relay(host);
  if (environment.topology.is_witness(host)) return get_witness(host);
  return get_engine(host - relays_.size());
}

void Cluster::kill_process(HostIndex host) {
  environment.scheduler.add_trace("kill host {}", host);
  get_process(host).is_alive = false;
  if (environment.topology.is_relay(host)) return detect_log_loss(host / environment.topology.relay_count);
  if (environment.topology.is_witness(host)) return;
  state_losses.record_engine_kill(host - relays_.size());
  state_losses.report_losses();
}

void Cluster::start_process(HostIndex host, bool is_reboot) {
  const Topology& topology = environment.topology;
  const bool is_restart = !borders_.empty();
  if (is_restart) {
    if (get_process(host).is_alive) return;
    environment.scheduler.add_trace("{} host {}", is_reboot ? "boot" : "start", host);
    for (auto& [group, disk] : environment.disks[host]) {
      if (is_reboot)
        disk.lose_power(static_cast<failover::SimulatedDisk::UnsyncedWrite>(environment.scheduler.draw_index(3)));
    }
    reset_connections(host);
  }
  if (topology.is_relay(host)) {
    relays_[host] =
        &relay_processes_.emplace_back(environment, host / topology.relay_count, host % topology.relay_count);
  } else if (topology.is_witness(host)) {
    witnesses_[host] = &witness_processes_.emplace_back(environment, host);
  } else {
    engines_[host - relays_.size()] = &engine_processes_.emplace_back(environment, relays_, host - relays_.size());
  }
}

void Cluster::reset_connections(HostIndex host) {
  for (EngineProcess* engine : engines_) engine->reset_connections(host);
  for (const auto& [hosts, connection] : peer_connections_) {
    if (connection && (hosts.first == host || hosts.second == host)) connection->reset_connection();
  }
}

HostIndex Cluster::get_active_host(std::size_t group) const {
  const failover::View& view = environment.chosen_views[group];
  return environment.topology.get_relay_host(group, to_underlying(view.active.relay));
}

std::vector<HostIndex> Cluster::list_standby_hosts(std::size_t group) const {
  std::vector<HostIndex> hosts;
  for (const failover::Member& member : environment.chosen_views[group].standbys) {
    hosts.push_back(environment.topology.get_relay_host(group, to_underlying(member.relay)));
  }
  return hosts;
}

std::size_t Cluster::count_table_holders(std::size_t group) const {
  return std::ranges::count_if(environment.chosen_views[group].get_members(), [&](const auto& member) {
    const RelayProcess& relay = get_relay(environment.topology.get_relay_host(group, to_underlying(member.relay)));
    return relay.is_alive && relay.get_member() == member;
  });
}

bool Cluster::is_settled() const {
  if (environment.checker.get_longest_silence() > kPtime + 1ms) return false;
  for (std::size_t group = 0; group < environment.topology.group_count; ++group) {
    if (!is_group_settled(group)) return false;
  }
  return true;
}

void Cluster::trace_status() const {
  for (std::size_t group = 0; group < environment.topology.group_count; ++group) {
    const control::Status status = get_relay(get_active_host(group)).get_status();
    environment.scheduler.add_trace("group {}: is_serving={} call_count={} unpinned_call_count={}", group,
                                    status.is_serving, status.call_count, status.unpinned_call_count);
    for (const control::EngineStatus& engine : status.engines) {
      environment.scheduler.add_trace("  {}: is_up={} is_connected={} is_draining={} quota={} load={}", engine.name,
                                      engine.is_up, engine.is_connected, engine.is_draining, engine.quota, engine.load);
    }
  }
}

bool Cluster::is_group_settled(std::size_t group) const {
  if (count_table_holders(group) < environment.topology.relay_count) return false;
  RelayProcess& active = get_relay(get_active_host(group));
  const failover::QuorumStatus quorum = active.get_failover_status().quorum;
  if (environment.chosen_views[group].voters.is_joint() ||
      std::cmp_less(std::ranges::count(quorum.voters, failover::VoterStage::voting, &failover::VoterStatus::stage),
                    environment.topology.get_voter_count())) {
    return false;
  }
  control::Status status = active.get_status();
  // An engine that chooses other groups after a restart is listed as down until its next visit.
  if (environment.topology.group_count > environment.topology.max_served_group_count) {
    std::erase_if(status.engines,
                  [](const auto& engine) { return !engine.is_up && !engine.is_connected && engine.load == 0; });
  }
  const auto is_usable = [](const control::EngineStatus& engine) { return engine.is_up && engine.is_connected; };
  // A shared engine need not give quota to each group, but only a full pool may leave a group with none.
  std::size_t required_count = engines_.size();
  if (environment.topology.group_count > 1) required_count = is_pool_full() ? 0 : 1;
  return status.is_serving && status.engines.size() >= required_count && std::ranges::all_of(status.engines, is_usable);
}

bool Cluster::is_pool_full(std::uint32_t cost, std::optional<std::size_t> crashed_engine_index) const {
  const std::vector<std::uint32_t>& capacities = environment.topology.engine_capacities;
  std::uint32_t free_cost = 0;
  std::uint32_t max_capacity = 0;
  for (std::size_t index = 0; index < engines_.size(); ++index) {
    if (index == crashed_engine_index && engines_.size() > 2) continue;
    free_cost += capacities[index] - engines_[index]->get_load();
    max_capacity = std::max(max_capacity, capacities[index]);
  }
  return free_cost < max_capacity + cost;
}

void Cluster::detect_log_loss(std::size_t group) {
  const failover::View& view = environment.chosen_views[group];
  const bool starts_merge = std::exchange(epochs_[group], view.epoch) != view.epoch && is_recovery(view.cause);
  if (count_table_holders(group) == 0 || starts_merge) state_losses.record_log_loss(group);
  state_losses.report_losses();
  if (!starts_merge) return;
  ++merge_counts_[group];
  for (const CallNumber call : borders_[group].list_started_calls()) {
    environment.checker.record_merge(call, state_losses.has_lost_engine(call));
  }
}

Duration Cluster::maintain_connections() {
  constexpr Duration kInterval = 20ms;
  const Topology& topology = environment.topology;
  for (RelayProcess* source : relays_) {
    for (RelayProcess* destination : relays_) {
      if (source == destination || source->host / topology.relay_count != destination->host / topology.relay_count)
        continue;
      std::shared_ptr<Connection>& connection = peer_connections_[{source->host, destination->host}];
      if (connection && connection->check_keepalive(kInterval)) continue;
      if (source->is_running() && destination->is_running() &&
          environment.network.is_connected(Plane::control, source->host, destination->host)) {
        connection = source->get_control_thread().connect_to_peer(destination->get_control_thread(), Plane::control);
      }
    }
  }
  for (EngineProcess* engine : engines_) engine->maintain_connections(kInterval);
  return kInterval;
}

}  // namespace pomona::simulation
