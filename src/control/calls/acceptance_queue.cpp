#include "control/calls/acceptance_queue.hpp"

namespace pomona::control {

void AcceptanceQueue::request_barrier(PendingResponse& pending) {
  // A drain includes a barrier.
  if (!pending.waits_for_workers || pending.waits_for_drain) return;
  pending.barrier = responses_.get_next_barrier();
  needs_barrier_ = true;
}

void AcceptanceQueue::add_response(PendingResponse pending) {
  const rules::Rule* rule = pending.waits_for_acceptance ? table_.find_rule(*pending.call_key) : nullptr;
  if (rule == nullptr && responses_.is_barrier_reached(pending.barrier))
    return ready_responses_.push_back(std::move(pending));
  WaitingResponse& response = waiting_responses_.emplace_back(WaitingResponse{std::move(pending)});
  if (rule != nullptr) response.wait.emplace(*rule);
}

void AcceptanceQueue::release_responses(RefusalFinder find_refusal, TimePoint now) {
  if (std::exchange(needs_barrier_, false)) responses_.send_barrier(/*is_urgent=*/true);
  waiting_responses_.remove_if([&](WaitingResponse& response) {
    if (!responses_.is_barrier_reached(response.pending.barrier)) return false;
    if (response.wait && !complete_response(response, find_refusal, now)) return false;
    ready_responses_.push_back(std::move(response.pending));
    return true;
  });
  std::vector<PendingResponse> draining_responses;
  for (PendingResponse& pending : ready_responses_) {
    if (pending.waits_for_drain) {
      draining_responses.push_back(std::move(pending));
    } else {
      responses_.add_response(std::move(pending));
    }
  }
  ready_responses_.clear();
  responses_.add_drain({}, std::move(draining_responses));
}

std::vector<RequestId> AcceptanceQueue::list_requests() const {
  std::vector<RequestId> requests;
  requests.reserve(get_response_count());
  for (const PendingResponse& pending : ready_responses_) requests.push_back(pending.request);
  for (const WaitingResponse& response : waiting_responses_) requests.push_back(response.pending.request);
  return requests;
}

bool AcceptanceQueue::complete_response(WaitingResponse& response, RefusalFinder find_refusal, TimePoint now) const {
  PendingResponse& pending = response.pending;
  AcceptanceWait& wait = *response.wait;
  const rules::Rule* rule = table_.find_rule(*pending.call_key);
  if (rule == nullptr) return true;
  wait.follow_call(*rule);
  const bool needs_first_engine = rule->version == 1 && !rule->is_direct();
  const auto verdict = wait.find_verdict(*rule, needs_first_engine, sessions_, find_refusal, now);
  if (!verdict) return false;
  CallRecord& call = pending.response.calls.front();
  update_engine_name(table_, *rule, call);
  // With another version, the error concerns a later change.
  if (!verdict->error || get_client_version(call.version) != get_client_version(rule->version)) return true;
  call.engine_error = verdict->error;
  // The original may have been acknowledged, so a repetition fails only if an engine has said that the call has no
  // audio.
  if (pending.is_repetition && !verdict->lacks_engine && find_refusal(*rule) && !is_recording_error(*verdict->error)) {
    pending.response.outcome = Outcome::engine_refused;
    pending.response.message =
        fmt::format("the engines refuse call {:?}, as an earlier request left it: {}", call.id, *verdict->error);
  }
  return true;
}

}  // namespace pomona::control
