#include "tests/simulation/engine_process.hpp"

#include "tests/simulation/bridged_call.hpp"

namespace pomona::simulation {
namespace {

// A relay's endpoint carries its host index as the port.
engine::GroupTable make_group_table(const Topology& topology) {
  engine::GroupTable groups;
  for (HostIndex host = 0; topology.is_relay(host); ++host) {
    groups[static_cast<GroupId>(host / topology.relay_count)].relays.push_back(
        {get_host_address(host), static_cast<std::uint16_t>(host)});
  }
  return groups;
}

bool names_prompt(const proto::Call& call) { return !call.service().prompt().empty(); }

engine::Config make_engine_config(const Topology& topology, std::size_t engine_index) {
  return {.name = fmt::format("engine-{}", engine_index),
          .media_address = get_host_address(topology.get_engine_host(engine_index)),
          .capacity = topology.engine_capacities[engine_index],
          .min_timeout = 0ms,
          .groups = make_group_table(topology),
          .can_refuse = names_prompt};
}

bool is_answered(const proto::Call& call) { return std::ranges::all_of(call.legs(), &proto::Leg::has_remote); }

}  // namespace

EngineProcess::EngineProcess(Environment& environment, const RelayProcess::RelayTable& relays, std::size_t engine_index)
    : Process(environment.scheduler, environment.topology.get_engine_host(engine_index),
              environment.get_clocks(environment.topology.get_engine_host(engine_index)).monotonic_offset),
      environment_(environment),
      relays_(relays),
      capacity_(environment.topology.engine_capacities[engine_index]),
      name_(make_engine_config(environment.topology, engine_index).name),
      control_plane_(make_engine_config(environment.topology, engine_index), scheduler.draw_number()) {
  environment.frame_receivers[host] = [this](const Frame& frame) {
    if (!is_alive) return;
    port_.inject_frame(frame);
    thread_.wake_thread();
  };
}

void EngineProcess::maintain_connections(Duration elapsed) {
  for (const auto& [address, connection] : dialers_) {
    RelayProcess& relay = *relays_[address.endpoint.port];
    if (connection && connection->check_keepalive(elapsed)) continue;
    if (is_running() && relay.is_running() && environment_.network.is_connected(Plane::control, host, relay.host)) {
      dial_relay(address, relay);
    }
  }
}

void EngineProcess::reset_connections(HostIndex reset_host) {
  for (const auto& [address, connection] : dialers_) {
    if (connection && (reset_host == host || reset_host == address.endpoint.port)) connection->reset_connection();
  }
}

const engine::SessionDescription* EngineProcess::find_session(CallNumber call) const {
  for (const auto& [index, session] : sessions_) {
    if (session.call == call) return &session.description;
  }
  return nullptr;
}

void EngineProcess::set_group_weights(const std::vector<std::uint32_t>& weights) {
  engine::GroupTable groups = make_group_table(environment_.topology);
  for (auto& [id, group] : groups) group.weight = weights.at(to_underlying(id));
  thread_.post_task([this, groups] { control_plane_.set_groups(groups, read_clock(), links_.get_effects()); });
}

Duration EngineProcess::poll_thread() {
  const TimePoint now = read_clock();
  if (now >= next_tick_time_) {
    next_tick_time_ = now + engine::ControlPlane::kTickInterval;
    control_plane_.handle_tick(now, links_.get_effects());
    links_.poll(now);
  }
  const bool has_received = media_plane_.receive_packets(transport_, now);
  if (!port_.has_pending_frames()) media_plane_.record_empty_transports();
  for (engine::LinkDatagram datagram; media_plane_.get_link_mailbox().incoming.pop(datagram);) {
    links_.handle_datagram(datagram, read_clock());
  }
  TimePoint link_poll_time = links_.poll(now);
  media_plane_.handle_tick(now);
  const std::vector<engine::SessionResult> results = media_plane_.take_results();
  for (const engine::SessionResult& result : results)
    control_plane_.handle_session_result(result, links_.get_effects());
  if (!results.empty()) link_poll_time = links_.poll(now);
  thread_.reach_preemption_point();
  transport_.transmit_datagrams();
  for (Frame& frame : port_.take_transmitted_frames()) environment_.send_frame(host, std::move(frame));

  TimePoint next_time =
      (has_received && port_.has_pending_frames()) || media_plane_.has_pending_commands() ? now : next_tick_time_;
  for (const auto& [index, session] : sessions_) next_time = std::min(next_time, session.next_send_time);
  return std::min(next_time, link_poll_time) - now;
}

void EngineProcess::dial_relay(engine::RelayAddress address, RelayProcess& relay) {
  const net::ConnectionId id{connections_.size() + 1};
  const auto handle_message = [this, id](const std::string& frame) { links_.handle_frame(id, frame, read_clock()); };
  const auto handle_close = [this, id](std::string_view reason) { links_.handle_close(id, reason, read_clock()); };
  const auto connection = dialers_[address] = connections_[id] =
      relay.get_control_thread().accept_engine({&thread_, handle_message, handle_close}, Plane::control);
  thread_.post_task([this, id, address, connection] {
    if (dialers_.contains(address) && dialers_[address] == connection) links_.handle_open(id, address);
  });
}

void EngineProcess::stop_dialing(engine::RelayAddress relay) {
  const auto entry = dialers_.extract(relay);
  if (entry && entry.mapped()) entry.mapped()->close_connection(Connection::client);
}

void EngineProcess::send_frame(net::ConnectionId id, std::string frame) {
  connections_.at(id)->send_message(Connection::client, std::move(frame));
}

void EngineProcess::check_capacity() const {
  const std::uint32_t load = get_load();
  check_promise(load <= capacity_, "P6: host {} has a load of {} and a capacity of {}", host, load, capacity_);
}

void EngineProcess::start_session(engine::SessionIndex index, const engine::SessionDescription& description,
                                  TimePoint now) {
  Session& session =
      sessions_[index] = {description, static_cast<CallNumber>(std::stoul(description.call.id())), {}, now};
  for (int leg = 0; leg < description.call.legs_size() && !is_bridged(description.call); ++leg)
    session.senders.emplace_back(environment_, session.call, leg);
  session.reporter.set_description(description);
  check_capacity();
}

void EngineProcess::update_session(engine::SessionIndex index, const engine::SessionDescription& description,
                                   TimePoint now) {
  Session& session = sessions_.at(index);
  // The answer of an ng call starts its audio.
  if (!is_answered(session.description.call)) session.next_send_time = now;
  session.description = description;
  session.reporter.set_description(description);
  check_capacity();
}

void EngineProcess::stop_session(engine::SessionIndex index, TimePoint /*now*/) { sessions_.erase(index); }

void EngineProcess::handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now,
                                   engine::MediaOutput& output) {
  if (!is_healthy(now)) return;
  for (const auto& [index, tunnel] : packets) {
    const Session& session = sessions_.at(index);
    environment_.checker.check_engine_packet(session.call, tunnel.header.leg_index, tunnel.payload);
    if (!is_bridged(session.description.call)) continue;
    output.send_packet(session.description.address.make_header(tunnel.header.leg_index ^ 1, tunnel.header.type),
                       renumber_payload_type(tunnel.payload));
  }
}

