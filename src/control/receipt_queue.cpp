#include "control/receipt_queue.hpp"

#include <algorithm>

namespace pomona::control {
namespace {

// Returns whether `pending` would acknowledge a new call that no engine runs.
bool is_setup_without_engine(const PendingResponse& pending, const rules::Rule& rule, const rules::RuleTable& table) {
  return pending.waits_for_acceptance && rule.version == 1 &&
         !(rule.pin.is_set() && table.get_engine(rule.pin.engine).record.is_up());
}

}  // namespace

void ReceiptQueue::add_transaction(Transaction& transaction, bool has_standby, TimePoint now) {
  committed_revision_ = transaction.revision;
  for (PendingMapping& mapping : transaction.mappings) hold_mapping(std::move(mapping));
  GroupEffects effects{.revision = transaction.revision,
                       .released_endpoints = std::move(transaction.released_endpoints)};
  // The data plane goes first if it may: it should know a pin before the engine's first packet under it arrives.
  if (has_standby && group_effects_.empty()) {
    for (dataplane::Command& command : transaction.dataplane_commands) send_command(std::move(command));
  } else {
    std::ranges::move(transaction.dataplane_commands, std::back_inserter(effects.commands));
  }
  for (PendingEngineMessage& message : transaction.engine_messages) outbox_.send_message(std::move(message), now);

  for (PendingResponse& pending : transaction.responses) {
    if (pending.call_key) {
      ++response_count_;
      call_responses_.push_back({.pending = std::move(pending), .acceptance_deadline = now + kAcceptanceTimeout});
    } else if (pending.waits_for_drain) {
      effects.draining_responses.push_back(std::move(pending));
    } else {
      add_group_response(std::move(pending), transaction.revision);
    }
  }
  add_group_effects(std::move(effects));
}

void ReceiptQueue::release_effects(bool has_lease) {
  release_mappings();
  const rules::Revision stored_revision = std::min(committed_revision_, replicator_.get_stored_revision());
  for (; !group_effects_.empty() && group_effects_.front().revision <= stored_revision; group_effects_.pop_front()) {
    auto& [revision, commands, released_endpoints, draining_responses] = group_effects_.front();
    for (dataplane::Command& command : commands) send_command(std::move(command));
    response_count_ -= draining_responses.size();
    responses_.add_drain(std::move(released_endpoints), std::move(draining_responses), revision);
  }
  if (!has_lease) return;

  acknowledgeable_revision_ = std::max(acknowledgeable_revision_, stored_revision);
  for (auto response = call_responses_.begin(); response != call_responses_.end();) {
    if (try_release_response(*response)) {
      --response_count_;
      response = call_responses_.erase(response);
    } else {
      ++response;
    }
  }
  for (; !group_responses_.empty() && group_responses_.front().revision <= acknowledgeable_revision_;
       group_responses_.pop_front()) {
    --response_count_;
    responses_.add_response(std::move(group_responses_.front().pending));
  }
}

void ReceiptQueue::report_refusals(RefusalFinder find_refusal, TimePoint now) {
  for (auto& [pending, pin, revision, deadline] : call_responses_) {
    const rules::Rule* rule = table_.find_rule(*pending.call_key);
    if (!pending.waits_for_acceptance || rule == nullptr || rule->pin != pin) continue;
    const bool lacks_engine = is_setup_without_engine(pending, *rule, table_);
    if (!lacks_engine && !replicator_.is_pending(pin)) continue;
    const std::optional<std::string> reason =
        pin.is_set() ? find_refusal(*rule) : "its engine failed, and no other could take it";
    if (!reason && now < deadline) continue;
    pending.waits_for_acceptance = false;
    CallRecord& call = pending.response.calls.front();
    // The refusal concerns a later change.
    if (get_client_version(call.version) != get_client_version(rule->version)) continue;
    call.engine_error = reason.value_or(describe_acceptance_timeout());
    // The original may have been acknowledged, so a repetition fails only if the call has no audio.
    if (pending.is_repetition && reason && !is_recording_error(*reason) && !lacks_engine) {
      pending.response.outcome = Outcome::engine_refused;
      pending.response.message =
          fmt::format("the engines refuse call {:?}, as an earlier request left it: {}", call.id, *reason);
    }
  }
}

void ReceiptQueue::abandon_writes(const Response& redirect) {
  const auto answer_write = [&](const PendingResponse& pending) {
    if (pending.is_write) effects_.send_response(pending.request, redirect);
    return pending.is_write;
  };
  const auto answer_entry = [&](const auto& entry) { return answer_write(entry.pending); };
  response_count_ -= std::erase_if(call_responses_, answer_entry) + std::erase_if(group_responses_, answer_entry);
  for (GroupEffects& effects : group_effects_)
    response_count_ -= std::erase_if(effects.draining_responses, answer_write);
  responses_.replace_unstored_responses(acknowledgeable_revision_, redirect);
}

void ReceiptQueue::abandon_effects(const Response& redirect) {
  for (auto& [engine, waits] : mapping_waits_) {
    for (const MappingWait& wait : waits) {
      if (const auto held = held_mappings_.extract(wait.slot)) effects_.send_to_dataplane(held.mapped().command);
    }
  }
  for (GroupEffects& effects : group_effects_) {
    for (dataplane::Command& command : effects.commands) effects_.send_to_dataplane(std::move(command));
    for (const PendingResponse& pending : effects.draining_responses) effects_.send_response(pending.request, redirect);
    responses_.add_drain(std::move(effects.released_endpoints), {}, 0);
  }
  for (const CallResponse& response : call_responses_) effects_.send_response(response.pending.request, redirect);
  for (const GroupResponse& response : group_responses_) effects_.send_response(response.pending.request, redirect);
  responses_.replace_unstored_responses(acknowledgeable_revision_, redirect);
}

void ReceiptQueue::hold_mapping(PendingMapping mapping) {
  const EngineReplicator::Backup* backup = replicator_.find_backup(mapping.call_key);
  const LegSlot slot = mapping.command.slot;
  if (backup != nullptr) {
    mapping_waits_[backup->pin.engine].push_back(
        {slot, mapping.revision, std::max(mapping.revision, backup->revision), /*is_backup=*/true});
  } else if (mapping.pin.is_set()) {
    mapping_waits_[mapping.pin.engine].push_back({slot, mapping.revision, mapping.revision});
  } else {
    // No engine is up.
    held_mappings_.erase(slot);
    return effects_.send_to_dataplane(mapping.command);
  }
  held_mappings_.insert_or_assign(slot, std::move(mapping));
}

void ReceiptQueue::send_command(dataplane::Command command) {
  if (const auto* erasure = std::get_if<dataplane::ClearLeg>(&command)) held_mappings_.erase(erasure->slot);
  if (const auto* leg = std::get_if<dataplane::SetLeg>(&command)) {
    // A mapping of the previous pin maps no further packet, and the new engine gets it with the session.
    const auto held = held_mappings_.find(leg->slot);
    if (held != held_mappings_.end() && held->second.pin.token != leg->pin_token) {
      effects_.send_to_dataplane(held->second.command);
      held_mappings_.erase(held);
    }
  }
  effects_.send_to_dataplane(std::move(command));
}

void ReceiptQueue::add_group_effects(GroupEffects effects) {
  if (effects.commands.empty() &&
      (group_effects_.empty() || (effects.released_endpoints.empty() && effects.draining_responses.empty()))) {
    return responses_.add_drain(std::move(effects.released_endpoints), std::move(effects.draining_responses),
                                effects.revision);
  }
  response_count_ += effects.draining_responses.size();
  group_effects_.push_back(std::move(effects));
  outbox_.send_all_batches();
}

void ReceiptQueue::add_group_response(PendingResponse pending, rules::Revision revision) {
  if (pending.waits_for_drain) {
    GroupEffects effects{.revision = revision};
    effects.draining_responses.push_back(std::move(pending));
    return add_group_effects(std::move(effects));
  }
  ++response_count_;
  group_responses_.push_back({revision, std::move(pending)});
  outbox_.send_all_batches();
}

void ReceiptQueue::release_mappings() {
  for (auto& [engine, waits] : mapping_waits_) {
    for (; !waits.empty(); waits.pop_front()) {
      const MappingWait& wait = waits.front();
      const auto held = held_mappings_.find(wait.slot);
      if (held == held_mappings_.end() || held->second.revision != wait.mapping_revision) continue;
      if (!replicator_.has_confirmed(engine, wait.receipt_revision, !wait.is_backup)) break;
      effects_.send_to_dataplane(held->second.command);
      held_mappings_.erase(held);
    }
  }
}

bool ReceiptQueue::try_release_response(CallResponse& response) {
  PendingResponse& pending = response.pending;
  const rules::Rule* rule = table_.find_rule(*pending.call_key);
  if (rule == nullptr) {
    add_group_response(std::move(pending), table_.get_revision());
    return true;
  }
  if (response.revision == 0 || rule->pin != response.pin) {
    CallRecord& call = pending.response.calls.front();
    response.pin = rule->pin;
    std::string engine_name = rule->pin.is_set() ? table_.get_engine(rule->pin.engine).record.name() : "";
    // An accepted change does not wait for the anchors that have followed it, which reach the engine with a delay.
    const bool is_accepted = pending.is_write && !pending.waits_for_acceptance && engine_name == call.engine_name;
    response.revision = is_accepted ? rule->signaling_revision : rule->get_revision();
    if (engine_name != call.engine_name) call.engine_error.reset();
    call.engine_name = std::move(engine_name);
  }
  if (!replicator_.is_stored(*rule, response.revision) || is_setup_without_engine(pending, *rule, table_) ||
      (pending.waits_for_acceptance && replicator_.is_pending(rule->pin))) {
    return false;
  }
  if (pending.waits_for_drain || pending.waits_for_all_engines) {
    add_group_response(std::move(pending), committed_revision_);
  } else {
    responses_.add_response(std::move(pending));
  }
  return true;
}

}  // namespace pomona::control
