#pragma once

#include <list>

#include "control/calls/acceptance_wait.hpp"

namespace pomona::control {

// On the active, for one epoch: holds committed responses until the relay has the lease, those with waits_for_workers
// until a barrier, and those with waits_for_acceptance until the engines have decided on their call. It then passes
// them to the ResponseQueue.
class AcceptanceQueue {
 public:
  AcceptanceQueue(const rules::RuleTable& table, const EngineSessions& sessions, ResponseQueue& responses)
      : table_(table), sessions_(sessions), responses_(responses) {}

  // Precedes add_response, so that the barrier passes during the sync. The data plane commands that `pending` depends
  // on must have been sent.
  void request_barrier(PendingResponse& pending);
  void add_response(PendingResponse pending);
  // Requires the lease: a relay that no standby contradicts may have been replaced all the same.
  void release_responses(RefusalFinder find_refusal, TimePoint now);
  // Returns the unanswered requests, at the end of the epoch.
  std::vector<RequestId> list_requests() const;

  std::size_t get_response_count() const { return ready_responses_.size() + waiting_responses_.size(); }

 private:
  struct WaitingResponse {
    PendingResponse pending;
    // Empty unless it waits for the engines.
    std::optional<AcceptanceWait> wait;
  };

  // Adds the engines' verdict to `response`, or returns false if there is none yet.
  bool complete_response(WaitingResponse& response, RefusalFinder find_refusal, TimePoint now) const;

  const rules::RuleTable& table_;
  const EngineSessions& sessions_;
  ResponseQueue& responses_;
  std::vector<PendingResponse> ready_responses_;
  std::list<WaitingResponse> waiting_responses_;
  // A response names a barrier that has not been sent.
  bool needs_barrier_ = false;
};

}  // namespace pomona::control
