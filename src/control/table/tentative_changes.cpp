#include "control/table/tentative_changes.hpp"

#include <algorithm>

#include "common/media_controls.hpp"
#include "common/media_settings.hpp"
#include "control/endpoints/endpoint_claims.hpp"

namespace pomona::control {
namespace {

const rules::CallDescription* find_written_call(const Request& request) {
  if (const auto* setup = std::get_if<CreateCall>(&request)) return &setup->call;
  if (const auto* update = std::get_if<UpdateCall>(&request)) return &update->call;
  return nullptr;
}

// Returns whether `request` repeats the change with `fingerprint`, which has resulted in `rule`.
bool is_repetition(const Request& request, Fingerprint fingerprint, const rules::Rule& rule) {
  const auto repeats_change = [&](const auto* write) {
    return write != nullptr && write->fingerprint == fingerprint &&
           (fingerprint != Fingerprint::none || write->call.serialized.get_bytes() == rule.call.get_bytes());
  };
  return repeats_change(std::get_if<CreateCall>(&request)) || repeats_change(std::get_if<UpdateCall>(&request));
}

// Returns whether the call has the failure `reason` without the change, too.
bool is_earlier_failure(const proto::UndoRecord& undo, std::string_view reason) {
  proto::Call previous;
  return is_recording_error(reason) && previous.ParseFromString(undo.previous_call()) && previous.service().record();
}

// Returns whether the change that has resulted in `rule` asks only that an engine pauses or stops the recording.
bool only_ends_recording(const proto::UndoRecord& undo, const rules::Rule& rule) {
  proto::Call previous;
  if (!previous.ParseFromString(undo.previous_call())) return false;
  if (!previous.service().record() && !previous.controls().pauses_recording()) return false;
  const proto::Call next = rules::parse_call(rule.call);
  previous.mutable_service()->set_record(false);
  // They hold the recording's metadata, which ends with it.
  previous.mutable_service()->set_engine_parameters(next.service().engine_parameters());
  return serialize_media_settings(previous) == serialize_media_settings(next) && !adds_media(previous, next);
}

}  // namespace

TentativeChanges::TentativeChanges(ReplicatedTable& state, const EngineSessions& sessions)
    : state_(state), table_(state.get_table()), sessions_(sessions) {
  for (const LegSlot slot : table_.list_tentative_rules()) {
    insert_change(*table_.find_rule(slot), *table_.find_undo_record(slot), /*is_replicated=*/true);
  }
}

TentativeChanges::Change& TentativeChanges::insert_change(const rules::Rule& rule, proto::UndoRecord undo,
                                                          bool is_replicated) {
  Change& change = changes_.emplace_back();
  change.call_key = rule.get_key();
  change.undo = std::move(undo);
  change.is_replicated = is_replicated;
  change.wait = AcceptanceWait(rule);
  check_invariant(changes_by_call_.emplace(change.call_key, &change).second, "a call has one tentative change");
  reserve_endpoints(change, rule);
  return change;
}

void TentativeChanges::reserve_endpoints(Change& change, const rules::Rule& rule) {
  if (change.undo.previous_call().empty()) return;
  const rules::CallDescription previous = rules::parse_call_description(change.undo.previous_call());
  for (std::size_t index = 0; index < rule.legs.size(); ++index) {
    const rules::LegDescription& leg = previous.get_leg_or_unused(index);
    if (leg.shares_endpoint || !leg.remote.is_specified() || (change.undo.suspended_leg_mask() & 1U << index) != 0) {
      continue;
    }
    for (const Endpoint endpoint : {leg.remote, leg.remote_rtcp}) {
      if (endpoint == rule.legs[index].remote || endpoint == rule.legs[index].remote_rtcp) continue;
      const std::uint64_t key = rules::pack_endpoint(endpoint);
      if (changes_by_endpoint_.emplace(key, &change).second) change.reserved_endpoints.push_back(key);
    }
  }
}

void TentativeChanges::add_change(PendingResponse pending, bool replicates_record) {
  if (replicates_record) {
    state_.execute_command([&](proto::Command& command) { *command.mutable_mark_tentative() = *pending.undo; });
  }
  Change& change = insert_change(*table_.find_rule(*pending.call_key), std::move(*pending.undo), replicates_record);
  pending.undo.reset();
  pending.waits_for_acceptance = false;
  change.response = std::move(pending);
  ++request_count_;
}

TentativeChanges::Change* TentativeChanges::find_change(const rules::Rule* rule) const {
  const auto entry = rule != nullptr ? changes_by_call_.find(rule->get_key()) : changes_by_call_.end();
  return entry != changes_by_call_.end() ? entry->second : nullptr;
}

TentativeChanges::Change* TentativeChanges::find_detaching_change(const rules::Rule& rule) {
  if (std::ranges::none_of(rule.legs, [](const rules::Leg& leg) { return leg.is_detached || leg.is_rtcp_detached; }))
    return nullptr;
  const auto change = std::ranges::find_if(changes_, [&](const Change& other) {
    return std::ranges::count(other.undo.detached_legs(), to_underlying(rule.get_key()),
                              &proto::UndoRecord::DetachedLeg::call_key) != 0;
  });
  return change != changes_.end() ? &*change : nullptr;
}

TentativeChanges::Change* TentativeChanges::find_preceding_change(const Request& request) {
  // A speculative read may observe a change, because the write that follows waits, and then finds the version changed.
  if (const auto* read = std::get_if<GetCall>(&request)) {
    return read->is_speculative ? nullptr : find_change(table_.find_rule(read->id));
  }
  // The decision on a call that is deleted matters only to the calls that have lost an endpoint to it.
  if (const auto* teardown = std::get_if<DeleteCall>(&request)) {
    Change* change = find_change(table_.find_rule(teardown->id));
    return change != nullptr && !change->undo.detached_legs().empty() ? change : nullptr;
  }
  const rules::CallDescription* call = find_written_call(request);
  if (call == nullptr) return nullptr;
  const rules::Rule* rule = table_.find_rule(call->get_id());
  if (Change* change = find_change(rule)) return change;
  // A revert returns an endpoint only to a call that has not changed, and only if no third call has taken it.
  if (Change* change = rule != nullptr ? find_detaching_change(*rule) : nullptr) return change;
  for (const rules::LegDescription& leg : call->legs) {
    for (const Endpoint endpoint : {leg.remote, leg.remote_rtcp}) {
      if (is_reserved(endpoint)) return changes_by_endpoint_.at(rules::pack_endpoint(endpoint));
      Change* change = find_change(find_displaced_call(table_, rule, leg, endpoint));
      if (change != nullptr && (!change->undo.detached_legs().empty() || !change->undo.previous_call().empty()))
        return change;
    }
  }
  return nullptr;
}

bool TentativeChanges::defer_request(const WaitingRequest& request) {
  Change* change = changes_.empty() ? nullptr : find_preceding_change(request.request);
  if (change == nullptr) return false;
  change->deferred_requests.push_back(request);
  ++request_count_;
  return true;
}

std::optional<TentativeChanges::Decision> TentativeChanges::find_decision(Change& change, const rules::Rule& rule,
                                                                          const GroupState& group,
                                                                          RefusalFinder find_refusal,
                                                                          TimePoint now) const {
  const bool is_setup = change.undo.previous_call().empty();
  // The response would be held, and refused if the outage lasts. A refused setup must not leave a call.
  if (is_setup && !group.is_fenced) {
    if (!group.is_fence_overdue) return std::nullopt;
    return Decision{Response{.outcome = Outcome::no_capacity, .message = "no engine answers the new active"}};
  }
  // The only tentative update of a direct call is its move to an engine.
  const bool needs_acceptance = !is_setup || !rule.is_direct();
  const auto verdict = change.wait.find_verdict(rule, needs_acceptance, sessions_, find_refusal, now);
  if (!verdict) return std::nullopt;
  if (is_setup && group.takes_reserve(rule)) {
    return Decision{Response{.outcome = Outcome::no_capacity,
                             .message = "the engines have no free capacity for the work of the call's codecs"}};
  }
  if (!verdict->error || (is_earlier_failure(change.undo, *verdict->error) && !sessions_.is_held(rule)))
    return Decision{.engine_error = verdict->error};
  // Either no engine gets the call's packets, or its engine has applied the change and reports an earlier failure.
  if (const auto refusal = find_refusal(rule);
      (refusal || !rule.pin.is_set()) && only_ends_recording(change.undo, rule))
    return Decision{.engine_error = refusal};
  return Decision{Response{.outcome = verdict->lacks_engine ? Outcome::no_capacity : Outcome::engine_refused,
                           .message = fmt::format("the engines refuse call {:?}: {}", rule.get_id(), *verdict->error)}};
}

void TentativeChanges::refuse_requests(Change& change, const rules::Rule& rule, const Response& refusal,
                                       Released& released) {
  if (change.response) {
    change.response->response = refusal;
    // The next call on a released endpoint waits for the drain.
    change.response->waits_for_drain = false;
  }
  std::erase_if(change.deferred_requests, [&](const WaitingRequest& request) {
    if (!is_repetition(request.request, Fingerprint{change.undo.fingerprint()}, rule)) return false;
    released.responses.push_back({.request = request.id, .response = refusal});
    return true;
  });
}

TentativeChanges::Released TentativeChanges::decide_changes(const GroupState& group, RefusalFinder find_refusal,
                                                            RevertHandler revert_change, TimePoint now) {
  Released released;
  proto::SlotList decided_slots;
  // Returns whether `change` is decided. The teardown of a call has removed its undo record.
  const auto decide_change = [&](Change& change) {
    if (change.wait.get_revision() > group.committed_revision) return false;
    const rules::Rule* rule = table_.find_rule(change.call_key);
    if (rule != nullptr) change.wait.follow_call(*rule);
    if (change.wait.get_revision() > group.committed_revision) return false;
    const auto decision = rule != nullptr ? find_decision(change, *rule, group, find_refusal, now) : Decision{};
    if (!decision) return false;
    request_count_ -= count_requests(change);
    if (decision->refusal) {
      refuse_requests(change, *rule, *decision->refusal, released);
      revert_change(*rule, change.undo);
    } else if (change.response && rule != nullptr) {
      CallRecord& call = change.response->response.calls.front();
      update_engine_name(table_, *rule, call);
      if (decision->engine_error) call.engine_error = decision->engine_error;
    }
    if (change.is_replicated && table_.find_rule(change.call_key) != nullptr)
      decided_slots.add_slots(change.undo.slot());
    if (change.response) released.responses.push_back(std::move(*change.response));
    std::ranges::move(change.deferred_requests, std::back_inserter(released.requests));
    changes_by_call_.erase(change.call_key);
    for (const std::uint64_t key : change.reserved_endpoints) changes_by_endpoint_.erase(key);
    return true;
  };
  // A revert holds a whole call, and must be in the same entry as the end of its undo record.
  for (auto change = changes_.begin(); change != changes_.end() && !state_.is_entry_full();) {
    change = decide_change(*change) ? changes_.erase(change) : std::next(change);
  }
  if (!decided_slots.slots().empty()) {
    state_.execute_command(
        [&](proto::Command& command) { *command.mutable_finalize_rules() = std::move(decided_slots); });
  }
  return released;
}

std::vector<RequestId> TentativeChanges::list_requests() const {
  std::vector<RequestId> requests;
  for (const Change& change : changes_) {
    if (change.response) requests.push_back(change.response->request);
    for (const WaitingRequest& request : change.deferred_requests) requests.push_back(request.id);
  }
  return requests;
}

}  // namespace pomona::control
