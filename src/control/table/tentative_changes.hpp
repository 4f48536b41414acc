#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "control/calls/acceptance_wait.hpp"

namespace pomona::control {

// On the active, for one epoch: decides the changes that an engine can refuse (docs/design/architecture.md).
//
// Such a change is logged together with its undo record. No response describes it until the entry that accepts it has
// committed. So a rule that still has an undo record has never been acknowledged, and any active may revert it.
class TentativeChanges {
 public:
  using RevertHandler = absl::FunctionRef<void(const rules::Rule& rule, const proto::UndoRecord& undo)>;

  struct GroupState {
    rules::Revision committed_revision = 0;
    // The previous active can deliver no further packet, so responses are no longer held.
    bool is_fenced = false;
    // Otherwise: nothing has answered this active for so long that held responses are refused.
    bool is_fence_overdue = false;
    // See CallService::takes_reserve.
    absl::FunctionRef<bool(const rules::Rule&)> takes_reserve;
  };

  // What had waited for the decisions.
  struct Released {
    // They may leave once the open transaction has committed.
    std::vector<PendingResponse> responses;
    std::vector<WaitingRequest> requests;
  };

  // Inherits the tentative rules of `state`.
  TentativeChanges(ReplicatedTable& state, const EngineSessions& sessions);

  // Takes the response to a change of the open transaction, which has an undo record. Without `replicates_record`, no
  // other relay can revert the change.
  void add_change(PendingResponse pending, bool replicates_record);
  // Keeps a copy of `request` and returns true if it has to wait for a decision.
  bool defer_request(const WaitingRequest& request);
  // Returns whether the revert of a change would return a leg to `endpoint`. No other call may use it until then.
  bool is_reserved(Endpoint endpoint) const { return changes_by_endpoint_.contains(rules::pack_endpoint(endpoint)); }
  // Accepts or reverts each committed change on which the engines have decided, until the log entry is full.
  Released decide_changes(const GroupState& group, RefusalFinder find_refusal, RevertHandler revert_change,
                          TimePoint now);
  // Returns the unanswered requests, at the end of the epoch.
  std::vector<RequestId> list_requests() const;

  std::size_t get_request_count() const { return request_count_; }

 private:
  struct Change {
    rules::CallKey call_key{};
    proto::UndoRecord undo;
    bool is_replicated = false;
    // Its keys in changes_by_endpoint_.
    std::vector<std::uint64_t> reserved_endpoints;
    // Empty if the change was inherited.
    std::optional<PendingResponse> response;
    std::vector<WaitingRequest> deferred_requests;
    AcceptanceWait wait;
  };

  struct Decision {
    // Set unless the change is accepted.
    std::optional<Response> refusal;
    // Of a change that is accepted although its call has it.
    std::optional<std::string> engine_error;
  };

  Change& insert_change(const rules::Rule& rule, proto::UndoRecord undo, bool is_replicated);
  void reserve_endpoints(Change& change, const rules::Rule& rule);
  Change* find_change(const rules::Rule* rule) const;
  // Returns a change that has taken an endpoint from `rule`.
  Change* find_detaching_change(const rules::Rule& rule);
  // Returns the change whose decision `request` has to wait for.
  Change* find_preceding_change(const Request& request);
  // Returns nothing while the engines have not decided.
  std::optional<Decision> find_decision(Change& change, const rules::Rule& rule, const GroupState& group,
                                        RefusalFinder find_refusal, TimePoint now) const;
  // Answers the request of `change`, and its repetitions, with `refusal`.
  static void refuse_requests(Change& change, const rules::Rule& rule, const Response& refusal, Released& released);
  static std::size_t count_requests(const Change& change) {
    return change.deferred_requests.size() + (change.response ? 1 : 0);
  }

  ReplicatedTable& state_;
  const rules::RuleTable& table_;
  const EngineSessions& sessions_;
  std::list<Change> changes_;
  absl::flat_hash_map<rules::CallKey, Change*> changes_by_call_;
  absl::flat_hash_map<std::uint64_t, Change*> changes_by_endpoint_;
  std::size_t request_count_ = 0;
};

}  // namespace pomona::control
