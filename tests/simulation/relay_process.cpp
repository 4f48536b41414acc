#include "tests/simulation/relay_process.hpp"

#include <absl/strings/numbers.h>

#include <utility>

namespace pomona::simulation {
namespace {

dataplane::DataplaneConfig make_dataplane_config(const Topology& topology, std::size_t group, failover::Member self) {
  const HostIndex host = topology.get_relay_host(group, to_underlying(self.relay));
  dataplane::DataplaneConfig config{.group = static_cast<GroupId>(group),
                                    .incarnation = self.incarnation,
                                    .cluster_secret = std::string(kClusterSecret),
                                    .endpoint_space = topology.get_endpoint_space(group),
                                    .media_address = get_host_address(host),
                                    .control_ports = {kNgPort},
                                    .control_sources = {{get_host_address(topology.get_border_host(group)), 32}},
                                    .hold_capacity_bytes = std::size_t{1} << 20};
  config.gateway = topology.gateway;
  for (std::size_t relay = 0; relay < topology.relay_count; ++relay) {
    const HostIndex peer_host = topology.get_relay_host(group, relay);
    if (peer_host != host) config.peer_media_addresses.push_back(get_host_address(peer_host));
  }
  return config;
}

std::vector<failover::VoterAddress> list_voters(const Environment& environment, std::size_t group, HostIndex host) {
  const Topology& topology = environment.topology;
  std::vector<failover::VoterAddress> voters;
  for (const HostIndex voter_host : topology.list_voter_hosts(group)) {
    if (voter_host == host || environment.omitted_witnesses.contains({host, voter_host})) continue;
    const Endpoint endpoint = get_heartbeat_endpoint(voter_host);
    voters.push_back({topology.get_voter_id(voter_host), endpoint, endpoint});
  }
  return voters;
}

failover::Config make_failover_config(Environment& environment, std::size_t group, failover::Member self) {
  const Topology& topology = environment.topology;
  const HostIndex host = topology.get_relay_host(group, to_underlying(self.relay));
  failover::Config config{.group = static_cast<GroupId>(group),
                          .self = self,
                          .cluster_secret = std::string(kClusterSecret),
                          .media_mac = get_host_mac(host),
                          .stored_vote = environment.voter_files[host][static_cast<GroupId>(group)].vote.load_vote()};
  config.initial_group_time = std::chrono::floor<GroupTime>(environment.scheduler.get_time().time_since_epoch() +
                                                            environment.get_clocks(host).wall_offset);
  config.virtual_endpoints = topology.get_endpoint_space(group);
  config.port_quarantine = control::Config{}.port_quarantine;
  config.tombstone_lifetime = control::Config{}.tombstone_lifetime;
  config.voters = list_voters(environment, group, host);
  return config;
}

control::Config make_control_config(Environment& environment, std::size_t group, failover::Member self) {
  const Topology& topology = environment.topology;
  const HostIndex host = topology.get_relay_host(group, to_underlying(self.relay));
  control::Config config{.replication = {.group = static_cast<GroupId>(group), .self = self},
                         .secret = std::string(kClusterSecret),
                         .media_address = get_host_address(host),
                         .virtual_endpoints = topology.get_endpoint_space(group),
                         .max_packet_rate = topology.max_packet_rate};
  config.replication.journal_storage = &environment.voter_files[host][static_cast<GroupId>(group)].journal;
  config.replication.journal = replication::make_journal_config(config.virtual_endpoints);
  config.replication.read_wall_clock_offset = [&environment, host] {
    return environment.get_clocks(host).get_wall_clock_offset();
  };
  config.replication = reduce_log_sizes(config.replication, environment.disk_random);
  config.group_prefixes = environment.sbcs.list_prefixes(host);
  config.group_addresses = environment.sbcs.list_group_addresses();
  return config;
}

}  // namespace

RelayProcess::RelayProcess(Environment& environment, std::size_t group, std::size_t relay_index)
    : Process(environment.scheduler, environment.topology.get_relay_host(group, relay_index),
              environment.get_clocks(environment.topology.get_relay_host(group, relay_index)).monotonic_offset),
      environment_(environment),
      group_(group),
      member_{static_cast<RelayId>(relay_index), Incarnation{scheduler.draw_number() | 1}},
      port_(get_host_mac(host), environment.topology.worker_count),
      dataplane_(
          make_dataplane_config(environment.topology, group, member_), port_, [this] { return read_worker_clock(); },
          [this] { control_thread_.wake_thread(); }),
      heartbeat_core_(
          make_failover_config(environment, group, member_), relay::kDefaultStallTimeout, dataplane_,
          [this] { return read_clock(); }, *this),
      heartbeat_thread_(*this, [this] { return poll_heartbeat_thread(); }),
      renewal_thread_(*this, [this] { return compute_sleep_duration(heartbeat_core_.run_renewal_iteration()); }),
      control_thread_(*this, environment.network, make_control_config(environment, group, member_), dataplane_,
                      make_control_outputs()),
      journal_syncer_(environment, control_thread_, static_cast<GroupId>(group), failover::to_voter_id(member_.relay),
                      *control_thread_.get_controller().get_replica().get_journal()) {
  for (std::size_t index = 0; index < environment.topology.worker_count; ++index) {
    threads_.push_back(&workers_.emplace_back(*this, [this, index] { return poll_worker(index); }));
  }
  environment.frame_receivers[host] = [this](const Frame& frame) {
    if (!is_alive) return;
    port_.inject_frame(frame);
    wake_workers();
  };
  dataplane_.get_vote_channel().set_wake_function([this] { heartbeat_thread_.wake_thread(); });
  environment.heartbeat_receivers[get_heartbeat_endpoint(host)] = [this](Endpoint source, std::string payload) {
    heartbeat_thread_.post_task([this, source, payload = std::move(payload)] {
      heartbeat_core_.handle_datagram(to_bytes(payload), {failover::Network::control, source});
    });
  };
  environment.heartbeat_receivers[get_renewal_endpoint()] = [this](Endpoint, std::string payload) {
    renewal_thread_.post_task(
        [this, payload = std::move(payload)] { heartbeat_core_.handle_renewal_datagram(to_bytes(payload)); });
  };
}

void RelayProcess::stall_worker(std::size_t worker_index, Duration duration) {
  workers_.at(worker_index).stall_thread(duration);
}

std::size_t RelayProcess::stall_random_thread(Duration duration) {
  const std::size_t index = scheduler.draw_index(threads_.size());
  threads_[index]->stall_thread(duration);
  return index;
}

std::size_t RelayProcess::preempt_random_thread(Duration duration) {
  const std::size_t index = scheduler.draw_index(threads_.size());
  threads_[index]->preempt_thread(duration);
  return index;
}

void RelayProcess::request_switchover() {
  heartbeat_thread_.post_task([this] {
    if (const Result<> result = coordinator_.start_switchover(std::nullopt, read_clock()); !result) {
      scheduler.add_trace("host {} refuses the switchover: {}", host, result.error());
    }
  });
}

void RelayProcess::request_recovery() {
  heartbeat_thread_.post_task([this] {
    if (const Result<> result = coordinator_.recover_group(read_clock()); !result) report_recovery_result(result);
  });
}

void RelayProcess::report_recovery_result(const Result<>& result) {
  scheduler.add_trace("the recovery on host {} {}", host, result ? "has succeeded" : "fails: " + result.error());
}

bool RelayProcess::needs_witness(HostIndex witness) const {
  return !environment_.omitted_witnesses.contains({host, witness}) ||
         std::ranges::count(assignment_.voters, environment_.topology.get_voter_id(witness),
                            &failover::VoterAddress::id) > 0;
}

void RelayProcess::reload_voters() {
  heartbeat_thread_.post_task(
      [this] { check_accepted(coordinator_.set_voters(list_voters(environment_, group_, host))); });
}

void RelayProcess::reload_groups() {
  control_thread_.post_task([this] {
    const SbcPool& sbcs = environment_.sbcs;
    control_thread_.get_controller().set_groups(sbcs.list_prefixes(host), sbcs.list_group_addresses());
  });
}

void RelayProcess::leave_group() {
  heartbeat_thread_.post_task([this] { coordinator_.leave_group(); });
}

ControlThread::Outputs RelayProcess::make_control_outputs() {
  relay::ControlOutputs outputs{.report_event = std::bind_front(&RelayProcess::record_event, this)};
  outputs.report_progress = [this](failover::Progress progress) {
    heartbeat_thread_.post_task([this, progress = std::move(progress)] { coordinator_.handle_progress(progress); });
  };
  outputs.report_higher_epoch = [this](Epoch epoch) {
    heartbeat_thread_.post_task([this, epoch] { coordinator_.handle_epoch_hint(epoch, read_clock()); });
  };
  return {outputs, std::bind_front(&RelayProcess::observe_command, this), [this] { wake_workers(); },
          [this] { journal_syncer_.observe_journal(); }};
}

Duration RelayProcess::poll_heartbeat_thread() {
  const TimePoint deadline = heartbeat_core_.run_iteration();
  if (coordinator_.get_view()) environment_.record_chosen_view(group_, *coordinator_.get_view());
  if (dataplane_.get_vote_channel().has_outgoing_datagrams()) workers_[0].wake_thread();
  return compute_sleep_duration(deadline);
}

void RelayProcess::start_vote_write(const failover::Vote& vote) {
  environment_.write_vote(heartbeat_thread_, static_cast<GroupId>(group_), vote,
                          [this](const Result<>& result) { coordinator_.handle_write_result(result, read_clock()); });
}

void RelayProcess::send_control_datagram(const failover::Datagram& datagram) {
  environment_.send_heartbeat(get_heartbeat_endpoint(host), datagram.destination.endpoint, datagram.payload);
}

void RelayProcess::send_renewal_datagram(const failover::Datagram& datagram) {
  environment_.send_heartbeat(get_renewal_endpoint(), datagram.destination.endpoint, datagram.payload);
}

void RelayProcess::post_assignment(failover::Assignment assignment) {
  const failover::Assignment previous = std::exchange(assignment_, assignment);
  const bool was_active = previous.role == failover::Role::active && previous.epoch == assignment.epoch;
  if (assignment.role == failover::Role::active) environment_.record_active(group_, assignment.epoch, member_);
  if (assignment.role == failover::Role::active && !was_active && assignment.may_lack_commits) {
    environment_.record_chosen_view(group_, coordinator_.get_view().value());
    environment_.handle_incomplete_start(group_, assignment.epoch);
  }
  control_thread_.post_task([this, assignment] { control_thread_.get_iteration().handle_assignment(assignment); });
}

void RelayProcess::report_invalid_datagram(Endpoint /*source*/, const std::string& reason) {
  check_accepted(tl::make_unexpected(reason));
}

Duration RelayProcess::poll_worker(std::size_t worker_index) {
  is_starting_poll_ = true;
  const Duration sleep_duration = dataplane_.poll_worker(worker_index);
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    if (port_.take_wake_request(index)) workers_[index].wake_thread();
  }
  send_transmitted_frames();
  return sleep_duration;
}

