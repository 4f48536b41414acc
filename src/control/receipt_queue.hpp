#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <map>

#include "control/engine_replicator.hpp"

namespace pomona::control {

// On the active, for one epoch: holds the effects of committed transactions until the engines have stored them. What
// concerns one call waits only for that call's engines, so a failing engine delays no other engine's calls.
class ReceiptQueue {
 public:
  // Returns why no engine serves `rule`, once that is final.
  using RefusalFinder = absl::FunctionRef<std::optional<std::string>(const rules::Rule& rule)>;
  using RollbackHandler = absl::FunctionRef<void(const rules::Rule& rule, const Rollback& rollback)>;

  ReceiptQueue(const rules::RuleTable& table, const EngineReplicator& replicator, EngineOutbox& outbox,
               ResponseQueue& responses, Effects& effects)
      : table_(table), replicator_(replicator), outbox_(outbox), responses_(responses), effects_(effects) {}

  // Takes all effects of `transaction` except its events.
  void add_transaction(Transaction& transaction, bool has_standby, TimePoint now);
  // Call it when the open transaction is empty. Responses also need the lease, because a relay that no standby or
  // engine contradicts may have been replaced all the same.
  void release_effects(bool has_lease);
  // Undoes and fails the requests whose calls were refused, or that no engine has accepted in time.
  void fail_refused_requests(RefusalFinder find_refusal, RollbackHandler roll_back, TimePoint now);
  // Answers the writes with `redirect`, which leaves their outcome open, because no other node can store them.
  void abandon_writes(const Response& redirect);
  // Ends the epoch: the data plane gets every command, and every request gets `redirect`.
  void abandon_effects(const Response& redirect);

  // Returns the revision up to which all changes may be acknowledged.
  rules::Revision get_acknowledgeable_revision() const { return acknowledgeable_revision_; }
  std::size_t get_response_count() const { return response_count_; }

 private:
  struct CallResponse {
    PendingResponse pending;
    // The engine of `pin` must have the call as of `revision`. Both change when the call moves.
    rules::Pin pin;
    rules::Revision revision = 0;
    TimePoint acceptance_deadline;
  };

  // Effects that wait until all engines have `revision`.
  struct GroupEffects {
    rules::Revision revision = 0;
    std::vector<dataplane::Command> commands;
    std::vector<Endpoint> released_endpoints;
    std::vector<PendingResponse> draining_responses;
  };

  struct GroupResponse {
    rules::Revision revision = 0;
    PendingResponse pending;
  };

  struct MappingWait {
    LegSlot slot{};
    rules::Revision mapping_revision = 0;
    rules::Revision receipt_revision = 0;
    bool is_backup = false;
  };

  struct Refusal {
    Outcome outcome{};
    std::string reason;
    // No response of a later transaction describes the refused version.
    rules::Revision rollback_revision = 0;
  };

  void hold_mapping(PendingMapping mapping);
  void send_command(dataplane::Command command);
  // The drain starts at once, unless it must follow data plane commands that are waiting.
  void add_group_effects(GroupEffects effects);
  void add_group_response(PendingResponse pending, rules::Revision revision);
  void release_mappings();
  // Undoes and fails the request at `first`, and the later changes of its call, which build on it.
  void undo_requests(std::list<CallResponse>::iterator first, const Refusal& refusal, RollbackHandler roll_back);
  // Returns whether an earlier change of the call of `response` may yet be undone.
  bool follows_undecided_change(const CallResponse& response) const;
  // Corrects `response` if it describes a version that was undone. Returns false if it then describes no call.
  bool apply_refusal(CallResponse& response);
  // Returns false if `response` must go on waiting.
  bool try_release_response(CallResponse& response);

  const rules::RuleTable& table_;
  const EngineReplicator& replicator_;
  EngineOutbox& outbox_;
  ResponseQueue& responses_;
  Effects& effects_;
  rules::Revision committed_revision_ = 0;
  rules::Revision acknowledgeable_revision_ = 0;
  std::size_t response_count_ = 0;

  absl::flat_hash_map<LegSlot, PendingMapping> held_mappings_;
  std::map<EngineIndex, std::deque<MappingWait>> mapping_waits_;
  std::list<CallResponse> call_responses_;
  std::deque<GroupEffects> group_effects_;
  std::deque<GroupResponse> group_responses_;
  // By call and version. A repetition of the request that is already in the log must fail too.
  std::map<std::pair<rules::CallKey, std::uint32_t>, Refusal> refusals_;
};

}  // namespace pomona::control
