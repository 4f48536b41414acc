#include "control/calls/sync_queue.hpp"

#include "replication/sync_tracker.hpp"

namespace pomona::control {

void SyncQueue::add_response(PendingResponse pending, replication::LogIndex log_index, TimePoint now) {
  responses_.push_back({std::move(pending), log_index, now + replication::kSyncTimeout});
}

void SyncQueue::release_responses(replication::LogIndex synced_index,
                                  absl::FunctionRef<void(PendingResponse)> pass_response,
                                  absl::FunctionRef<std::string()> describe_failure, TimePoint now) {
  for (; !responses_.empty(); responses_.pop_front()) {
    HeldResponse& held = responses_.front();
    if (held.log_index <= synced_index) {
      pass_response(std::move(held.pending));
      continue;
    }
    if (now < held.deadline) return;
    // The only outcome that leaves open whether the request has taken effect.
    effects_.send_response(held.pending.request,
                           {Outcome::not_active, "the outcome is unknown, because " + describe_failure()});
  }
}

void SyncQueue::replace_responses(const Response& response) {
  for (const HeldResponse& held : std::exchange(responses_, {})) effects_.send_response(held.pending.request, response);
}

}  // namespace pomona::control
