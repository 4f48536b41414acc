#include "control/engines/engine_sessions.hpp"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "common/engine_protocol.hpp"
#include "rules/prefetch.hpp"

namespace pomona::control {
namespace {

using google::protobuf::internal::WireFormatLite;

// A call that has moved has two sessions until the old engine learns of it.
constexpr Duration kMaxMoveDelay = 32ms;

Result<> validate_inventory(const proto::Inventory& inventory) {
  const int size = inventory.pin_tokens_size();
  if (inventory.call_keys_size() == size && inventory.versions_size() == size) return {};
  return make_error("inventory has {} pin_tokens, {} call_keys and {} versions", size, inventory.call_keys_size(),
                    inventory.versions_size());
}

// Returns the rule of entry `index`, if it exists, and starts to load those of later entries.
const rules::Rule* find_listed_rule(const rules::RuleTable& table, const proto::Inventory& inventory, int index) {
  const auto get_slot = [&](int distance) {
    const rules::CallKey key{inventory.call_keys(std::min(index + distance, inventory.call_keys_size() - 1))};
    return LegSlot{to_underlying(get_first_slot(key)) % table.get_slots().slot_count};
  };
  table.prefetch_slot(get_slot(2 * kPrefetchDistance));
  table.prefetch_rule(get_slot(kPrefetchDistance));
  return table.find_rule(rules::CallKey{inventory.call_keys(index)});
}

// Returns the parts of `call` before and after signaling_state, which no engine reads, and which is most of an ng call.
std::array<std::string_view, 2> omit_signaling_state(std::string_view call) {
  google::protobuf::io::CodedInputStream input(to_bytes(call).data(), static_cast<int>(call.size()));
  for (int start = 0; const std::uint32_t tag = input.ReadTag(); start = input.CurrentPosition()) {
    if (!WireFormatLite::SkipField(&input, tag)) break;
    if (WireFormatLite::GetTagFieldNumber(tag) == proto::Call::kSignalingStateFieldNumber)
      return {call.substr(0, start), call.substr(input.CurrentPosition())};
  }
  return {call, {}};
}

// Writes the tag and the length of a field that has `size` bytes, and returns the end of what it has written.
std::uint8_t* write_field_header(int field_number, std::size_t size, std::uint8_t* output) {
  return WireFormatLite::WriteUInt32NoTagToArray(
      size, WireFormatLite::WriteTagToArray(field_number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED, output));
}

enum class SessionKind : std::uint8_t { accepted, tentative, recording_trial };

// Appends a RelayMessage that has only the Session of `rule`, with `pin_token` and the serialized `call`. Concatenated
// messages parse as one. The generated serializer takes twice as long, which a re-pin would add to the gap.
void append_session(const rules::Rule& rule, PinToken pin_token, std::string_view call, SessionKind kind, GroupTime now,
                    std::string& output) {
  using proto::Session;
  constexpr std::size_t kMaxFieldSize = 11;
  const auto [call_prefix, call_suffix] = omit_signaling_state(call);
  std::array<std::uint8_t, (9 + kMaxLegCount) * kMaxFieldSize> fields;
  std::uint8_t* end =
      WireFormatLite::WriteFixed64ToArray(Session::kPinTokenFieldNumber, to_underlying(pin_token), fields.data());
  std::size_t slots_size = 0;
  for (const rules::Leg& leg : rule.get_engine_legs())
    slots_size += WireFormatLite::UInt32Size(to_underlying(leg.slot));
  end = write_field_header(Session::kLegSlotsFieldNumber, slots_size, end);
  for (const rules::Leg& leg : rule.get_engine_legs())
    end = WireFormatLite::WriteUInt32NoTagToArray(to_underlying(leg.slot), end);
  end = WireFormatLite::WriteUInt64ToArray(Session::kElapsedUsFieldNumber,
                                           std::max(now - rule.service_start_time, GroupTime{}).count(), end);
  end = WireFormatLite::WriteUInt64ToArray(Session::kVersionFieldNumber, rule.version, end);
  end = WireFormatLite::WriteFixed64ToArray(Session::kCallKeyFieldNumber, to_underlying(rule.get_key()), end);
  end = WireFormatLite::WriteFixed64ToArray(Session::kInventoryVersionFieldNumber, rule.version, end);
  if (kind != SessionKind::accepted)
    end = WireFormatLite::WriteBoolToArray(Session::kIsTentativeFieldNumber, true, end);
  if (kind == SessionKind::recording_trial)
    end = WireFormatLite::WriteBoolToArray(Session::kChecksRecordingFieldNumber, true, end);
  end = write_field_header(Session::kCallFieldNumber, call_prefix.size() + call_suffix.size(), end);
  const std::size_t size = end - fields.data() + call_prefix.size() + call_suffix.size();

  std::array<std::uint8_t, kMaxFieldSize> session_header;
  std::uint8_t* const session_end =
      write_field_header(proto::SessionBatch::kSessionsFieldNumber, size, session_header.data());
  std::array<std::uint8_t, 2 * kMaxFieldSize> headers;
  std::uint8_t* const batch_end = write_field_header(proto::RelayMessage::kSessionBatchFieldNumber,
                                                     session_end - session_header.data() + size, headers.data());
  output.append(to_string_view(Bytes(headers.data(), std::copy(session_header.data(), session_end, batch_end))));
  output.append(to_string_view(Bytes(fields.data(), end))).append(call_prefix).append(call_suffix);
}

}  // namespace

void EngineSessions::encode_changes() {
  std::vector<SessionChange>& changes = state_.get_transaction().session_changes;
  const auto get_slot = [](const SessionChange& change) { return get_first_slot(change.call_key); };
  rules::process_with_rule_prefetch(table_, std::span(changes), get_slot,
                                    [&](const SessionChange& change) { add_change(change); });
  changes.clear();
  for (auto& [engine, batch] : batches_) send_batch(table_.get_engine(engine).record.incarnation(), std::move(batch));
  batches_.clear();
}

void EngineSessions::add_change(const SessionChange& change) {
  if (change.type != SessionChange::Type::update) {
    Batch& batch = find_or_add_batch(change.pin.engine);
    batch.ended_pin_tokens.push_back(change.pin.token);
    batch.has_move |= change.type == SessionChange::Type::move;
    return;
  }
  const rules::Rule* rule = table_.find_rule(change.call_key);
  // A later change of the same entry has then replaced this one.
  if (rule == nullptr || rule->pin != change.pin) return;
  add_session(*rule, find_or_add_batch(change.pin.engine));
}

EngineSessions::Batch& EngineSessions::find_or_add_batch(EngineIndex engine) {
  const auto [entry, is_new] = batches_.try_emplace(engine);
  if (is_new)
    entry->second.connection = links_.find_reconciled_connection(table_.get_engine(engine).record.incarnation());
  return entry->second;
}

void EngineSessions::add_session(const rules::Rule& rule, Batch& batch) {
  batch.needs_receipt = true;
  const bool is_tentative = table_.find_undo_record(rule.get_first_slot()) != nullptr;
  if (is_tentative && is_held(rule)) {
    held_calls_.insert(rule.get_key());
    return;
  }
  if (!batch.connection) return;
  if (batch.pages.back().size() >= kEngineMessagePageSize) batch.pages.emplace_back();
  append_session(rule, rule.pin.token, rule.call.get_bytes(),
                 is_tentative ? SessionKind::tentative : SessionKind::accepted, state_.get_time(), batch.pages.back());
}

void EngineSessions::send_batch(std::uint64_t incarnation, Batch batch) {
  if (batch.needs_receipt) links_.request_inventory(incarnation);
  if (!batch.connection) return;
  if (batch.needs_receipt) links_.expect_receipt(*batch.connection);
  for (std::string& page : batch.pages) {
    proto::RelayMessage message = links_.create_message();
    proto::SessionBatch& fields = *message.mutable_session_batch();
    if (&page == &batch.pages.front()) {
      for (const PinToken token : batch.ended_pin_tokens) fields.add_ended_pin_tokens(to_underlying(token));
    }
    if (&page == &batch.pages.back() && batch.needs_receipt) fields.set_revision(table_.get_revision());
    message.AppendToString(&page);
    state_.get_transaction().engine_messages.push_back({*batch.connection, std::move(page), get_max_delay(batch)});
  }
}

Duration EngineSessions::get_max_delay(const Batch& batch) const {
  if (batch.needs_receipt) return 0s;
  // A session ends before its teardown is acknowledged, unless the engine is slow.
  const Duration teardown_delay = config_.drain_interval * 9 / 10;
  return batch.has_move ? std::min(kMaxMoveDelay, teardown_delay) : teardown_delay;
}

Result<> EngineSessions::reconcile_engine(std::uint64_t incarnation, const proto::Inventory& inventory) {
  if (Result<> validation = validate_inventory(inventory); !validation) return validation;
  encode_changes();
  links_.mark_reconciled(incarnation);
  const rules::Engine* engine = table_.find_engine(incarnation);
  Batch batch{.connection = links_.find_reconciled_connection(incarnation), .needs_receipt = true};
  // Indexed like the engine's CallSet.
  std::vector<bool> is_current(engine != nullptr ? engine->calls.rules.size() : 0);
  // An engine that has had no batch of this epoch can have a version of this epoch only from a change that was lost
  // in a start from disk. It would ignore the session with that version, so the old one has to end first.
  const bool has_had_batch = receipts_[incarnation].revision != 0;
  const rules::Revision first_revision = rules::get_first_revision(rules::get_epoch(table_.get_revision()));
  const auto is_lost_version = [&](const rules::Rule& rule, std::uint64_t version) {
    return !has_had_batch && rule.revision >= first_revision && rule.version == version;
  };
  for (int index = 0; index < inventory.pin_tokens_size(); ++index) {
    const rules::Rule* rule = find_listed_rule(table_, inventory, index);
    const PinToken token{inventory.pin_tokens(index)};
    if (engine != nullptr && rule != nullptr && rule->pin.is_set() &&
        rule->pin == rules::Pin{engine->get_index(), token} && !is_lost_version(*rule, inventory.versions(index))) {
      is_current[rule->call_set_index] = rule->version == inventory.versions(index);
    } else {
      batch.ended_pin_tokens.push_back(token);
    }
  }
  std::vector<const rules::Rule*> missing_rules;
  for (std::size_t index = 0; index < is_current.size(); ++index) {
    if (!is_current[index]) missing_rules.push_back(engine->calls.rules[index]);
  }
  const auto prefetch_rule = [](const rules::Rule* rule) { prefetch_bytes(rule, sizeof(rules::Rule)); };
  process_with_prefetch(std::span(missing_rules), prefetch_rule,
                        [&](const rules::Rule* rule) { add_session(*rule, batch); });
  send_batch(incarnation, std::move(batch));

  absl::erase_if(receipts_, [&](const auto& entry) { return table_.find_engine(entry.first) == nullptr; });
  absl::flat_hash_set<PinToken>& pending_pin_tokens = receipts_[incarnation].pending_pin_tokens;
  pending_pin_tokens.clear();
  for (const std::uint64_t token : inventory.pending_pin_tokens()) pending_pin_tokens.insert(PinToken{token});
  return {};
}

void EngineSessions::handle_receipt(std::uint64_t incarnation, const proto::Receipt& receipt) {
  Receipts& receipts = receipts_[incarnation];
  receipts.revision = std::max<rules::Revision>(receipts.revision, receipt.revision());
  for (const std::uint64_t token : receipt.accepted_pin_tokens()) receipts.pending_pin_tokens.erase(PinToken{token});
  // A batch can end a session and start it again.
  for (const std::uint64_t token : receipt.pending_pin_tokens()) receipts.pending_pin_tokens.insert(PinToken{token});
}

bool EngineSessions::is_held(const rules::Rule& rule) const {
  const proto::UndoRecord* undo = table_.find_undo_record(rule.get_first_slot());
  return undo != nullptr && rule.pin.is_set() && PinToken{undo->held_pin_token()} == rule.pin.token;
}

std::vector<const rules::Rule*> EngineSessions::list_held_calls() {
  std::vector<const rules::Rule*> held_rules;
  for (auto key = held_calls_.begin(); key != held_calls_.end();) {
    const rules::Rule* rule = table_.find_rule(*key);
    if (rule == nullptr || !is_held(*rule)) {
      key = held_calls_.erase(key);
    } else {
      held_rules.push_back(rule);
      ++key;
    }
  }
  return held_rules;
}

void EngineSessions::start_trial(const rules::Rule& rule, rules::Pin pin, bool checks_recording) {
  // Its receipt needs a revision of its own, and also confirms all earlier sessions.
  encode_changes();
  state_.advance_revision();
  trials_[rule.get_key()] = {pin, table_.get_revision(), rule.pin, rule.version};
  const std::uint64_t incarnation = table_.get_engine(pin.engine).record.incarnation();
  links_.request_inventory(incarnation);
  const std::optional<ConnectionId> connection = links_.find_reconciled_connection(incarnation);
  if (!connection) return;
  // It takes none of the quota, and leaves no file.
  proto::Call call = rules::parse_call(rule.call);
  call.clear_cost();
  call.mutable_service()->clear_record();
  proto::RelayMessage message = links_.create_message();
  message.mutable_session_batch()->set_revision(table_.get_revision());
  std::string payload = message.SerializeAsString();
  append_session(rule, pin.token, call.SerializeAsString(),
                 checks_recording ? SessionKind::recording_trial : SessionKind::tentative, state_.get_time(), payload);
  links_.expect_receipt(*connection);
  state_.get_transaction().engine_messages.push_back({*connection, std::move(payload)});
}

void EngineSessions::end_trial(rules::CallKey key) {
  if (const auto entry = trials_.extract(key))
    state_.get_transaction().session_changes.push_back({SessionChange::Type::move, entry.mapped().pin, key});
}

std::pair<rules::Pin, rules::Revision> EngineSessions::get_deciding_session(const rules::Rule& rule) const {
  const auto entry = trials_.find(rule.get_key());
  if (entry == trials_.end() || !entry->second.is_for(rule)) return {rule.pin, rule.revision};
  return {entry->second.pin, entry->second.revision};
}

bool EngineSessions::has_receipt(EngineIndex engine, rules::Revision revision) const {
  const Receipts* receipts = find_receipts(engine);
  return receipts != nullptr && receipts->revision >= revision;
}

bool EngineSessions::is_pending(rules::Pin pin) const {
  const Receipts* receipts = has_live_engine(pin) ? find_receipts(pin.engine) : nullptr;
  return receipts != nullptr && receipts->pending_pin_tokens.contains(pin.token);
}

const EngineSessions::Receipts* EngineSessions::find_receipts(EngineIndex engine) const {
  const auto entry = receipts_.find(table_.get_engine(engine).record.incarnation());
  return entry == receipts_.end() ? nullptr : &entry->second;
}

}  // namespace pomona::control
