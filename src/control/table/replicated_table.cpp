#include "control/table/replicated_table.hpp"

#include <algorithm>
#include <utility>

#include "control/calls/media_controls.hpp"
#include "control/endpoints/candidate_arbiter.hpp"
#include "control/table/previous_rule.hpp"
#include "fleet/pending_legs.hpp"
#include "rules/direct_route.hpp"
#include "rules/snapshot.hpp"

namespace pomona::control {
namespace {

std::unique_ptr<rules::RuleTable> create_table(const Config& config) {
  return std::make_unique<rules::RuleTable>(
      rules::TableConfig{config.virtual_endpoints.get_slot_count(), config.port_quarantine, config.tombstone_lifetime});
}

// Returns the first pair of legs that is audio and has an endpoint, or else the first pair.
std::span<const rules::Leg> find_audio_legs(const rules::Rule& rule) {
  const auto leg = std::ranges::find_if(
      rule.legs, [](const rules::Leg& other) { return !other.may_be_silent && other.remote.is_specified(); });
  const std::size_t index = leg - rule.legs.begin();
  if (index < kMaxLegCount || index == rule.legs.size()) return rule.get_engine_legs();
  return std::span(rule.legs).subspan(index - index % 2, 2);
}

std::chrono::seconds get_idle_timeout(const Config& config, const rules::Rule& rule) {
  // The data plane drops the packets of such a leg without noticing them.
  if (std::ranges::any_of(rule.legs, [](const rules::Leg& leg) { return leg.is_claim_pending; }))
    return config.hold_timeout;
  if (rule.liveness == proto::LIVENESS_UNANSWERED) return config.get_answer_timeout();
  const bool expects_media = !rule.is_ringing && std::ranges::all_of(find_audio_legs(rule), [](const rules::Leg& leg) {
    return leg.direction == proto::SENDRECV && leg.remote.is_specified() && !leg.may_be_silent;
  });
  return expects_media || rule.liveness == proto::LIVENESS_MAY_HAVE_ENDED ? config.idle_timeout : config.hold_timeout;
}

std::optional<dataplane::PeerLeg> find_peer_leg(const rules::Rule& rule, int index) {
  if (rule.legs[index].is_opaque) return dataplane::PeerLeg{rule.legs[index ^ 1].slot};
  if (!rule.is_direct()) return std::nullopt;
  const auto map =
      rule.maps_payload_types ? rules::map_payload_types(rules::parse_call(rule.call), index) : std::nullopt;
  return dataplane::PeerLeg{rule.legs[index ^ 1].slot, map.value_or(PayloadTypeMap{})};
}

// An extra pair does not follow the call's route. Its SSRCs are random and in no packet, so they make up its token.
PinToken get_source_token(const rules::Rule& rule, std::size_t index) {
  if (index < kMaxLegCount) return rule.get_source_token();
  const std::uint64_t high_bits = to_underlying(rule.legs[index - index % 2].ssrc);
  return PinToken{high_bits << 32 | to_underlying(rule.legs[index | 1].ssrc)};
}

bool receives_media(const rules::Rule& rule, std::size_t index) {
  const rules::Leg& leg = rule.legs[index];
  // Opaque datagrams have no payload type to filter by.
  if (leg.is_opaque && rule.legs[index ^ 1].has_blocks) return false;
  return leg.direction == proto::SENDRECV || leg.direction == proto::RECVONLY;
}

// Returns why the data plane cannot carry `rule`, or an empty string. Release 0.3.0 has logged such rules.
std::string_view find_defect(const rules::Rule& rule) {
  for (const rules::Leg& leg : rule.get_engine_legs()) {
    if (leg.ptime_ms == 0 || leg.payload_types.get_default_clock_rate() == 0)
      return "the stored call has a leg without a ptime_ms or a codec";
    if (leg.is_opaque != rule.legs[0].is_opaque) return "the stored call pairs an opaque leg with a plain one";
  }
  return {};
}

void mute_leg(dataplane::SetLeg& command) {
  command.sends_rtp_to_remote = false;
  command.payload_types = command.remote_payload_types = {};
  command.ptime_ms = rules::kUnusedLeg.ptime_ms;
}

}  // namespace

ReplicatedTable::ReplicatedTable(const Config& config, ResponseQueue& responses)
    : config_(config), responses_(responses), table_(create_table(config)) {
  sbc_limiter_.set_limits(config.sbc_limits, *table_);
}

void ReplicatedTable::advance_time(GroupTime now) {
  constexpr GroupTime kMinStallDuration = 1s;
  constexpr GroupTime kMaxBacklogDuration = 5s;
  if (command_count_ > 0) return;
  // The time steps back when this relay first learns the group's clock, and when the group starts anew.
  if (time_ - now >= kMinStallDuration) backlog_end_time_ = now;
  if (now - time_ >= kMinStallDuration) {
    if (time_ >= backlog_end_time_) stall_start_time_ = time_;
    backlog_end_time_ = now + kMaxBacklogDuration;
  }
  table_->set_tombstone_expiry_limit(now < backlog_end_time_ ? stall_start_time_ : GroupTime::max());
  time_ = now;
}

void ReplicatedTable::put_rule(proto::PutRule& state, const rules::CallDescription& call) {
  fleet::mark_pending_legs(*table_, call, state);
  table_->put_rule(state, call, time_, *this);
  state.mutable_call()->assign(call.serialized.get_bytes());
  append_command([&](proto::Command& command) { *command.mutable_put_rule() = std::move(state); });
}

void ReplicatedTable::add_tombstone(std::uint64_t key) {
  execute_command([&](proto::Command& command) { command.set_add_tombstone(key); });
}

void ReplicatedTable::add_tombstone(std::uint64_t key, std::chrono::seconds lifetime) {
  execute_command([&](proto::Command& command) {
    proto::TimedValues& tombstones = *command.mutable_restore_tombstones();
    tombstones.add_values(key);
    tombstones.add_deadlines_s(std::chrono::ceil<rules::QueueDeadline>(time_ + lifetime).count());
  });
}

void ReplicatedTable::erase_rule(const rules::Rule& rule, proto::EndCause cause) {
  execute_command([&](proto::Command& command) {
    command.set_erase_rule(to_underlying(rule.get_first_slot()));
    command.set_end_cause(cause);
  });
}

void ReplicatedTable::put_engine(const proto::EngineRecord& record) {
  execute_command([&](proto::Command& command) { *command.mutable_put_engine() = record; });
}

void ReplicatedTable::advance_revision(rules::Revision minimum) {
  const rules::Revision revision = std::max(table_->get_revision() + 1, minimum);
  execute_command([&](proto::Command& command) { command.set_set_revision(revision); });
}

void ReplicatedTable::continue_group_time(GroupTime min_outage, GroupTime max_outage) {
  const GroupTime outage = time_ - table_->get_entry_time();
  if (outage >= min_outage && outage <= max_outage) return;
  advance_time(table_->get_entry_time() + min_outage);
  const GroupTime offset = table_->get_clock_offset() + min_outage - outage;
  execute_command([&](proto::Command& command) { command.mutable_set_clock_state()->set_offset_us(offset.count()); });
}

std::string ReplicatedTable::take_entry() {
  batch_.Clear();
  if (std::exchange(command_count_, 0) == 0) batch_.add_commands();
  batch_.set_group_time_us(time_.count());
  batch_.set_port_quarantine_s(config_.port_quarantine.count());
  batch_.set_tombstone_lifetime_s(config_.tombstone_lifetime.count());
  table_->set_entry_time(time_);
  batch_.AppendToString(&entry_);
  // The log retains a copy without spare capacity.
  std::string entry = entry_;
  entry_.clear();
  return entry;
}

void ReplicatedTable::apply_entry(std::string_view payload) {
  check_invariant(restore_chunk(payload).has_value(), "a log entry is a CommandBatch");
  stall_evidence_.record_entry(rules::get_epoch(table_->get_revision()), table_->get_entry_time());
}

std::unique_ptr<replication::SnapshotSource> ReplicatedTable::create_snapshot() {
  return std::make_unique<rules::Snapshot>(*table_);
}

void ReplicatedTable::reset_state() {
  table_ = create_table(config_);
  sbc_limiter_.clear_calls();
  previous_endpoints_.clear();
  transaction_.dataplane_commands.assign(1, dataplane::ClearAll{});
  transaction_.resets_table = true;
}

Result<> ReplicatedTable::restore_chunk(std::string_view chunk) {
  return decoder_.apply_payload(chunk, *table_, *this);
}

void ReplicatedTable::handle_rule_change(const rules::Rule& rule, rules::Pin previous_pin) {
  sbc_limiter_.handle_rule_change(rule);
  const LegSlot slot = rule.get_first_slot();
  if (previous_endpoints_.contains(slot)) {
    add_leg_commands(make_previous_rule(*table_, rule, *table_->find_undo_record(slot)));
  } else {
    add_leg_commands(rule);
  }
  add_session_changes(rule, previous_pin);
}

void ReplicatedTable::handle_tentative_change(const rules::Rule& rule, const proto::UndoRecord& undo) {
  if (undo.previous_call().empty() || !changes_forwarding(rule, rules::parse_call_description(undo.previous_call())))
    return;
  const rules::Rule previous = make_previous_rule(*table_, rule, undo);
  std::vector<Endpoint>& endpoints = previous_endpoints_[rule.get_first_slot()];
  for (const rules::Leg& leg : previous.legs) std::ranges::copy(leg.list_held_endpoints(), back_inserter(endpoints));
  // The update precedes its undo record in the same entry. Its commands are replaced where they are, because the
  // mappings of new legs follow them.
  std::deque<dataplane::Command>& commands = transaction_.dataplane_commands;
  const std::size_t first_index = commands.size();
  add_leg_commands(previous);
  for (std::size_t index = 0; index < first_index; ++index) {
    const auto* command = std::get_if<dataplane::SetLeg>(&commands[index]);
    if (command != nullptr && command->first_slot == rule.get_first_slot() &&
        command->ssrc == rule.get_leg(command->slot).ssrc)
      commands[index] = commands[first_index + rule.get_leg_index(command->slot)];
  }
}

void ReplicatedTable::handle_finalization(const rules::Rule& rule) {
  if (!end_previous_rule(rule)) return;
  sbc_limiter_.handle_rule_change(rule);
  add_leg_commands(rule);
}

bool ReplicatedTable::end_previous_rule(const rules::Rule& rule) {
  const auto entry = previous_endpoints_.extract(rule.get_first_slot());
  if (entry.empty()) return false;
  for (const Endpoint endpoint : entry.mapped()) {
    const auto holds_endpoint = [&](const rules::Leg& leg) {
      return std::ranges::count(leg.list_held_endpoints(), endpoint) != 0;
    };
    if (std::ranges::none_of(rule.legs, holds_endpoint)) handle_endpoint_release(endpoint);
  }
  return true;
}

void ReplicatedTable::add_leg_commands(const rules::Rule& rule) {
  const std::chrono::seconds idle_timeout = get_idle_timeout(config_, rule);
  const std::string_view defect = find_defect(rule);
  if (!defect.empty()) {
    transaction_.events.push_back({{.type = Event::Type::call_failed,
                                    .subject = std::string(rule.get_id()),
                                    .cause = std::string(defect),
                                    .call_count = 1}});
  }
  for (std::uint8_t leg_index = 0; const rules::Leg& leg : rule.legs) {
    dataplane::Command& command = transaction_.dataplane_commands.emplace_back(dataplane::SetLeg{
        .slot = leg.slot,
        .first_slot = rule.get_first_slot(),
        .leg_index = static_cast<std::uint8_t>(leg_index % 2),
        .remote = leg.holds_endpoint() && !leg.is_claim_pending ? leg.remote : Endpoint{},
        .remote_rtcp = leg.holds_rtcp_endpoint() && !leg.is_claim_pending ? leg.remote_rtcp : Endpoint{},
        .rtcp_mux = leg.rtcp_mux,
        .sends_rtp_to_remote = receives_media(rule, leg_index),
        .ssrc = leg.ssrc,
        .payload_types = leg.payload_types,
        .remote_payload_types = leg.remote_payload_types,
        .ptime_ms = leg.ptime_ms,
        .pin_token = get_source_token(rule, leg_index),
        .engine = rule.pin.engine,
        .idle_timeout_s = static_cast<std::uint32_t>(idle_timeout.count()),
        .awaits_source = leg.is_unconfirmed,
        .challenge_number = leg.challenge_number,
        .peer = find_peer_leg(rule, leg_index),
        .is_opaque = leg.is_opaque,
        .filter = create_packet_filter(rule, leg_index),
    });
    set_candidates(rule, leg_index++, std::get<dataplane::SetLeg>(command));
    if (!defect.empty()) mute_leg(std::get<dataplane::SetLeg>(command));
  }
}

void ReplicatedTable::handle_pin_change(const rules::Rule& rule, rules::Pin previous_pin) {
  // Bounds the time for which one command keeps a worker from its frames.
  constexpr std::size_t kMaxEntryCount = 512;
  std::deque<dataplane::Command>& commands = transaction_.dataplane_commands;
  auto* pins = commands.empty() ? nullptr : std::get_if<dataplane::SetPins>(&commands.back());
  if (pins == nullptr || pins->entries.size() >= kMaxEntryCount) {
    pins = &std::get<dataplane::SetPins>(commands.emplace_back(dataplane::SetPins{}));
  }
  for (const rules::Leg& leg : rule.get_engine_legs())
    pins->entries.push_back({leg.slot, rule.pin.engine, rule.pin.token});
  add_session_changes(rule, previous_pin);
}

void ReplicatedTable::add_session_changes(const rules::Rule& rule, rules::Pin previous_pin) {
  if (previous_pin.is_set() && previous_pin != rule.pin) {
    transaction_.session_changes.push_back({SessionChange::Type::move, previous_pin, rule.get_key()});
    last_repin_time_ = time_;
  }
  if (rule.pin.is_set() && rule.revision == table_->get_revision()) {
    transaction_.session_changes.push_back({SessionChange::Type::update, rule.pin, rule.get_key()});
  }
}

void ReplicatedTable::handle_rule_erasure(const rules::Rule& rule) {
  sbc_limiter_.handle_rule_erasure(rule);
  end_previous_rule(rule);
  for (const rules::Leg& leg : rule.legs) handle_leg_erasure(leg);
  if (rule.pin.is_set())
    transaction_.session_changes.push_back({SessionChange::Type::erasure, rule.pin, rule.get_key()});
}

void ReplicatedTable::handle_leg_erasure(const rules::Leg& leg) {
  transaction_.dataplane_commands.emplace_back(dataplane::ClearLeg{leg.slot});
}

void ReplicatedTable::handle_call_end(const rules::Rule& rule, proto::EndCause cause, GroupTime time) {
  EndedCall& call = transaction_.ended_calls.emplace_back(
      EndedCall{.call = rule.call,
                .cause = cause,
                .creation_time = rule.creation_time,
                .end_time = time,
                .creation_epoch = Epoch{rule.creation_epoch},
                .end_epoch = rules::get_epoch(table_->get_revision()),
                .end_revision = table_->get_revision(),
                .skipped_epoch_count = table_->count_skipped_epochs(Epoch{rule.creation_epoch}),
                .engine_history = rule.engine_history,
                .recordings = rule.recordings});
  for (const rules::Leg& leg : rule.legs) call.legs.push_back({leg.slot, leg.ssrc, leg.is_detached});
  if (rule.pin.is_set()) call.engine_name = table_->get_engine(rule.pin.engine).record.name();
}

void ReplicatedTable::handle_mapping_change(const rules::Leg& leg) {
  transaction_.dataplane_commands.emplace_back(dataplane::SetMapping{leg.slot, leg.mapping});
}

void ReplicatedTable::handle_endpoint_release(Endpoint remote) {
  responses_.mark_draining(remote);
  transaction_.released_endpoints.push_back(remote);
}

void ReplicatedTable::handle_engine_change(const proto::EngineRecord& record, const proto::EngineRecord& previous) {
  if (record.media_address() != previous.media_address()) {
    transaction_.dataplane_commands.emplace_back(
        dataplane::SetEngine{static_cast<EngineIndex>(record.index()), Ipv4Address{record.media_address()}});
  }
}

}  // namespace pomona::control
