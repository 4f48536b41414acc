#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

engine::RelayAddress get_relay_address(std::size_t index) {
  return {GroupId{0}, {Ipv4Address{1}, static_cast<std::uint16_t>(index)}};
}

Ipv4Address get_engine_address(std::size_t index) { return Ipv4Address{100} + index; }

bool can_refuse(const proto::Call& call) { return call.service().record() || !call.service().prompt().empty(); }

std::uint32_t compute_work(const proto::Call& call) {
  return call.service().prompt() == "costly.wav" ? 4 : call.cost();
}

}  // namespace

void ScriptedRelay::send_to_dataplane(dataplane::Command command) {
  if (const auto* body = std::get_if<dataplane::SetLeg>(&command)) legs[body->slot] = *body;
  if (const auto* body = std::get_if<dataplane::SetPins>(&command)) {
    for (const auto& [slot, engine, pin_token] : body->entries) {
      dataplane::SetLeg& leg = legs.at(slot);
      leg.engine = engine;
      if (!leg.peer) leg.pin_token = pin_token;
    }
  }
  if (const auto* body = std::get_if<dataplane::ClearLeg>(&command)) legs.erase(body->slot);
  if (const auto* body = std::get_if<dataplane::SetMapping>(&command)) mappings[body->slot] = body->mapping;
  if (const auto* body = std::get_if<dataplane::SetRole>(&command)) {
    role = *body;
    legs_at_role_change = legs;
  }
  if (const auto* body = std::get_if<dataplane::SetGroupClock>(&command)) clock = body->clock;
  if (const auto* body = std::get_if<dataplane::SendProbes>(&command)) probe_number = body->sequence_number;
  if (const auto* body = std::get_if<dataplane::Barrier>(&command)) {
    barriers.push_back({body->sequence_number});
  }
  if (const auto* body = std::get_if<dataplane::CheckPaths>(&command)) {
    for (const Ipv4Address address : body->addresses) {
      (address == stalled_address ? stalled_checks : events)
          .emplace_back(dataplane::PathChecked{address, body->number});
    }
  }
  if (auto* body = std::get_if<dataplane::CheckHolder>(&command);
      body != nullptr && !heard_slots.contains(body->slot)) {
    body->report.silent_holder = body->slot;
    events.emplace_back(body->report);
  }
  if (std::holds_alternative<dataplane::ClearAll>(command)) {
    legs.clear();
    mappings.clear();
  }
}

ScriptedGroupTest::ScriptedGroupTest() {
  for (std::size_t index = 0; index < kNodeCount; ++index) start_engine(index);
  assignment_.clock = {now};
  start_voter(kNodeCount);
  restart_relays();
  set_standbys({1, 2});
  advance_time(200ms);
}

void ScriptedGroupTest::start_voter(std::size_t index) {
  std::unique_ptr<ScriptedRelay>& voter = get_voter(index);
  voter.reset();
  journals[index].restart_process();
  voter = std::make_unique<ScriptedRelay>(
      Config{.replication = {.self = {static_cast<RelayId>(index), Incarnation{++last_id_}},
                             // A relay that has missed more than a few entries gets a snapshot.
                             .retention_size = 512,
                             .journal_storage = &journals[index]},
             .virtual_endpoints = {.first_address = Ipv4Address{200}, .address_count = 1, .port_count = 8192},
             .group_prefixes = {{}}});
  for (std::size_t other = 0; other < kVoterCount; ++other) {
    if (other == index || !get_voter(other)) continue;
    get_voter(other)->peer_messages[index].clear();
    get_voter(other)->controller.handle_peer_connection(static_cast<failover::VoterId>(index));
    voter->controller.handle_peer_connection(static_cast<failover::VoterId>(other));
  }
}

void ScriptedGroupTest::start_relay(std::size_t index) {
  start_voter(index);
  for (std::size_t engine = 0; engine < kNodeCount; ++engine) connect_engine(engine, index);
}

void ScriptedGroupTest::start_relay_with_empty_disk(std::size_t index) {
  relays[index].reset();
  journals[index].lose_power();
  journals[index].disk_copy.clear();
  listed_relays_.erase(index);
  start_relay(index);
}