void EngineProcess::handle_tick(TimePoint now, engine::MediaOutput& output) {
  for (auto& [index, session] : sessions_) {
    if (const proto::Call& call = session.description.call; names_prompt(call) && is_healthy(now)) {
      session.reporter.report_status(has_prompt(name_, call) ? Result<>() : make_error("service.prompt: cannot load"),
                                     now, output);
    }
    const Duration delay = now - session.next_send_time;
    if (delay < 0s) continue;
    session.next_send_time = now + kPtime;
    if (!is_healthy(now) || !is_answered(session.description.call)) continue;
    for (std::size_t leg = 0; leg < session.senders.size(); ++leg) {
      if (stall_recovery_ == StallRecovery::pauses_clock) session.senders[leg].pause_clock(delay);
      const std::int64_t backlog_count = stall_recovery_ == StallRecovery::sends_backlog ? delay / kPtime : 0;
      const auto send_packet = [&output, leg, address = session.description.address](packet::TunnelType type,
                                                                                     const Packet& packet) {
        output.send_packet(address.make_header(leg, type), packet);
      };
      for (std::int64_t age = backlog_count; age >= 0; --age) {
        session.senders[leg].send_packets(session.description.call.legs(static_cast<int>(leg)),
                                          now - clock_offset - age * kPtime, send_packet);
      }
    }
  }
}

std::uint32_t EngineProcess::get_load(std::optional<GroupId> group) const {
  std::uint32_t load = 0;
  for (const auto& [index, session] : sessions_) {
    if (!group || session.description.address.group == group) load += session.description.call.cost();
  }
  return load;
}

}  // namespace pomona::simulation
