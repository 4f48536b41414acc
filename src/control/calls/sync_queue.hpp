#pragma once

#include <absl/functional/function_ref.h>

#include "control/table/transaction.hpp"

namespace pomona::control {

// On the active, for one epoch: holds committed responses until a quorum of the voters has synced their entries, so
// that no power loss undoes what was acknowledged (docs/recovery.md).
class SyncQueue {
 public:
  explicit SyncQueue(Effects& effects) : effects_(effects) {}

  // The entry `log_index` has committed at `now`.
  void add_response(PendingResponse pending, replication::LogIndex log_index, TimePoint now);
  // Passes on the responses up to `synced_index`, and fails those that have waited for replication::kSyncTimeout.
  void release_responses(replication::LogIndex synced_index, absl::FunctionRef<void(PendingResponse)> pass_response,
                         absl::FunctionRef<std::string()> describe_failure, TimePoint now);
  // Answers all requests with `response` instead.
  void replace_responses(const Response& response);

  std::size_t get_response_count() const { return responses_.size(); }

 private:
  struct HeldResponse {
    PendingResponse pending;
    replication::LogIndex log_index = 0;
    TimePoint deadline;
  };

  Effects& effects_;
  std::deque<HeldResponse> responses_;
};

}  // namespace pomona::control
