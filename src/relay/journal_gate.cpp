#include "relay/journal_gate.hpp"

namespace pomona::relay {

using control::Outcome;

void JournalGate::submit_response(control::RequestId id, control::Response response) {
  const std::uint64_t log_version = journal_.get_log_version();
  const bool is_failure = response.outcome == Outcome::not_active || is_refusal(response.outcome);
  if (log_version <= journal_.get_written_version() || is_failure || !requests_.needs_journal(id)) {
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
    if (held.log_version > journal_.get_written_version()) {
      if (now < *held.deadline) break;
      const std::string error = journal_.get_save_error();
      // The only outcome that leaves open whether the request has taken effect.
      held.response = {Outcome::not_active, fmt::format("the journal was not saved within {} ms{}{}", kTimeout / 1ms,
                                                        error.empty() ? "" : ": ", error)};
    }
    requests_.queue_response(held.id, std::move(held.response));
  }
}

}  // namespace pomona::relay
