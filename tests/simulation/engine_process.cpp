#include "tests/simulation/engine_process.hpp"

namespace pomona::simulation {
namespace {

// Per packet: about one change in two seconds.
constexpr double kSourceChangeProbability = 0.01;

// A relay's endpoint carries its host index as the port.
engine::Config make_engine_config(const Topology& topology, std::size_t engine_index) {
  engine::Config config{.name = fmt::format("engine-{}", engine_index),
                        .media_address = get_host_address(topology.get_engine_host(engine_index)),
                        .capacity = topology.engine_capacities[engine_index],
                        .max_served_group_count = topology.max_served_group_count};
  for (HostIndex host = 0; topology.is_relay(host); ++host) {
    config.groups[static_cast<GroupId>(host / topology.relay_count)].push_back(
        {get_host_address(host), static_cast<std::uint16_t>(host)});
  }
  return config;
}

}  // namespace

EngineProcess::EngineProcess(Environment& environment, const RelayProcess::RelayTable& relays, std::size_t engine_index)
    : Process(environment.scheduler, environment.topology.get_engine_host(engine_index)),
      environment_(environment),
      relays_(relays),
      capacity_(environment.topology.engine_capacities[engine_index]),
      control_plane_(make_engine_config(environment.topology, engine_index), scheduler.draw_number()) {
  environment.frame_receivers[host] = [this](const Frame& frame) {
    if (!is_alive) return;
    port_.inject_frame(frame);
    thread_.wake_thread();
  };
}

void EngineProcess::maintain_connections(Duration elapsed) {
  for (auto& [address, link] : links_) {
    RelayProcess& relay = *relays_[address.endpoint.port];
    if (link.connection) {
      link.connection->check_keepalive(elapsed);
    } else if (is_running() && relay.is_running() && environment_.network.is_connected(host, relay.host)) {
      dial_relay(address, relay);
    }
  }
}

void EngineProcess::reset_connections(HostIndex reset_host) {
  for (auto& [address, link] : links_) {
    if (link.connection && (reset_host == host || reset_host == address.endpoint.port))
      link.connection->reset_connection();
  }
}

const engine::SessionDescription* EngineProcess::find_session(CallNumber call) const {
  for (const auto& [index, session] : sessions_) {
    if (session.call == call) return &session.description;
  }
  return nullptr;
}

Duration EngineProcess::poll_thread() {
  const TimePoint now = read_clock();
  if (now >= next_tick_time_) {
    next_tick_time_ = now + engine::ControlPlane::kTickInterval;
    control_plane_.handle_tick(now, effects_);
    perform_effects();
  }
  const bool has_received = media_plane_.receive_packets(transport_, now);
  media_plane_.handle_tick(now);
  thread_.reach_preemption_point();
  transport_.transmit_datagrams();
  for (Frame& frame : port_.take_transmitted_frames()) environment_.send_frame(host, std::move(frame));

  TimePoint next_time =
      (has_received && port_.has_pending_frames()) || media_plane_.has_pending_commands() ? now : next_tick_time_;
  for (const auto& [index, session] : sessions_) next_time = std::min(next_time, session.next_send_time);
  return next_time - now;
}

void EngineProcess::perform_effects() {
  for (const engine::RelayEffect& effect : std::exchange(effects_.relay_effects, {})) {
    const std::shared_ptr<Connection> connection = links_[effect.relay].connection;
    if (std::holds_alternative<engine::Disconnect>(effect.body)) {
      links_.erase(effect.relay);
      if (connection) connection->reset_connection();
    } else if (const auto* message = std::get_if<proto::EngineMessage>(&effect.body);
               message != nullptr && connection) {
      connection->send_message(Connection::client, message->SerializeAsString());
    }
  }
  media_plane_.submit_commands(std::exchange(effects_.media_commands, {}));
}

void EngineProcess::dial_relay(engine::RelayAddress address, RelayProcess& relay) {
  const std::uint64_t number = ++connection_count_;
  const auto is_current = [this, address, number] {
    return links_.contains(address) && links_[address].connection_number == number;
  };
  const auto handle_message = [this, address, is_current](const std::string& payload) {
    proto::RelayMessage message;
    check_promise(message.ParseFromString(payload), "protocol: a relay sent a malformed message");
    if (is_current()) control_plane_.handle_message(address, message, read_clock(), effects_);
    perform_effects();
  };
  const auto handle_close = [this, address, is_current] {
    if (!is_current()) return;
    links_[address] = {};
    control_plane_.handle_disconnected(address);
  };
  links_[address] = {relay.accept_engine({&thread_, handle_message, handle_close}), number};
  thread_.post_task([this, address, is_current] {
    if (is_current()) control_plane_.handle_connected(address, effects_);
    perform_effects();
  });
}

void EngineProcess::check_capacity() const {
  const std::uint32_t load = get_load();
  check_promise(load <= capacity_, "P6: host {} has a load of {} and a capacity of {}", host, load, capacity_);
}

void EngineProcess::start_session(engine::SessionIndex index, const engine::SessionDescription& description,
                                  TimePoint now) {
  Session& session =
      sessions_[index] = {description, static_cast<CallNumber>(std::stoul(description.call.id())), {}, now};
  for (int leg = 0; leg < description.call.legs_size(); ++leg)
    session.streams.emplace_back(session.call, leg, scheduler);
  check_capacity();
}

void EngineProcess::update_session(engine::SessionIndex index, const engine::SessionDescription& description,
                                   TimePoint /*now*/) {
  sessions_.at(index).description = description;
  check_capacity();
}

void EngineProcess::stop_session(engine::SessionIndex index, TimePoint /*now*/) { sessions_.erase(index); }

void EngineProcess::handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now,
                                   engine::MediaOutput& /*output*/) {
  if (!is_healthy(now)) return;
  for (const auto& [index, tunnel] : packets) {
    environment_.checker.check_engine_packet(sessions_.at(index).call, tunnel.header.leg_index, tunnel.payload);
  }
}

