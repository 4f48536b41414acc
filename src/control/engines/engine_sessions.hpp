#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "control/engines/engine_links.hpp"

namespace pomona::control {

// On the active, for one epoch: keeps each engine's sessions equal to the calls that the table pins to it, and tracks
// which of them it has received and accepted.
class EngineSessions {
 public:
  // A session that gets no media and is in no rule. It shows whether its engine would accept a tentative update that
  // the call's own engine has refused, so the call need not move to find out.
  struct Trial {
    rules::Pin pin;
    rules::Revision revision = 0;
    // Of the call when the trial started.
    rules::Pin call_pin;
    std::uint32_t call_version = 0;

    bool is_for(const rules::Rule& rule) const { return rule.pin == call_pin && rule.version == call_version; }
  };

  EngineSessions(const Config& config, ReplicatedTable& state, EngineLinks& links)
      : config_(config), state_(state), table_(state.get_table()), links_(links) {}

  // Turns the open transaction's session changes into one batch per engine.
  void encode_changes();
  // Sends the difference between `inventory` and the table. Fails if `inventory` is malformed.
  Result<> reconcile_engine(std::uint64_t incarnation, const proto::Inventory& inventory);
  void handle_receipt(std::uint64_t incarnation, const proto::Receipt& receipt);

  // Returns whether the tentative update of `rule` is withheld from its engine. See UndoRecord.held_pin_token.
  bool is_held(const rules::Rule& rule) const;
  // Returns all such calls. The result is valid until the table changes.
  std::vector<const rules::Rule*> list_held_calls();

  // `rule` has no trial. See Session for `checks_recording`.
  void start_trial(const rules::Rule& rule, rules::Pin pin, bool checks_recording);
  // Does nothing if the call has none.
  void end_trial(rules::CallKey key);
  const std::map<rules::CallKey, Trial>& get_trials() const { return trials_; }
  // Returns the pin of the session whose answer counts for the present description of `rule`, and its revision.
  std::pair<rules::Pin, rules::Revision> get_deciding_session(const rules::Rule& rule) const;

  bool has_live_engine(rules::Pin pin) const { return pin.is_set() && table_.get_engine(pin.engine).record.is_up(); }
  // Returns whether `engine` has confirmed that it has its sessions as of `revision`.
  bool has_receipt(EngineIndex engine, rules::Revision revision) const;
  // Returns whether the engine of `pin` is up, and has yet to confirm that.
  bool awaits_receipt(rules::Pin pin, rules::Revision revision) const {
    return has_live_engine(pin) && !has_receipt(pin.engine, revision);
  }
  // Returns whether the engine is up and has not accepted the session: it is still starting it, or has refused it.
  bool is_pending(rules::Pin pin) const;

 private:
  struct Batch {
    // Empty until the engine has been reconciled, which then sends the changes. Before that, a new session could exceed
    // its capacity.
    std::optional<ConnectionId> connection;
    std::vector<PinToken> ended_pin_tokens;
    // Serialized RelayMessages that have only sessions.
    std::vector<std::string> pages{1};
    bool has_move = false;
    bool needs_receipt = false;
  };

  struct Receipts {
    rules::Revision revision = 0;
    absl::flat_hash_set<PinToken> pending_pin_tokens;
  };

  void add_change(const SessionChange& change);
  Batch& find_or_add_batch(EngineIndex engine);
  void add_session(const rules::Rule& rule, Batch& batch);
  void send_batch(std::uint64_t incarnation, Batch batch);
  Duration get_max_delay(const Batch& batch) const;
  const Receipts* find_receipts(EngineIndex engine) const;

  const Config& config_;
  ReplicatedTable& state_;
  const rules::RuleTable& table_;
  EngineLinks& links_;
  std::map<EngineIndex, Batch> batches_;
  std::map<rules::CallKey, Trial> trials_;
  // Includes those that are no longer held, until list_held_calls.
  absl::btree_set<rules::CallKey> held_calls_;
  // By incarnation.
  absl::flat_hash_map<std::uint64_t, Receipts> receipts_;
};

}  // namespace pomona::control
