#include "control/undecided_updates.hpp"

#include <absl/container/flat_hash_map.h>

#include "common/media_settings.hpp"

namespace pomona::control {

bool is_caused_by_update(const proto::Call& previous, const proto::Call& call, bool has_audio) {
  if (has_audio) return !previous.service().record();
  return serialize_media_settings(previous) != serialize_media_settings(call);
}

bool is_undoable_update(const proto::Call& previous, const proto::Call& call) {
  return is_caused_by_update(previous, call, /*has_audio=*/true) &&
         is_caused_by_update(previous, call, /*has_audio=*/false);
}

void UndecidedUpdates::record_batch(const proto::CommandBatch& batch, const rules::RuleTable& table) {
  for (const proto::Command& command : batch.commands()) {
    // The active of a new epoch may lack the entries, and then acknowledges a repetition while its call is pending.
    if (rules::get_epoch(command.set_revision()) > rules::get_epoch(table.get_revision())) remove_all_entries();
    if (command.put_rule().is_undoable()) record_update(command.put_rule(), table);
  }
  // These come last, because `table` does not show yet that the batch has taken an update's engine down.
  for (const proto::Command& command : batch.commands()) record_command(command);
}

void UndecidedUpdates::record_command(const proto::Command& command) {
  if (command.has_set_pins()) record_moves(command.set_pins());
  if (!command.has_put_engine() || command.put_engine().is_up()) return;
  // A response does not wait for an engine that is down.
  for (Entry& entry : entries_) {
    if (to_underlying(entry.pin.engine) == command.put_engine().index()) entry.pin = {};
  }
}

void UndecidedUpdates::record_update(const proto::PutRule& update, const rules::RuleTable& table) {
  if (update.pin_token() == 0) return;
  const proto::LegState& leg = update.legs(0);
  const rules::Rule* rule = table.find_rule(rules::make_call_key(LegSlot{leg.slot()}, Ssrc{leg.ssrc()}));
  if (rule == nullptr || update.version() != rule->version + 1 || rule->pin.token != PinToken{update.pin_token()} ||
      !table.get_engine(rule->pin.engine).record.is_up()) {
    return;
  }
  entries_.push_back({rule->get_key(),
                      update.version(),
                      rule->pin,
                      {.fingerprint = Fingerprint{update.fingerprint()},
                       .previous_call = std::string(rule->call.get_bytes()),
                       .previous_service_start_time = rule->service_start_time}});
}

void UndecidedUpdates::record_moves(const proto::SetPins& moves) {
  if (moves.pending_moves().empty()) return;
  absl::flat_hash_map<PinToken, rules::Pin> new_pins;
  for (const proto::SetPins::PendingMove& move : moves.pending_moves()) {
    const auto index = static_cast<int>(move.index());
    new_pins[PinToken{move.previous_pin_token()}] = {static_cast<EngineIndex>(moves.engines(index)),
                                                     PinToken{moves.pin_tokens(index)}};
  }
  for (Entry& entry : entries_) {
    if (const auto pin = new_pins.find(entry.pin.token); pin != new_pins.end()) entry.pin = pin->second;
  }
}

std::optional<Rollback> UndecidedUpdates::find_rollback(const rules::Rule& rule) const {
  for (const Entry& entry : entries_) {
    if (entry.call_key == rule.get_key() && entry.version == rule.version && entry.pin == rule.pin &&
        rule.pin.is_set()) {
      return entry.rollback;
    }
  }
  return std::nullopt;
}

}  // namespace pomona::control
