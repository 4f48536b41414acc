#include "control/engine_replicator.hpp"

#include <algorithm>

#include "control/inventory.hpp"
#include "control/missing_copies.hpp"

namespace pomona::control {
namespace {

using rules::CallKey;
using rules::Revision;
using ChangeType = RecordChange::Type;

// For a checkpoint or a leg's first anchor.
constexpr Duration kMaxMappingDelay = 4ms;
// A call that has moved has two sessions until the old engine learns of it.
constexpr Duration kMaxMoveDelay = 32ms;
constexpr std::size_t kMaxUnsentTombstoneCount = 1 << 18;
constexpr std::size_t kTombstonesPerRound = 2048;

RecordChange make_rule_change(const rules::Rule& rule) {
  return {ChangeType::rule, rule.pin, to_underlying(rule.get_key())};
}

void add_tombstone(const RecordChange& change, proto::SessionBatch& fields) {
  auto& older = *fields.mutable_older_tombstones();
  if (change.deadline_s != 0 && (older.empty() || older.rbegin()->deadline_s() != change.deadline_s)) {
    older.Add()->set_deadline_s(change.deadline_s);
  }
  proto::Tombstones& tombstones = change.deadline_s != 0 ? *older.rbegin() : *fields.mutable_tombstones();
  change.type == ChangeType::erasure ? tombstones.add_call_keys(change.key) : tombstones.add_request_keys(change.key);
}

}  // namespace

void EngineReplicator::set_has_standby(bool has_standby) {
  if (std::exchange(has_standby_, has_standby) == has_standby) return;
  const auto is_local = [&](const rules::Engine& engine) {
    return engine.record.is_up() && is_on_this_host(config_, engine);
  };
  // The standbys had the only other copies of a local engine's tombstones.
  if (!has_standby && std::ranges::any_of(table_.get_engines(), is_local)) {
    repeated_tombstones_ = table_.get_tombstones();
  }
  state_.advance_revision();
  state_.get_transaction().changes_roster = true;
  encode_changes();
}

void EngineReplicator::encode_changes() {
  Transaction& transaction = state_.get_transaction();
  if (std::exchange(transaction.changes_roster, false)) apply_roster_change();
  const auto prefetch_rule = [&](const RecordChange& change) {
    if (change.type == ChangeType::rule) table_.prefetch_rule(get_first_slot(CallKey{change.key}));
  };
  process_with_prefetch(std::span(transaction.record_changes), prefetch_rule,
                        [&](const RecordChange& change) { route_change(change); });
  transaction.record_changes.clear();
  for (auto& [engine, batch] : batches_) send_batch(table_.get_engine(engine).record.incarnation(), batch);
  batches_.clear();
}

void EngineReplicator::apply_roster_change() {
  engines_.resize(table_.get_engines().size());
  select_backup_engine();
  roster_revision_ = table_.get_revision();
  const std::string roster = create_roster(table_).SerializeAsString();
  std::vector<const rules::Rule*> rules(table_.get_unpinned_calls().rules.begin(),
                                        table_.get_unpinned_calls().rules.end());
  for (const rules::Engine& engine : table_.get_engines()) {
    EngineState& state = engines_[engine.record.index()];
    const bool is_replaced = state.incarnation != engine.record.incarnation();
    const bool needs_backups = !is_sufficient(engine);
    if (is_replaced || needs_backups) repeat_unconfirmed_changes(state);
    // An engine that leaves while it is up is never vacated.
    if (is_replaced && state.was_up) repeated_tombstones_ = table_.get_tombstones();
    if (is_replaced) state = {.incarnation = engine.record.incarnation()};
    state.was_up = engine.record.is_up();
    if (!engine.record.is_up()) {
      state.unconfirmed_changes.clear();
    } else if (needs_backups) {
      rules.insert(rules.end(), engine.calls.rules.begin(), engine.calls.rules.end());
    }
    if (engine.is_present()) batches_[engine.get_index()].fields.set_roster(roster);
  }
  for (const auto& [key, backup] : backups_) {
    if (const rules::Rule* rule = table_.find_rule(key)) rules.push_back(rule);
  }
  for (const rules::Rule* rule : rules) update_backup(*rule, /*has_changed=*/false);
  for (const RecordChange& change : std::exchange(unsent_tombstones_, {})) route_tombstone(change);
}

void EngineReplicator::repeat_unconfirmed_changes(const EngineState& engine) {
  std::vector<RecordChange>& changes = state_.get_transaction().record_changes;
  for (const auto& [revision, change] : engine.unconfirmed_changes) {
    if (change.type == ChangeType::erasure || change.type == ChangeType::request_tombstone) {
      changes.push_back({.type = change.type, .key = change.key, .deadline_s = change.deadline_s});
    } else if (const rules::Rule* rule = table_.find_rule(CallKey{change.key})) {
      changes.push_back(make_rule_change(*rule));
    }
  }
}

void EngineReplicator::select_backup_engine() {
  const auto get_rank = [&](const rules::Engine& engine) {
    return std::tuple(engine.record.is_up(), !is_on_this_host(config_, engine),
                      engine.accepts_calls() && engine.record.quota() > 0, engine.get_index() == backup_engine_);
  };
  const auto engines = table_.get_engines();
  const auto best = std::ranges::max_element(engines, {}, get_rank);
  backup_engine_ = best != engines.end() && best->record.is_up() ? std::optional(best->get_index()) : std::nullopt;
}

void EngineReplicator::route_change(const RecordChange& change) {
  const auto& [type, pin, key, deadline_s] = change;
  if (type == ChangeType::request_tombstone) return route_tombstone(change);
  if (type == ChangeType::broadcast_tombstone) {
    const RecordChange tombstone{.type = ChangeType::request_tombstone, .key = key};
    for (const rules::Engine& engine : table_.get_engines()) {
      if (engine.is_present()) add_tombstone(tombstone, select_batch(engine.get_index(), tombstone).fields);
    }
    return;
  }
  if (type == ChangeType::move) {
    return select_batch(pin.engine, change).fields.add_moved_pin_tokens(to_underlying(pin.token));
  }
  if (type == ChangeType::erasure) {
    const auto backup = backups_.extract(CallKey{key});
    for (const rules::Pin holder : {pin, backup ? backup.mapped().pin : rules::Pin{}}) {
      if (holder.is_set()) batches_[holder.engine].fields.add_ended_pin_tokens(to_underlying(holder.token));
    }
    return route_tombstone(change);
  }
  const rules::Rule* rule = table_.find_rule(CallKey{key});
  // A later change of the same entry has then replaced this one.
  if (rule == nullptr || rule->pin != pin) return;
  update_backup(*rule, /*has_changed=*/true);
  if (!pin.is_set()) return;
  SessionBatch& batch = select_batch(pin.engine, change);
  type == ChangeType::rule ? batch.sessions.push_back({rule, pin.token}) : batch.media_updates.push_back(rule);
}

void EngineReplicator::route_tombstone(const RecordChange& change) {
  if (!backup_engine_) {
    if (unsent_tombstones_.size() == kMaxUnsentTombstoneCount) unsent_tombstones_.pop_front();
    return unsent_tombstones_.push_back({.type = change.type, .key = change.key, .deadline_s = change.deadline_s});
  }
  const EngineIndex engine = is_sufficient(change.pin) ? change.pin.engine : *backup_engine_;
  add_tombstone(change, select_batch(engine, change).fields);
}

void EngineReplicator::update_backup(const rules::Rule& rule, bool has_changed) {
  const std::optional<EngineIndex> engine = is_sufficient(rule.pin) ? std::nullopt : backup_engine_;
  auto entry = backups_.find(rule.get_key());
  if (entry != backups_.end() && entry->second.pin.engine != engine) {
    batches_[entry->second.pin.engine].fields.add_moved_pin_tokens(to_underlying(entry->second.pin.token));
    backups_.erase(entry);
    entry = backups_.end();
  }
  if (!engine || (entry != backups_.end() && !has_changed)) return;
  if (entry == backups_.end()) {
    entry =
        backups_.emplace(rule.get_key(), Backup{{*engine, tokens_.generate_pin_token()}, table_.get_revision()}).first;
  }
  select_batch(*engine, make_rule_change(rule)).sessions.push_back({&rule, entry->second.pin.token});
}

SessionBatch& EngineReplicator::select_batch(EngineIndex engine, const RecordChange& change) {
  if (table_.get_engine(engine).record.is_up()) {
    engines_[to_underlying(engine)].unconfirmed_changes.push_back({table_.get_revision(), change});
  }
  return batches_[engine];
}

void EngineReplicator::send_batch(std::uint64_t incarnation, SessionBatch& batch) {
  if (!batch.sessions.empty()) links_.request_inventory(incarnation);
  const std::optional<EngineLinks::Channel> channel = links_.find_channel(incarnation);
  if (!channel || (!channel->is_reconciled && batch.media_updates.empty())) return;
  proto::SessionBatch trailer;
  trailer.set_media_revision(table_.get_revision());
  if (channel->is_reconciled) {
    trailer.set_revision(table_.get_revision());
  } else {
    // The reconciliation sends the rest. Before it, a new session could exceed the engine's capacity.
    batch = {.media_updates = std::move(batch.media_updates)};
    links_.activate_link(channel->connection);
  }
  if (batch.fields.moved_pin_tokens_size() > 0) batch.fields.set_move_revision(table_.get_revision());
  if (batch.fields.has_tombstones()) {
    batch.fields.mutable_tombstones()->set_deadline_s(
        std::chrono::ceil<rules::QueueDeadline>(state_.get_time() + config_.tombstone_lifetime).count());
  }
  std::vector<std::string> payloads = batch.encode_messages(links_.create_message(), trailer, encoder_);
  const Duration max_delay = payloads.size() == 1 ? get_max_delay(batch) : 0s;
  if (max_delay <= kMaxMappingDelay) links_.expect_receipt(channel->connection);
  for (std::string& payload : payloads) {
    state_.get_transaction().engine_messages.push_back({channel->connection, std::move(payload), max_delay});
  }
}

Duration EngineReplicator::get_max_delay(const SessionBatch& batch) const {
  if (!batch.sessions.empty() || !batch.fields.roster().empty() || batch.fields.older_tombstones_size() > 0) return 0s;
  if (!batch.media_updates.empty()) return state_.get_transaction().has_urgent_mapping ? 0s : kMaxMappingDelay;
  // The receipt of a teardown is due by the end of its drain interval.
  const Duration teardown_delay = config_.drain_interval * 9 / 10;
  return batch.fields.moved_pin_tokens_size() > 0 ? std::min(kMaxMoveDelay, teardown_delay) : teardown_delay;
}

void EngineReplicator::reconcile_engine(std::uint64_t incarnation, const proto::Inventory& inventory) {
  encode_changes();
  links_.mark_reconciled(incarnation);
  const rules::Engine* engine = table_.find_engine(incarnation);
  SessionBatch batch;
  // Indexed like the engine's CallSet.
  std::vector<bool> is_current(engine != nullptr ? engine->calls.rules.size() : 0);
  const bool is_table_complete = !may_lack_calls(state_);
  visit_inventory(inventory, table_, [&](const InventoryEntry& entry) {
    const rules::Rule* rule = entry.rule;
    if (rule == nullptr) {
      batch.fields.add_ended_pin_tokens(to_underlying(entry.pin_token));
      // The call may have moved to an engine that is missing.
      if (is_table_complete) batch.fields.mutable_tombstones()->add_call_keys(to_underlying(entry.key));
    } else if (engine != nullptr && rule->pin.is_set() &&
               rule->pin == rules::Pin{engine->get_index(), entry.pin_token}) {
      // A merge marks legs as unconfirmed without a new revision, and the next merge must see that too.
      is_current[rule->call_set_index] =
          entry.has_same_revisions && std::ranges::none_of(rule->legs, &rules::Leg::is_unconfirmed);
    } else {
      batch.fields.add_moved_pin_tokens(to_underlying(entry.pin_token));
    }
  });
  batch.fields.set_roster(create_roster(table_).SerializeAsString());
  if (engine == nullptr) return send_batch(incarnation, batch);

  for (std::size_t index = 0; index < is_current.size(); ++index) {
    if (!is_current[index])
      batch.sessions.push_back({engine->calls.rules[index], engine->calls.rules[index]->pin.token});
  }
  for (const auto& [key, backup] : backups_) {
    if (backup.pin.engine == engine->get_index()) batch.sessions.push_back({table_.find_rule(key), backup.pin.token});
  }
  EngineState& state = engines_[engine->record.index()];
  for (const auto& [revision, change] : state.unconfirmed_changes) {
    if (change.type == ChangeType::erasure || change.type == ChangeType::request_tombstone) {
      add_tombstone(change, batch.fields);
    }
  }
  state.pending_pin_tokens = {inventory.pending_pin_tokens().begin(), inventory.pending_pin_tokens().end()};
  send_batch(incarnation, batch);
}

void EngineReplicator::handle_receipt(std::uint64_t incarnation, const proto::Receipt& receipt) {
  const auto state = std::ranges::find(engines_, incarnation, &EngineState::incarnation);
  if (state == engines_.end()) return;
  state->revision = std::max<Revision>(state->revision, receipt.revision());
  state->media_revision = std::max<Revision>(state->media_revision, receipt.media_revision());
  auto& changes = state->unconfirmed_changes;
  while (!changes.empty() && changes.front().revision <= state->revision) changes.pop_front();
  state->pending_pin_tokens.insert(receipt.pending_pin_tokens().begin(), receipt.pending_pin_tokens().end());
  for (const std::uint64_t pin_token : receipt.accepted_pin_tokens()) state->pending_pin_tokens.erase(pin_token);
}

Revision EngineReplicator::finish_round() {
  repeat_tombstones();
  encode_changes();
  if (backup_engine_ && (has_standby_ == true || !is_on_this_host(config_, table_.get_engine(*backup_engine_)))) {
    redundant_revision_ = std::max(redundant_revision_, get_stored_revision());
  }
  for (const rules::Engine& engine : table_.get_engines()) vacate_engine(engine);
  return redundant_revision_;
}

void EngineReplicator::repeat_tombstones() {
  if (repeated_tombstones_.get_size() == 0 || !backup_engine_) return;
  state_.advance_revision();
  for (std::size_t count = std::min(repeated_tombstones_.get_size(), kTombstonesPerRound); count > 0; --count) {
    if (!repeated_tombstones_.is_due(0, state_.get_time())) {
      state_.get_transaction().record_changes.push_back({.type = ChangeType::request_tombstone,
                                                         .key = repeated_tombstones_.get_value(0),
                                                         .deadline_s = repeated_tombstones_.get_deadline(0).count()});
    }
    repeated_tombstones_.pop_value();
  }
}

void EngineReplicator::vacate_engine(const rules::Engine& engine) {
  EngineState& state = engines_[engine.record.index()];
  if (!engine.is_present() || engine.record.is_up() || engine.record.is_vacated() || engine.record.is_unmerged() ||
      !engine.calls.rules.empty()) {
    state.has_repeated_tombstones = false;
    state.empty_revision.reset();
  } else if (!std::exchange(state.has_repeated_tombstones, true)) {
    repeated_tombstones_ = table_.get_tombstones();
  } else if (!state.empty_revision) {
    if (repeated_tombstones_.get_size() == 0) state.empty_revision = table_.get_revision();
  } else if (*state.empty_revision <= redundant_revision_) {
    proto::EngineRecord record = engine.record;
    record.set_is_vacated(true);
    record.set_vacated_revision(*state.empty_revision);
    state_.put_engine(record);
  }
}

Revision EngineReplicator::get_stored_revision() const {
  Revision revision = table_.get_revision();
  for (std::size_t index = 0; index < engines_.size(); ++index) {
    if (!table_.get_engines()[index].record.is_up()) continue;
    const EngineState& state = engines_[index];
    if (state.revision < roster_revision_) return 0;
    if (!state.unconfirmed_changes.empty())
      revision = std::min(revision, state.unconfirmed_changes.front().revision - 1);
  }
  return revision;
}

bool EngineReplicator::is_stored(const rules::Rule& rule, Revision revision) const {
  const Backup* backup = find_backup(rule.get_key());
  return (!rule.pin.is_set() || has_confirmed(rule.pin.engine, revision, /*is_mapping=*/false)) &&
         (backup == nullptr ||
          has_confirmed(backup->pin.engine, std::max(revision, backup->revision), /*is_mapping=*/false));
}

bool EngineReplicator::has_confirmed(EngineIndex engine, Revision revision, bool is_mapping) const {
  // What it lacked went to other engines together with the roster.
  if (!table_.get_engine(engine).record.is_up()) {
    return get_stored_revision() >= roster_revision_ && (!is_mapping || table_.has_live_engine());
  }
  const EngineState& state = engines_[to_underlying(engine)];
  return (is_mapping ? state.media_revision : state.revision) >= revision;
}

bool EngineReplicator::is_pending(rules::Pin pin) const {
  return pin.is_set() && table_.get_engine(pin.engine).record.is_up() &&
         engines_[to_underlying(pin.engine)].pending_pin_tokens.contains(to_underlying(pin.token));
}

const EngineReplicator::Backup* EngineReplicator::find_backup(CallKey key) const {
  const auto entry = backups_.find(key);
  return entry == backups_.end() ? nullptr : &entry->second;
}

bool is_on_this_host(const Config& config, const rules::Engine& engine) {
  return std::ranges::count(config.host_addresses, Ipv4Address{engine.record.media_address()}) > 0;
}

bool EngineReplicator::is_sufficient(rules::Pin pin) const {
  return pin.is_set() && is_sufficient(table_.get_engine(pin.engine));
}

bool EngineReplicator::is_sufficient(const rules::Engine& engine) const {
  return engine.record.is_up() &&
         (has_standby_ == true || !is_on_this_host(config_, engine) ||
          is_on_this_host(config_, table_.get_engine(backup_engine_.value_or(engine.get_index()))));
}

}  // namespace pomona::control
