#include "tests/simulation/cluster.hpp"

#include <algorithm>

namespace pomona::simulation {
namespace {

constexpr Duration kDialInterval = 20ms;

}  // namespace

Cluster::Cluster(Scheduler& scheduler, Topology topology)
    : environment(scheduler, std::move(topology)),
      relays_(environment.topology.get_engine_host(0)),
      engines_(environment.topology.engine_capacities.size()) {
  for (std::size_t group = 0; group < environment.topology.group_count; ++group) {
    for (const HostIndex host : environment.topology.list_voter_hosts(group)) {
      environment.voter_files[host].try_emplace(static_cast<GroupId>(group));
    }
  }
  for (HostIndex host = 0; host < environment.topology.get_border_host(0); ++host) start_process(host);
  for (std::size_t group = 0; group < environment.topology.group_count; ++group) {
    borders_.emplace_back(environment, relays_, group);
  }
  scheduler.repeat_task([this] { return maintain_connections(); });
  environment.handle_view_change = [this](std::size_t group) { state_losses.record_view(group); };
  environment.handle_incomplete_start = std::bind_front(&StateLossTracker::record_incomplete_start, &state_losses);
}

Process& Cluster::get_process(HostIndex host) const {
  if (environment.topology.is_relay(host)) return get_relay(host);
  if (environment.topology.is_witness(host)) return get_witness(host);
  return get_engine(host - relays_.size());
}

void Cluster::kill_process(HostIndex host) {
  environment.scheduler.add_trace("kill host {}", host);
  get_process(host).is_alive = false;
}

void Cluster::change_files(HostIndex host, const std::function<void(VoterFiles&)>& change) {
  for (auto& [group, files] : environment.voter_files[host]) {
    change(files);
    const auto is_empty = [&, id = group](HostIndex voter) { return environment.voter_files[voter][id].is_empty(); };
    if (std::ranges::all_of(environment.topology.list_voter_hosts(to_underlying(group)), is_empty)) {
      environment.forget_views(to_underlying(group));
    }
  }
  state_losses.record_file_changes();
}

void Cluster::start_process(HostIndex host, bool is_reboot) {
  const Topology& topology = environment.topology;
  const bool is_restart = !borders_.empty();
  if (is_restart) {
    if (get_process(host).is_alive) return;
    environment.scheduler.add_trace("{} host {}", is_reboot ? "boot" : "start", host);
    RandomStream& random = environment.disk_random;
    change_files(host,
                 [&](VoterFiles& files) { is_reboot ? files.lose_power(random) : files.restart_process(random); });
    if (is_reboot) environment.reboot_clocks(host);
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
    environment.scheduler.add_trace("  is_synchronized={} pending_leg_count={}", status.fleet.is_synchronized,
                                    status.fleet.pending_leg_count);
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
  for (const HostIndex host : environment.topology.list_voter_hosts(group)) {
    const VoterFiles& files = environment.voter_files.at(host).at(static_cast<GroupId>(group));
    if (!environment.chosen_views[group].has_journal(environment.topology.get_voter_id(host), files.journal_id))
      return false;
  }
  const control::Status status = active.get_status();
  const auto is_in_agreement = [](const control::GroupStatus& other) {
    return other.state == control::GroupStatus::State::up && other.has_same_configuration;
  };
  if (!status.fleet.is_synchronized || status.fleet.pending_leg_count > 0 ||
      !std::ranges::all_of(status.fleet.groups, is_in_agreement)) {
    return false;
  }
  const auto is_usable = [](const control::EngineStatus& engine) { return engine.is_up && engine.is_connected; };
  return status.is_serving && status.engines.size() >= engines_.size() &&
         std::ranges::all_of(status.engines, is_usable);
}

bool Cluster::is_share_full(std::size_t group, std::uint32_t cost,
                            std::optional<std::size_t> crashed_engine_index) const {
  const std::vector<std::uint32_t>& capacities = environment.topology.engine_capacities;
  std::uint32_t free_cost = 0;
  std::uint32_t max_share = 0;
  for (std::size_t index = 0; index < engines_.size(); ++index) {
    if (index == crashed_engine_index && engines_.size() > 2) continue;
    const std::uint32_t share = capacities[index] / environment.topology.group_count;
    free_cost += share - std::min(share, engines_[index]->get_load(static_cast<GroupId>(group)));
    max_share = std::max(max_share, share);
  }
  return free_cost < max_share + cost;
}

Duration Cluster::maintain_connections() {
  for (RelayProcess* relay : relays_) {
    for (const HostIndex host : environment.topology.list_voter_hosts(relay->host / environment.topology.relay_count)) {
      if (host != relay->host) maintain_connection(*relay, host);
    }
  }
  for (EngineProcess* engine : engines_) engine->maintain_connections(kDialInterval);
  return kDialInterval;
}

void Cluster::maintain_connection(RelayProcess& relay, HostIndex voter_host) {
  const bool is_witness = environment.topology.is_witness(voter_host);
  const bool is_needed = !is_witness || relay.needs_witness(voter_host);
  std::shared_ptr<Connection>& connection = peer_connections_[{relay.host, voter_host}];
  if (connection && !is_needed) connection->reset_connection();
  if ((connection && connection->check_keepalive(kDialInterval)) || !is_needed || !relay.is_running() ||
      !get_process(voter_host).is_running() ||
      !environment.network.is_connected(Plane::control, relay.host, voter_host)) {
    return;
  }
  ControlThread& thread = relay.get_control_thread();
  connection = is_witness
                   ? thread.connect_to_witness(get_witness(voter_host), environment.topology.get_voter_id(voter_host))
                   : thread.connect_to_peer(get_relay(voter_host).get_control_thread(), Plane::control);
}

}  // namespace pomona::simulation
