#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "control/engines/engine_links.hpp"

namespace pomona::control {

// On the active, for one epoch: keeps each engine's sessions equal to the calls that the table pins to it, and tracks
// which of them it has received and accepted.
class EngineSessions {
 public:
  EngineSessions(const Config& config, ReplicatedTable& state, EngineLinks& links)
      : config_(config), state_(state), table_(state.get_table()), links_(links) {}

  // Turns the open transaction's session changes into one batch per engine.
  void encode_changes();
  // Sends the difference between `inventory` and the table. Fails if `inventory` is malformed.
  Result<> reconcile_engine(std::uint64_t incarnation, const proto::Inventory& inventory);
  void handle_receipt(std::uint64_t incarnation, const proto::Receipt& receipt);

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
  // It is valid until the table changes.
  struct Batch {
    std::vector<PinToken> ended_pin_tokens;
    std::vector<const rules::Rule*> sessions;
    bool has_move = false;
    bool needs_receipt = false;
  };

  struct Receipts {
    rules::Revision revision = 0;
    absl::flat_hash_set<PinToken> pending_pin_tokens;
  };

  void add_change(const SessionChange& change);
  void send_batch(std::uint64_t incarnation, const Batch& batch);
  // Returns serialized RelayMessages.
  std::vector<std::string> encode_batch(const Batch& batch) const;
  Duration get_max_delay(const Batch& batch) const;
  const Receipts* find_receipts(EngineIndex engine) const;

  const Config& config_;
  ReplicatedTable& state_;
  const rules::RuleTable& table_;
  EngineLinks& links_;
  std::map<EngineIndex, Batch> batches_;
  // By incarnation.
  absl::flat_hash_map<std::uint64_t, Receipts> receipts_;
};

}  // namespace pomona::control
