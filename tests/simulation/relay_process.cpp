#include "tests/simulation/relay_process.hpp"

#include <utility>

namespace pomona::simulation {
namespace {

constexpr std::size_t kFirstWorkerThread = 2;

dataplane::DataplaneConfig make_dataplane_config(const Topology& topology, std::size_t group, failover::Member self) {
  const HostIndex host = topology.get_relay_host(group, to_underlying(self.relay));
  dataplane::DataplaneConfig config{.group = static_cast<GroupId>(group),
                                    .incarnation = self.incarnation,
                                    .cluster_secret = std::string(kClusterSecret),
                                    .endpoint_space = topology.get_endpoint_space(group),
                                    .media_address = get_host_address(host),
                                    .is_behind_guard = topology.has_guard,
                                    .hold_capacity_bytes = std::size_t{1} << 20};
  for (std::size_t relay = 0; relay < topology.relay_count; ++relay) {
    const HostIndex peer_host = topology.get_relay_host(group, relay);
    if (peer_host != host) config.peer_media_addresses.push_back(get_host_address(peer_host));
  }
  return config;
}

failover::Config make_failover_config(const Topology& topology, std::size_t group, failover::Member self) {
  failover::Config config{.group = static_cast<GroupId>(group),
                          .self = self,
                          .cluster_secret = std::string(kClusterSecret),
                          .media_mac = get_host_mac(topology.get_relay_host(group, to_underlying(self.relay)))};
  for (std::size_t relay = 0; relay < topology.relay_count; ++relay) {
    if (relay != to_underlying(self.relay)) config.peers.push_back(static_cast<RelayId>(relay));
  }
  if (topology.has_guard) config.timers = failover::make_guarded_timers();
  return config;
}

control::Config make_control_config(const Topology& topology, std::size_t group, failover::Member self) {
  control::Config config{.replication = {.group = static_cast<GroupId>(group), .self = self},
                         .secret = std::string(kClusterSecret),
                         .virtual_endpoints = topology.get_endpoint_space(group)};
  // In proportion to the few calls, so that windows fill and a returning follower sometimes needs a snapshot.
  config.replication.window_size = 2048;
  config.replication.retention_size = 4096;
  for (std::size_t other = 0; other < topology.group_count; ++other) {
    config.group_prefixes.push_back(
        {{get_host_address(topology.get_border_host(other)), 32}, static_cast<GroupId>(other)});
  }
  return config;
}

void check_accepted(const Result<>& result) {
  if (!result) throw Violation("protocol: a node's message was rejected: " + result.error());
}

}  // namespace

RelayProcess::RelayProcess(Environment& environment, const RelayTable& relays, std::size_t group,
                           std::size_t relay_index)
    : Process(environment.scheduler, environment.topology.get_relay_host(group, relay_index)),
      environment_(environment),
      relays_(relays),
      group_(group),
      member_{static_cast<RelayId>(relay_index), Incarnation{scheduler.draw_number() | 1}},
      port_(get_host_mac(host), environment.topology.worker_count),
      dataplane_(
          make_dataplane_config(environment.topology, group, member_), port_, [this] { return read_worker_clock(); },
          [this] { control_thread_.wake_thread(); }),
      coordinator_(make_failover_config(environment.topology, group, member_), read_clock()),
      controller_(make_control_config(environment.topology, group, member_), *this),
      heartbeat_thread_(threads_.emplace_back(*this, [this] { return poll_heartbeat_thread(); })),
      control_thread_(threads_.emplace_back(*this, [this] { return poll_control_thread(); })) {
  for (std::size_t index = 0; index < environment.topology.worker_count; ++index) {
    threads_.emplace_back(*this, [this, index] { return poll_worker(index); });
  }
  environment.frame_receivers[host] = [this](const Frame& frame) {
    if (!is_alive) return;
    port_.inject_frame(frame);
    wake_workers();
  };
}

void RelayProcess::stall_worker(std::size_t worker_index, Duration duration) {
  threads_.at(kFirstWorkerThread + worker_index).stall_thread(duration);
}

std::size_t RelayProcess::stall_random_thread(Duration duration) {
  const std::size_t index = scheduler.draw_index(threads_.size());
  threads_[index].stall_thread(duration);
  return index;
}

std::size_t RelayProcess::preempt_random_thread(Duration duration) {
  const std::size_t index = scheduler.draw_index(threads_.size());
  threads_[index].preempt_thread(duration);
  return index;
}

void RelayProcess::submit_request(const control::Request& request, const ResponseHandler& handle_response) {
  control_thread_.post_task([this, request, handle_response] {
    response_handlers_.push_back(handle_response);
    controller_.handle_request(control::RequestId{response_handlers_.size() - 1}, request, read_clock());
  });
}

void RelayProcess::request_switchover() {
  heartbeat_thread_.post_task([this] {
    if (const Result<> result = coordinator_.start_switchover(std::nullopt, read_clock()); !result) {
      scheduler.add_trace("host {} refuses the switchover: {}", host, result.error());
    }
  });
}

std::shared_ptr<Connection> RelayProcess::connect_to_peer(RelayProcess& peer) {
  const auto handle_message = [&peer](const std::string& message) {
    check_accepted(peer.controller_.handle_peer_message(message, peer.read_clock()));
  };
  auto connection = std::make_shared<Connection>(environment_.network, Connection::End{&control_thread_},
                                                 Connection::End{&peer.control_thread_, handle_message});
  control_thread_.post_task([this, connection, peer_id = peer.member_.relay] {
    peer_connections_[peer_id] = connection;
    controller_.handle_peer_connection(peer_id);
  });
  return connection;
}

std::shared_ptr<Connection> RelayProcess::accept_engine(Connection::End engine_end) {
  const control::ConnectionId id{engine_connections_.size()};
  Connection::End relay_end{&control_thread_,
                            [this, id](const std::string& message) {
                              check_accepted(controller_.handle_engine_message(id, message, read_clock()));
                            },
                            [this, id] { controller_.handle_engine_disconnection(id); }};
  return engine_connections_.emplace_back(
      std::make_shared<Connection>(environment_.network, std::move(engine_end), std::move(relay_end)));
}

Duration RelayProcess::poll_heartbeat_thread() {
  const TimePoint now = read_clock();
  coordinator_.set_health(health_monitor_.check_health(control_progress_time_, dataplane_, now).health);

  failover::Effects effects = coordinator_.poll_effects(now);
  if (effects.assignment) {
    epoch_ = effects.assignment->epoch;
    control_thread_.post_task(
        [this, assignment = *effects.assignment] { controller_.handle_assignment(assignment, read_clock()); });
  }
  dataplane_.set_lease(epoch_, effects.lease_deadline);
  for (failover::Datagram& datagram : effects.datagrams) {
    const HostIndex destination = environment_.topology.get_relay_host(group_, to_underlying(datagram.destination));
    environment_.network.send_packet(Plane::control, host, destination,
                                     [this, destination, payload = std::move(datagram.payload)] {
                                       relays_[destination]->receive_heartbeat(payload);
                                     });
  }
  for (const failover::StoreRequest& request : effects.store_requests) {
    environment_.send_store_request(host, group_, request, [this](const failover::StoreResult& result) {
      heartbeat_thread_.post_task([this, result] { coordinator_.handle_store_result(result, read_clock()); });
    });
  }
  for (const failover::Notice& notice : effects.notices) scheduler.add_trace("host {}: {}", host, notice.text);
  return effects.next_deadline - now;
}

Duration RelayProcess::poll_control_thread() {
  const TimePoint now = control_progress_time_ = read_clock();
  std::vector<dataplane::Event> events;
  dataplane_.poll_events(events);
  for (const dataplane::Event& event : events) {
    if (const auto epoch = relay::find_higher_epoch(event, epoch_)) {
      heartbeat_thread_.post_task([this, epoch] { coordinator_.handle_epoch_hint(*epoch, read_clock()); });
    }
    controller_.handle_dataplane_event(event, now);
  }
  const TimePoint next_poll_time = controller_.poll(now);
  dataplane_.flush_commands();
  return next_poll_time - now;
}

Duration RelayProcess::poll_worker(std::size_t worker_index) {
  is_starting_poll_ = true;
  const Duration sleep_duration = dataplane_.poll_worker(worker_index);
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
  for (std::size_t index = kFirstWorkerThread; index < threads_.size(); ++index) threads_[index].wake_thread();
}

void RelayProcess::receive_heartbeat(const std::string& payload) {
  heartbeat_thread_.post_task(
      [this, payload] { check_accepted(coordinator_.handle_datagram(to_bytes(payload), read_clock())); });
}

void RelayProcess::send_to_peer(RelayId peer, std::string message) {
  if (const auto& connection = peer_connections_[peer])
    connection->send_message(Connection::client, std::move(message));
}

void RelayProcess::send_to_engine(control::ConnectionId connection, std::string message) {
  engine_connections_[to_underlying(connection)]->send_message(Connection::server, std::move(message));
}

void RelayProcess::send_to_dataplane(dataplane::Command command) {
  if (role_change_preemption && std::holds_alternative<dataplane::SetRole>(command)) {
    threads_[kFirstWorkerThread + scheduler.draw_index(environment_.topology.worker_count)].preempt_thread(
        *std::exchange(role_change_preemption, {}));
  }
  if (const auto* body = std::get_if<dataplane::ExpectRepin>(&command)) held_engines.push_back(body->engine);
  dataplane_.submit_command(command);
  wake_workers();
}

void RelayProcess::send_response(control::RequestId request, control::Response response) {
  const ResponseHandler handle_response = std::exchange(response_handlers_.at(to_underlying(request)), nullptr);
  check_promise(handle_response != nullptr, "protocol: request {} was answered twice", to_underlying(request));
  handle_response(response);
}

void RelayProcess::report_progress(failover::Progress progress) {
  heartbeat_thread_.post_task([this, progress = std::move(progress)] { coordinator_.handle_progress(progress); });
}

void RelayProcess::report_event(control::Event event) {
  scheduler.add_trace("host {}: event {} subject={} cause={} call_count={}", host, to_underlying(event.type),
                      event.subject, event.cause, event.call_count);
  if (event.type == control::Event::Type::call_reaped) environment_.checker.record_reaping(std::stoul(event.subject));
  events_.push_back(std::move(event));
}

}  // namespace pomona::simulation
