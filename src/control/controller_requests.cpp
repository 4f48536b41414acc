// The part of Controller that executes, delays or redirects the front ends' requests.
#include <algorithm>

#include "control/controller.hpp"
#include "control/table/prefetch.hpp"

namespace pomona::control {
namespace {

using failover::Role;
using failover::SwitchoverPhase;

// Requests that are waiting, uncommitted or draining. More are refused, ordinary setups first.
constexpr std::size_t kMaxPendingRequestCount = 65536;
constexpr std::size_t kMaxPendingRequestCountForSetup = 32768;
// Bounds the time for which the first request of a log entry waits for the others.
constexpr std::size_t kMaxRequestsPerEntry = 128;
// Bounds the time that waiting requests take from one round.
constexpr std::size_t kMaxRetriesPerRound = 512;

}  // namespace

void Controller::handle_request(RequestId id, Request request, TimePoint now) {
  const std::size_t pending_count =
      waiting_requests_.size() + uncommitted_response_count_ + responses_.get_held_count() +
      (active_ ? active_->unsynced_responses.get_response_count() + active_->acceptances.get_response_count() +
                     active_->tentative_changes.get_request_count() + active_->claims.get_waiting_requests().size()
               : 0);
  const std::size_t max_count = is_ordinary_setup(request) ? kMaxPendingRequestCountForSetup : kMaxPendingRequestCount;
  if (pending_count >= max_count || (executor_ && replica_.is_backlogged())) {
    counters_.refused_call_count += std::holds_alternative<CreateCall>(request) ? 1 : 0;
    return effects_.send_response(id, {.outcome = Outcome::overloaded, .message = "too many requests are pending"});
  }
  advance_time(now);
  WaitingRequest waiting{id, std::move(request), now + config_.admission_timeout};
  if (!try_request(waiting, now)) waiting_requests_.push_back(std::move(waiting));
}

void Controller::handle_requests(std::span<std::pair<RequestId, Request>> requests, TimePoint now) {
  prefetch_requests(state_.get_table(), responses_, requests);
  for (auto& [id, request] : requests) handle_request(id, std::move(request), now);
}

bool Controller::try_request(const WaitingRequest& request, TimePoint now) {
  const bool may_wait = now < request.deadline;
  if (!executor_) {
    if (!active_ && assignment_.active == config_.replication.self) {
      if (may_wait) return false;
      effects_.send_response(request.id,
                             {.outcome = Outcome::overloaded, .message = "the new active does not have the log yet"});
      return true;
    }
    // During a switchover, a redirect would name the relay that is about to stop being the active.
    if (may_wait && (assignment_.switchover_phase == SwitchoverPhase::draining ||
                     assignment_.switchover_phase == SwitchoverPhase::receiving)) {
      return false;
    }
    effects_.send_response(request.id, make_redirect());
    return true;
  }

  if (active_->tentative_changes.defer_request(request)) return true;
  executor_->calls.set_feature_level(assignment_.feature_level);
  const std::optional<Response> durability_refusal = find_durability_refusal();
  executor_->calls.set_durability_refusal(durability_refusal);
  executor_->calls.set_has_media_outage(executor_->engines.has_media_outage());
  PendingResponse pending = executor_->calls.execute_request(request.request);
  if (active_->claims.is_waiting()) {
    suspend_request(request);
    return true;
  }
  const Outcome outcome = pending.response.outcome;
  if (may_wait && is_refusal_transient(outcome, now)) return false;
  if (outcome == Outcome::no_capacity) executor_->capacity_refusal_time = now;
  if (is_refusal(outcome)) {
    ++counters_.refused_call_count;
    executor_->calls.record_refusal(request.request);
  }
  pending.request = request.id;
  pending.waits_for_sync =
      !std::holds_alternative<ListCalls>(request.request) && !(durability_refusal && is_refusal(outcome));
  pending.waits_for_workers = std::holds_alternative<UpdateCall>(request.request);
  executor_->engines.add_engine_errors(pending.response.calls, now);
  if (const auto* read = std::get_if<GetCall>(&request.request); read != nullptr && read->is_speculative) {
    responses_.send_response(std::move(pending));
    return true;
  }
  if (pending.undo) {
    // An active below this level would acknowledge an inherited change without accepting it.
    const bool replicates_record = assignment_.feature_level >= FeatureLevel::release_0_3;
    active_->tentative_changes.add_change(std::move(pending), replicates_record);
  } else {
    // Reads and refusals wait for a commit too, so a deposed active cannot answer from its stale table.
    submit_response(std::move(pending));
  }
  if (++entry_request_count_ >= kMaxRequestsPerEntry || state_.is_entry_full()) append_transaction(now);
  return true;
}

std::optional<Response> Controller::find_durability_refusal() const {
  if (!replica_.is_durable()) return Response{Outcome::no_standby, "the group has no confirmed standby"};
  const replication::Journal* journal = replica_.get_journal();
  std::string error = journal != nullptr ? journal->get_save_error() : "";
  if (error.empty() && replica_.is_sync_overdue()) error = describe_sync_failure();
  // A voter whose snapshot does not fit confirms nothing, and so no teardown could make it smaller.
  if (error.empty() && journal != nullptr && get_table().get_stored_size() > journal->get_status().total_size / 2) {
    error =
        fmt::format("the calls take half of the {} MiB of runtime_directory", journal->get_status().total_size >> 20);
  }
  if (error.empty()) return std::nullopt;
  return Response{Outcome::overloaded, "the journal cannot be saved: " + error};
}

std::string Controller::describe_sync_failure() const {
  const replication::Journal* journal = replica_.get_journal();
  const std::string error = journal != nullptr ? journal->get_storage().get_sync_error() : "";
  return fmt::format("no majority of the voters' disks has synced within {} ms{}{}", replication::kSyncTimeout / 1ms,
                     error.empty() ? "" : "; on this relay: ", error);
}

void Controller::submit_response(PendingResponse pending) {
  state_.get_transaction().responses.push_back(std::move(pending));
  ++uncommitted_response_count_;
}

void Controller::decide_tentative_changes(TimePoint now) {
  auto [responses, requests] = active_->tentative_changes.decide_changes(
      {.committed_revision = active_->committed_revision,
       .is_fenced = !responses_.is_holding(),
       .is_fence_overdue = is_fence_overdue(now),
       .takes_reserve = [this](const rules::Rule& rule) { return executor_->calls.takes_reserve(rule); }},
      [&](const rules::Rule& rule) { return find_final_refusal(rule, now); },
      std::bind_front(&CallService::revert_change, &executor_->calls), now);
  for (PendingResponse& pending : responses) submit_response(std::move(pending));
  for (WaitingRequest& request : requests) {
    if (!try_request(request, now)) waiting_requests_.push_back(std::move(request));
  }
}

std::optional<std::string> Controller::find_final_refusal(const rules::Rule& rule, TimePoint now) const {
  return executor_ ? executor_->engines.find_final_refusal(rule, now) : std::nullopt;
}

void Controller::release_responses(TimePoint now) {
  if (active_) {
    active_->unsynced_responses.release_responses(
        replica_.poll_syncs(now), std::bind_front(&AcceptanceQueue::add_response, &active_->acceptances),
        std::bind_front(&Controller::describe_sync_failure, this), now);
  }
  if (active_ && effects_.has_lease(assignment_.epoch)) {
    active_->acceptances.release_responses([&](const rules::Rule& rule) { return find_final_refusal(rule, now); }, now);
  }
  responses_.send_drained_responses(now);
}

// A wait is timed from the start of the state that causes it. If each setup waited anew, a lasting shortage would block
// all of a proxy's workers, and with them its teardowns.
bool Controller::is_refusal_transient(Outcome outcome, TimePoint now) {
  if (is_refusal(outcome) && find_durability_refusal()) return now < standby_loss_time_ + config_.admission_timeout;
  return outcome == Outcome::no_capacity && executor_->engines.request_capacity(now);
}

void Controller::retry_waiting_requests(TimePoint now) {
  // The oldest has the earliest deadline, and what makes it wait applies to most of the others.
  for (std::size_t count = 0; !waiting_requests_.empty() && (count < kMaxRetriesPerRound || !executor_); ++count) {
    if (!try_request(waiting_requests_.front(), now)) return;
    waiting_requests_.pop_front();
  }
}

Response Controller::make_redirect() const {
  Response response{.outcome = Outcome::not_active, .message = "this relay is not the active"};
  // The view can name an earlier incarnation of this relay.
  if (assignment_.active &&
      (assignment_.active->relay != config_.replication.self.relay || assignment_.role == Role::active)) {
    response.active_relay = assignment_.active->relay;
  }
  return response;
}

}  // namespace pomona::control
