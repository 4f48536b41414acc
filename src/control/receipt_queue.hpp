#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <map>

#include "control/engine_replicator.hpp"
#include "control/refusal_history.hpp"

namespace pomona::control {

// On the active, for one epoch: holds the effects of committed transactions until the engines have stored them. What
// concerns one call waits only for that call's engines, so a failing engine delays no other engine's calls.
class ReceiptQueue {
 public:
  ReceiptQueue(const rules::RuleTable& table, const EngineReplicator& replicator, EngineOutbox& outbox,
               ResponseQueue& responses, Effects& effects)
      : table_(table), replicator_(replicator), outbox_(outbox), responses_(responses), effects_(effects) {}

  // Takes all effects of `transaction` except its events.
  void add_transaction(Transaction& transaction, bool has_standby, TimePoint now);
  // Call it when the open transaction is empty. Responses also need the lease, because a relay that no standby or
  // engine contradicts may have been replaced all the same.
  void release_effects(bool has_lease);
  // Ends the waits for acceptance of the calls that were refused, or that no engine has accepted in time.
  void report_refusals(RefusalFinder find_refusal, TimePoint now);
  // Answers the writes with `redirect`, which leaves their outcome open, because no other node can store them.
  void abandon_writes(const Response& redirect);
  // Ends the epoch: the data plane gets every command, and every request gets `redirect`.
  void abandon_effects(const Response& redirect);

  rules::Revision get_committed_revision() const { return committed_revision_; }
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

  void hold_mapping(PendingMapping mapping);
  void send_command(dataplane::Command command);
  // The drain starts at once, unless it must follow data plane commands that are waiting.
  void add_group_effects(GroupEffects effects);
  void add_group_response(PendingResponse pending, rules::Revision revision);
  void release_mappings();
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
};

}  // namespace pomona::control