void EngineProcess::handle_tick(TimePoint now, engine::MediaOutput& output) {
  for (auto& [index, session] : sessions_) {
    const Duration delay = now - session.next_send_time;
    if (delay < 0s) continue;
    session.next_send_time = now + kPtime;
    if (!is_healthy(now)) continue;
    for (std::size_t leg = 0; leg < session.streams.size(); ++leg) {
      if (stall_recovery_ == StallRecovery::pauses_clock) session.streams[leg].pause_clock(delay);
      const std::int64_t backlog_count = stall_recovery_ == StallRecovery::sends_backlog ? delay / kPtime : 0;
      for (std::int64_t age = backlog_count; age >= 0; --age) {
        send_packets(session, leg, now - clock_offset - age * kPtime, output);
      }
    }
  }
}

void EngineProcess::send_packets(Session& session, std::size_t leg, TimePoint media_time, engine::MediaOutput& output) {
  TaggedStream& stream = session.streams[leg];
  const auto send_packet = [&](packet::TunnelType type, const Packet& packet) {
    output.send_packet(session.description.address.make_header(leg, type), packet);
  };
  std::optional<DigitUpdate> update;
  if (environment_.topology.has_mixed_media) {
    update =
        environment_.digit_sources.try_emplace({session.call, leg}, scheduler).first->second.take_update(media_time);
    if (scheduler.draw_event(kReportProbability))
      send_packet(packet::TunnelType::rtcp, stream.create_report(media_time));
  }
  // One call in three keeps its source, so that some sources outlast the longest faults.
  const bool may_change_source = session.call % 3 != 0 && (!update || environment_.changes_source_during_digits);
  if (may_change_source && scheduler.draw_event(kSourceChangeProbability)) stream.restart_source(scheduler);
  if (update) send_packet(packet::TunnelType::rtp, stream.create_event(*update));
  if (media_time >= silent_until && (!update || update->mode != DigitMode::replaces_audio)) {
    send_packet(packet::TunnelType::rtp, stream.create_audio(media_time));
  }
}

std::uint32_t EngineProcess::get_load() const {
  std::uint32_t load = 0;
  for (const auto& [index, session] : sessions_) load += session.description.call.cost();
  return load;
}

}  // namespace pomona::simulation