void ScriptedGroupTest::start_engine(std::size_t index, std::optional<proto::Capabilities> capabilities) {
  engine::Config config{.name = std::to_string(index),
                        .media_address = get_engine_address(index),
                        .capacity = engine_capacity,
                        .capabilities = std::move(capabilities),
                        .can_refuse = can_refuse,
                        .compute_work = compute_work};
  for (std::size_t relay = 0; relay < kNodeCount; ++relay) {
    config.groups[GroupId{0}].relays.push_back(get_relay_address(relay).endpoint);
  }
  engines[index] = std::make_unique<ScriptedEngine>(ScriptedEngine{{config, ++last_id_}});
  engines[index]->plane.handle_tick(now, engines[index]->effects);
  for (std::size_t relay = 0; relay < kNodeCount; ++relay) {
    if (relays[relay]) connect_engine(index, relay);
  }
}

void ScriptedGroupTest::connect_engine(std::size_t engine, std::size_t relay) {
  const ConnectionId id{++last_id_ * kNodeCount + engine};
  relays[relay]->controller.handle_engine_disconnection(std::exchange(relays[relay]->engine_connections[engine], id));
  relays[relay]->engine_messages[engine].clear();
  engines[engine]->relay_messages[relay].clear();
  engines[engine]->plane.handle_disconnected(get_relay_address(relay));
  engine::Effects effects;
  engines[engine]->plane.handle_connected(get_relay_address(relay), effects);
  engines[engine]->registration = std::get<proto::EngineMessage>(effects.relay_effects.at(0).body).SerializeAsString();
  engines[engine]->relay_messages[relay].push_back(engines[engine]->registration);
}

void ScriptedGroupTest::set_standbys(const std::vector<std::size_t>& standbys,
                                     std::optional<std::size_t> joining_relay) {
  ++assignment_.version;
  assignment_.feature_level = feature_level;
  listed_relays_ = {standbys.begin(), standbys.end()};
  listed_relays_.insert(to_underlying(assignment_.active->relay));
  for (std::size_t index = 0; index < kVoterCount; ++index) {
    ScriptedRelay& voter = *get_voter(index);
    failover::Assignment assignment = assignment_;
    assignment.role = std::ranges::count(standbys, index) > 0 ? failover::Role::standby : failover::Role::joining;
    if (voter.member == assignment.active) {
      assignment.role = failover::Role::active;
      assignment.commits_to_journals = feature_level >= FeatureLevel::release_0_3;
      assignment.followers.push_back({witness->member, failover::FollowerStage::required});
      for (const std::size_t standby : standbys) {
        assignment.followers.push_back({relays[standby]->member, failover::FollowerStage::listed});
      }
      if (feature_level >= FeatureLevel::release_0_3_1) {
        std::vector<failover::VoterMember>& voters = assignment.sync_voters.emplace().current;
        for (const std::size_t relay : listed_relays_) voters.push_back({static_cast<failover::VoterId>(relay)});
        voters.push_back({static_cast<failover::VoterId>(kNodeCount)});
      }
      if (joining_relay) assignment.followers.push_back({relays[*joining_relay]->member});
    }
    if (voter.is_running) voter.controller.handle_assignment(assignment, now);
  }
}

void ScriptedGroupTest::start_epoch(std::size_t relay, const std::vector<std::size_t>& standbys) {
  assignment_.epoch = Epoch{to_underlying(assignment_.epoch) + 1};
  assignment_.active = relays[relay]->member;
  assignment_.may_lack_commits = std::exchange(has_lost_power_, false);
  assignment_.may_lack_changes = assignment_.may_lack_commits && !has_intact_disks_;
  if (!listed_relays_.contains(relay)) fetch_log(relay);
  set_standbys(standbys);
}