// A worker samples the clock at the start of a poll, and before each transmission. Only a guard can stop the frames of
// a worker that is preempted between that check and the transmission, so without one it is not preempted there.
TimePoint RelayProcess::read_worker_clock() {
  if (running_thread == nullptr) return read_clock();
  send_transmitted_frames();
  const bool is_preemptible = std::exchange(is_starting_poll_, false) || environment_.topology.has_guard;
  if (!is_preemptible) running_thread->reach_preemption_point();
  const TimePoint time = is_preemptible ? read_clock() : scheduler.get_time() + clock_offset;
  transmit_delay_ = scheduler.get_time() + clock_offset - time;
  return time;
}

void RelayProcess::send_transmitted_frames() {
  for (Frame& frame : port_.take_transmitted_frames()) environment_.send_frame(host, std::move(frame), transmit_delay_);
}

void RelayProcess::wake_workers() {
  for (Thread& worker : workers_) worker.wake_thread();
}

void RelayProcess::observe_command(const dataplane::Command& command) {
  if (role_change_preemption && std::holds_alternative<dataplane::SetRole>(command)) {
    workers_[scheduler.draw_index(workers_.size())].preempt_thread(*std::exchange(role_change_preemption, {}));
  }
  if (const auto* body = std::get_if<dataplane::SetMapping>(&command);
      body && assignment_.role == failover::Role::active) {
    record_mapping(body->slot);
  }
  if (const auto* body = std::get_if<dataplane::ExpectRepin>(&command)) held_engines.push_back(body->engine);
}

void RelayProcess::record_mapping(LegSlot slot) {
  const rules::Rule* rule = control_thread_.get_controller().get_table().find_rule(slot);
  CallNumber call = 0;
  if (rule == nullptr || !absl::SimpleAtoi(std::string(rule->get_id()), &call)) return;
  environment_.checker.record_mapping(call, slot == rule->get_first_slot() ? 0 : 1);
}

void RelayProcess::record_event(control::Event event) {
  scheduler.add_trace("host {}: event {} subject={} cause={} call_count={}", host, to_underlying(event.type),
                      event.subject, event.cause, event.call_count);
  if (event.type == control::Event::Type::call_reaped) {
    environment_.checker.record_reaping(static_cast<CallNumber>(std::stoul(event.subject)));
  }
  events_.push_back(std::move(event));
}

}  // namespace pomona::simulation
