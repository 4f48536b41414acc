#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "control/engine_links.hpp"
#include "control/session_batch.hpp"
#include "control/token_generator.hpp"

namespace pomona::control {

bool is_on_this_host(const Config& config, const rules::Engine& engine);

// On the active, for one epoch: keeps the table's rules, tombstones and roster stored on the engines, and tracks how
// much of that they have confirmed (docs/recovery.md).
class EngineReplicator {
 public:
  // A copy of a rule on an engine that does not serve it.
  struct Backup {
    rules::Pin pin;
    // When it was created.
    rules::Revision revision = 0;
  };

  EngineReplicator(const Config& config, ReplicatedTable& state, EngineLinks& links, TokenGenerator& tokens)
      : config_(config), state_(state), table_(state.get_table()), links_(links), tokens_(tokens) {}

  // Must be called before the rest. Without a standby, the calls of engines on this host need backups.
  void set_has_standby(bool has_standby);
  // Turns the open transaction's record changes into one batch per engine.
  void encode_changes();
  // Sends the difference between `inventory` and the table.
  void reconcile_engine(std::uint64_t incarnation, const proto::Inventory& inventory);
  void handle_receipt(std::uint64_t incarnation, const proto::Receipt& receipt);
  // Called once per probe round. Marks engines as vacated, and returns the value of Demand.stored_revision.
  rules::Revision finish_round();

  // Returns the revision up to which every engine that is up has stored its part of the table.
  rules::Revision get_stored_revision() const;
  // Returns whether the engine of `rule` and that of its backup have it as of `revision`.
  bool is_stored(const rules::Rule& rule, rules::Revision revision) const;
  // An engine that is down has no say. For a backup, `is_mapping` must be false.
  bool has_confirmed(EngineIndex engine, rules::Revision revision, bool is_mapping) const;
  // Returns whether the engine is up and has not accepted the session: it is still starting it, or has refused it.
  bool is_pending(rules::Pin pin) const;
  const Backup* find_backup(rules::CallKey key) const;

 private:
  struct UnconfirmedChange {
    rules::Revision revision = 0;
    RecordChange change;
  };

  struct EngineState {
    std::uint64_t incarnation = 0;
    rules::Revision revision = 0;
    rules::Revision media_revision = 0;
    // As of the last roster.
    bool was_up = false;
    // Another engine gets these if this one goes down.
    std::deque<UnconfirmedChange> unconfirmed_changes;
    absl::flat_hash_set<std::uint64_t> pending_pin_tokens;
    // Both apply while it is down and without calls. Other engines have all that it had as of empty_revision.
    bool has_repeated_tombstones = false;
    std::optional<rules::Revision> empty_revision;
  };

  void apply_roster_change();
  void repeat_unconfirmed_changes(const EngineState& engine);
  void select_backup_engine();
  void repeat_tombstones();
  void vacate_engine(const rules::Engine& engine);
  void route_change(const RecordChange& change);
  void route_tombstone(const RecordChange& change);
  // Creates, moves or removes the backup of `rule` as needed. With `has_changed`, an existing one is sent again.
  void update_backup(const rules::Rule& rule, bool has_changed);
  // Returns the batch that is to carry `change` to `engine`.
  SessionBatch& select_batch(EngineIndex engine, const RecordChange& change);
  void send_batch(std::uint64_t incarnation, SessionBatch& batch);
  Duration get_max_delay(const SessionBatch& batch) const;

  // Returns whether a rule with `pin` needs no backup, or no better engine exists for one.
  bool is_sufficient(rules::Pin pin) const;
  bool is_sufficient(const rules::Engine& engine) const;

  const Config& config_;
  ReplicatedTable& state_;
  const rules::RuleTable& table_;
  EngineLinks& links_;
  TokenGenerator& tokens_;
  RecordEncoder encoder_{table_};
  std::optional<bool> has_standby_;
  // Indexed by EngineIndex.
  std::vector<EngineState> engines_;
  std::map<EngineIndex, SessionBatch> batches_;
  // When the roster was last sent. Changes that were repeated to other engines then count as of this revision.
  rules::Revision roster_revision_ = 0;
  std::optional<EngineIndex> backup_engine_;
  absl::btree_map<rules::CallKey, Backup> backups_;
  // Collect while no engine is up.
  std::deque<RecordChange> unsent_tombstones_;
  // The rest of the table's tombstones, which are sent again because an engine that had some no longer suffices.
  rules::TimedQueue<std::uint64_t> repeated_tombstones_;
  // The highest stored revision at a time when every change had a second host.
  rules::Revision redundant_revision_ = 0;
};

}  // namespace pomona::control