void ScriptedGroupTest::fetch_log(std::size_t relay) {
  ++assignment_.version;
  for (std::size_t index = 0; index < kVoterCount; ++index) {
    failover::Assignment assignment = assignment_;
    if (index == relay) assignment.log_source = {witness->member, witness->progress.journal.id};
    if (get_voter(index)->is_running) get_voter(index)->controller.handle_assignment(assignment, now);
  }
  const failover::Progress& progress = relays[relay]->progress;
  wait_until([&] { return progress.assignment_version == assignment_.version && progress.has_fetched_log; });
}

Duration ScriptedGroupTest::restart_relays() {
  const TimePoint start_time = now;
  for (std::size_t index = 0; index < kNodeCount; ++index) start_relay(index);
  start_epoch(0);
  wait_until_serving();
  return now - start_time;
}

void ScriptedGroupTest::limit_disk_copies() {
  std::ranges::transform(journals, disk_backups_.emplace().begin(), &replication::MemoryJournalStorage::disk_copy);
  has_intact_disks_ = false;
}

void ScriptedGroupTest::lose_power(Duration clock_step) {
  for (std::size_t index = 0; index < kVoterCount; ++index) {
    get_voter(index).reset();
    journals[index].lose_power();
    if (disk_backups_) journals[index].disk_copy = disk_backups_->at(index);
  }
  disk_backups_.reset();
  start_voter(kNodeCount);
  assignment_.clock.origin -= clock_step;
  listed_relays_ = {0};
  has_lost_power_ = true;
  restart_relays();
}

void ScriptedGroupTest::advance_time(Duration duration) {
  for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
    for (std::size_t index = 0; index < kVoterCount; ++index) {
      if (get_voter(index)->is_running) run_relay(index);
    }
    for (std::size_t index = 0; index < kNodeCount; ++index) {
      if (engines[index]->is_running) run_engine(index);
    }
  }
}

Duration ScriptedGroupTest::wait_until(const std::function<bool()>& condition) {
  const TimePoint start_time = now;
  for (; !condition(); advance_time(1ms)) {
    if (now > start_time + 10s) throw std::runtime_error("the condition is false after 10 s");
  }
  return now - start_time;
}

void ScriptedGroupTest::run_relay(std::size_t index) {
  ScriptedRelay& relay = *get_voter(index);
  for (std::size_t source = 0; source < kVoterCount; ++source) {
    for (const std::string& message : std::exchange(get_voter(source)->peer_messages[index], {})) {
      get_value_or_throw(relay.controller.handle_peer_message(message, now));
    }
    if (source == kNodeCount || index == kNodeCount) continue;
    ScriptedEngine& engine = *engines[source];
    if (!engine.is_running) continue;
    for (const std::string& message : std::exchange(engine.relay_messages[index], {})) {
      get_value_or_throw(relay.controller.handle_engine_message(relay.engine_connections[source], message, now));
    }
    if (!engine.answers_probes) continue;
    if (const rules::Engine* entry = relay.controller.get_table().find_engine(to_underlying(engine.incarnation))) {
      relay.events.emplace_back(dataplane::ProbeReply{entry->get_index(), engine.incarnation, relay.probe_number,
                                                      relay.role.epoch, engine.consumes_media ? relay.probe_number : 0,
                                                      true, engine.loss});
    }
  }
  if (!relay.has_stalled_worker) {
    for (const dataplane::BarrierReached barrier : std::exchange(relay.barriers, {}))
      relay.events.emplace_back(barrier);
  }
  for (const dataplane::Event& event : std::exchange(relay.events, {})) {
    relay.controller.handle_dataplane_event(event, now);
  }
  relay.controller.poll(now);
}

