#include "control/replicated_table.hpp"

#include <algorithm>
#include <utility>

#include "rules/snapshot.hpp"

namespace pomona::control {
namespace {

class TableSnapshot final : public replication::SnapshotSource {
 public:
  explicit TableSnapshot(rules::RuleTable& table) : snapshot_(table) {}
  std::optional<std::string> read_chunk() override { return snapshot_.read_chunk(); }

 private:
  rules::Snapshot snapshot_;
};

std::unique_ptr<rules::RuleTable> create_table(const Config& config) {
  return std::make_unique<rules::RuleTable>(
      rules::TableConfig{config.virtual_endpoints.get_slot_count(), config.port_quarantine, config.tombstone_lifetime});
}

}  // namespace

ReplicatedTable::ReplicatedTable(const Config& config, ResponseQueue& responses)
    : config_(config), responses_(responses), table_(create_table(config)) {}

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

void ReplicatedTable::put_rule(proto::PutRule state, const rules::CallDescription& call) {
  state.mutable_call()->assign(call.serialized.get_bytes());
  table_->put_rule(state, call, *this);
  append_command([&](proto::Command& command) { *command.mutable_put_rule() = std::move(state); });
}

std::string ReplicatedTable::take_entry() {
  batch_.Clear();
  if (std::exchange(command_count_, 0) == 0) batch_.add_commands();
  batch_.set_group_time_us(time_.count());
  batch_.AppendToString(&entry_);
  // The log retains a copy without spare capacity.
  std::string entry = entry_;
  entry_.clear();
  return entry;
}

void ReplicatedTable::apply_entry(std::string_view payload) {
  check_invariant(restore_chunk(payload).has_value(), "a log entry is a CommandBatch");
}

std::unique_ptr<replication::SnapshotSource> ReplicatedTable::create_snapshot() {
  return std::make_unique<TableSnapshot>(*table_);
}

void ReplicatedTable::reset_state() {
  table_.reset();
  table_ = create_table(config_);
  transaction_.dataplane_commands.assign(1, dataplane::ClearAll{});
}

Result<> ReplicatedTable::restore_chunk(std::string_view chunk) {
  google::protobuf::Arena arena;
  auto& batch = *google::protobuf::Arena::CreateMessage<proto::CommandBatch>(&arena);
  if (!batch.ParseFromArray(chunk.data(), static_cast<int>(chunk.size()))) {
    return make_error("{} bytes are not a CommandBatch", chunk.size());
  }
  table_->apply_batch(batch, *this);
  return {};
}

void ReplicatedTable::handle_rule_change(const rules::Rule& rule, rules::Pin previous_pin) {
  const bool expects_media = !rule.is_ringing && std::ranges::all_of(rule.legs, [](const rules::Leg& leg) {
    return leg.direction == proto::SENDRECV && leg.remote.is_specified();
  });
  const std::chrono::seconds idle_timeout = expects_media ? config_.idle_timeout : config_.hold_timeout;
  for (std::uint8_t leg_index = 0; const rules::Leg& leg : rule.legs) {
    transaction_.dataplane_commands.emplace_back(dataplane::SetLeg{
        .slot = leg.slot,
        .first_slot = rule.get_first_slot(),
        .leg_index = leg_index++,
        .remote = leg.holds_endpoint() ? leg.remote : Endpoint{},
        .remote_rtcp = leg.holds_rtcp_endpoint() ? leg.remote_rtcp : Endpoint{},
        .rtcp_mux = leg.rtcp_mux,
        .sends_rtp_to_remote = leg.direction == proto::SENDRECV || leg.direction == proto::RECVONLY,
        .ssrc = leg.ssrc,
        .clock_rate = leg.clock_rate,
        .ptime_ms = leg.ptime_ms,
        .dtmf_payload_type = leg.dtmf_payload_type,
        .pin_token = rule.pin.token,
        .engine = rule.pin.engine,
        .idle_timeout_s = static_cast<std::uint32_t>(idle_timeout.count()),
    });
  }
  if (previous_pin.is_set() && previous_pin != rule.pin) {
    transaction_.session_changes.push_back({previous_pin});
    last_repin_time_ = time_;
  }
  if (rule.pin.is_set()) transaction_.session_changes.push_back({rule.pin, rule.get_first_slot()});
}

void ReplicatedTable::handle_rule_erasure(const rules::Rule& rule) {
  for (const rules::Leg& leg : rule.legs) transaction_.dataplane_commands.emplace_back(dataplane::ClearLeg{leg.slot});
  if (rule.pin.is_set()) transaction_.session_changes.push_back({.pin = rule.pin, .has_call_ended = true});
}

void ReplicatedTable::handle_mapping_change(const rules::Leg& leg) {
  transaction_.dataplane_commands.emplace_back(dataplane::SetMapping{leg.slot, leg.mapping});
}

void ReplicatedTable::handle_endpoint_release(Endpoint remote) {
  responses_.mark_draining(remote);
  transaction_.released_endpoints.push_back(remote);
}

void ReplicatedTable::handle_engine_address_change(EngineIndex engine, Ipv4Address media_address) {
  transaction_.dataplane_commands.emplace_back(dataplane::SetEngine{engine, media_address});
}

}  // namespace pomona::control
