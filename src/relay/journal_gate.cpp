#include "relay/journal_gate.hpp"

namespace pomona::relay {

using control::Outcome;

void JournalGate::handle_assignment(const failover::Assignment& assignment) {
  // Responses that are held at a step-down keep their condition.
  if (assignment.role == failover::Role::active) needs_sync_ = assignment.needs_sync;
}

std::uint64_t JournalGate::get_saved_version() const {
  return needs_sync_ ? journal_.get_storage().get_synced_version() : journal_.get_written_version();
}

void JournalGate::submit_response(control::RequestId id, control::Response response) {
  const std::uint64_t log_version = journal_.get_log_version();
  const bool is_failure = response.outcome == Outcome::not_active || is_refusal(response.outcome);
  if (log_version <= get_saved_version() || is_failure || !requests_.needs_journal(id)) {
    return requests_.queue_response(id, std::move(response));
  }
  held_responses_.push_back({id, std::move(response), log_version});
}

void JournalGate::release_responses(TimePoint now) {
  for (auto held = held_responses_.rbegin(); held != held_responses_.rend() && !held->deadline; ++held) {
    held->deadline = now + kTimeout;
  }
  for (; !held_responses_.empty(); held_responses_.pop_front()) {
    HeldResponse& held = held_responses_.front();
    if (held.log_version > get_saved_version()) {
      if (now < *held.deadline) break;
      const std::string error = journal_.get_save_error(needs_sync_);
      // The only outcome that leaves open whether the request has taken effect.
      held.response = {Outcome::not_active, fmt::format("the journal was not saved within {} ms{}{}", kTimeout / 1ms,
                                                        error.empty() ? "" : ": ", error)};
    }
    requests_.queue_response(held.id, std::move(held.response));
  }
  const std::uint64_t written_version = journal_.get_written_version();
  if (!needs_sync_ || held_responses_.empty() || requested_version_ >= held_responses_.back().log_version) return;
  if (std::exchange(requested_version_, written_version) != written_version) journal_.get_storage().request_sync();
}

}  // namespace pomona::relay