void ScriptedGroupTest::run_engine(std::size_t index) {
  ScriptedEngine& engine = *engines[index];
  const auto has_detached = [&] {
    return std::ranges::any_of(engine.effects.relay_effects, [](const auto& effect) {
      return std::holds_alternative<engine::Disconnect>(effect.body);
    });
  };
  for (std::size_t source = 0; source < kNodeCount && engine.reads_messages; ++source) {
    for (const std::string& payload : std::exchange(relays[source]->engine_messages[index], {})) {
      proto::RelayMessage message;
      check_invariant(message.ParseFromString(payload), "payload is a RelayMessage");
      if (!has_detached()) engine.plane.handle_message(get_relay_address(source), message, now, engine.effects);
    }
  }
  if (has_detached()) engine.is_running = false;
  std::vector<engine::MediaCommand> commands;
  if (engine.applies_commands) commands.swap(engine.effects.media_commands);
  for (const auto& [group, command] : commands) {
    if (const auto* body = std::get_if<engine::AttachGroup>(&command)) engine.incarnation = body->incarnation;
    if (const auto* body = std::get_if<engine::DeleteSession>(&command)) engine.sessions.erase(body->pin_token);
    if (const auto* body = std::get_if<engine::SetSession>(&command)) {
      const engine::SessionDescription& session = *body->description;
      engine.sessions[session.address.pin_token] = session.call;
      if (can_refuse(session.call) || session.checks_recording)
        engine.results.push_back({session.address, session.version});
      if (body->needs_confirmation)
        engine.plane.handle_session_result({session.address, session.version}, engine.effects);
    }
  }
  for (auto& failures = engine.failures_by_retry_time; !failures.empty() && failures.begin()->first <= now;) {
    const engine::SessionResult result = failures.extract(failures.begin()).mapped();
    if (engine.sessions.contains(result.address.pin_token)) engine.results.push_back(result);
  }
  for (; !engine.is_deciding && !engine.results.empty(); engine.results.pop_back()) {
    engine.results.back().error = engine.recording_error;
    engine.last_result = engine.results.back();
    if (engine.recording_error) engine.failures_by_retry_time.emplace(now + 1s, engine.results.back());
    engine.plane.handle_session_result(engine.results.back(), engine.effects);
  }
  for (const auto& [relay, body] : std::exchange(engine.effects.relay_effects, {})) {
    if (const auto* message = std::get_if<proto::EngineMessage>(&body)) {
      engine.relay_messages[relay.endpoint.port].push_back(message->SerializeAsString());
    }
  }
}

proto::Call ScriptedGroupTest::describe_call(const std::string& id, std::uint16_t port) {
  proto::Call call;
  call.set_id(id);
  call.set_cost(1);
  call.set_signaling_state("dialog of " + id);
  proto::Leg& leg = *call.add_legs();
  set_endpoint(*leg.mutable_remote(), {Ipv4Address{300}, port});
  leg.mutable_codec()->set_clock_rate(8000);
  leg.set_ptime_ms(20);
  return call;
}

RequestId ScriptedGroupTest::submit_request(Request request) {
  const RequestId id{++last_id_};
  get_active().controller.handle_request(id, std::move(request), now);
  return id;
}

Response ScriptedGroupTest::wait_for_response(RequestId id) {
  wait_until([&] { return is_answered(id); });
  return get_active().responses.at(id);
}

CallRecord ScriptedGroupTest::create_call(const proto::Call& call, std::size_t engine) {
  const auto drain_others = [&](bool is_draining) {
    for (std::size_t other = 0; other < kNodeCount; ++other) {
      if (other != engine) submit_request(SetEngineDraining{std::to_string(other), is_draining});
    }
  };
  drain_others(true);
  const RequestId id = submit_request(CreateCall{call});
  drain_others(false);
  return wait_for_response(id).calls.at(0);
}

void ScriptedGroupTest::propose_mapping(const std::string& id, const EncodedMapping& mapping) {
  const dataplane::SetLeg& leg = get_leg(id);
  get_active().events.emplace_back(
      dataplane::MappingProposal{assignment_.epoch, leg.slot, leg.ssrc, leg.pin_token, mapping});
}

const rules::Rule& ScriptedGroupTest::get_rule(const std::string& id) {
  const rules::Rule* rule = get_table().find_rule(id);
  if (rule == nullptr) throw std::runtime_error("the table lacks call " + id);
  return *rule;
}

std::set<std::string> ScriptedGroupTest::list_calls() {
  std::set<std::string> ids;
  const Response response = execute_request(ListCalls{});
  for (const CallRecord& call : response.calls) ids.insert(call.id);
  return ids;
}

}  // namespace pomona::control
