#include "control/table_merge.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "control/call_merge.hpp"
#include "control/call_record_codec.hpp"
#include "control/inventory.hpp"
#include "control/unconfirmed_legs.hpp"

namespace pomona::control {
namespace {

using rules::CallKey;
using rules::Revision;

// An engine's clock lags by the delay of its report. One that lags less confirms the clock that this relay has.
constexpr GroupTime kMaxReportDelay = 50ms;
// The newest calls of a missing engine have the slots just after those of the newest known call.
constexpr std::uint32_t kUnknownSlotCount = 1024;
constexpr std::size_t kMaxEntrySize = std::size_t{4} << 20;

absl::flat_hash_set<CallKey> list_reported_calls(std::span<const TableCopy> copies) {
  absl::flat_hash_set<CallKey> keys;
  for (const TableCopy& copy : copies) {
    for (const proto::Report& page : copy.pages) {
      for (const proto::Session& record : page.records()) keys.insert(CallKey{record.call_key()});
    }
  }
  return keys;
}

// Anchors, tombstones and prompts are in group time, so it has to continue.
GroupTime compute_clock_offset(std::span<const TableCopy> copies, GroupClock clock, TimePoint now) {
  const proto::MergeState& previous_merge = find_newest_copy(copies).roster.merge();
  const GroupTime previous_offset(previous_merge.clock_offset_us());
  std::optional<GroupTime> offset;
  for (const TableCopy& copy : copies) {
    if (!copy.clock || copy.has_other_clock(previous_merge)) continue;
    offset = std::max(offset, std::optional(copy.clock->to_group_time(now) - clock.to_group_time(now)));
  }
  if (!offset) return std::max(previous_offset, -clock.to_group_time(now));
  return previous_offset >= *offset && previous_offset <= *offset + kMaxReportDelay ? previous_offset : *offset;
}

// Returns the record of `engine` in `roster`, if it has the same index there.
const proto::EngineRecord* find_record(const proto::Roster& roster, const rules::Engine& engine) {
  const auto record = std::ranges::find(roster.engines(), engine.record.index(), &proto::EngineRecord::index);
  return record != roster.engines().end() && record->incarnation() == engine.record.incarnation() ? &*record : nullptr;
}

// Returns, by first slot, the rules of `table` that their engine has omitted and that no copy has a record of. The
// other omitted records are filled in from `table`, so that they take part in the merge.
std::vector<bool> select_unchanged_rules(std::span<TableCopy> copies, const rules::RuleTable& table) {
  const absl::flat_hash_set<CallKey> reported_calls = list_reported_calls(copies);
  std::vector<bool> is_unchanged(table.get_slots().slot_count);
  RecordEncoder encoder(table);
  for (TableCopy& copy : copies) {
    const rules::Engine* engine = table.find_engine(copy.engine_incarnation);
    const proto::EngineRecord* newest_record =
        engine != nullptr ? find_record(find_newest_copy(copies).roster, *engine) : nullptr;
    const bool keeps_calls = newest_record != nullptr && newest_record->is_up() && copy.time_offset == 0s &&
                             copy.revision > find_vacated_revision(copies, copy.engine_incarnation);
    visit_inventory(copy.pages.front().omitted(), table, [&](const InventoryEntry& entry) {
      if (entry.rule == nullptr) return;
      if (keeps_calls && entry.rule->pin == rules::Pin{engine->get_index(), entry.pin_token} &&
          !reported_calls.contains(entry.key)) {
        is_unchanged[to_underlying(get_first_slot(entry.key))] = true;
        return;
      }
      proto::Session& record = *copy.pages.front().add_records();
      encoder.encode_record(*entry.rule, record);
      record.set_pin_token(to_underlying(entry.pin_token));
    });
  }
  return is_unchanged;
}

// For a leg of a current record.
void mark_unconfirmed(const rules::Leg& leg, ReplicatedTable& state) {
  const bool was_confirmable = is_confirmable(state.get_table(), leg.is_unconfirmed, leg.confirmation_token);
  state.execute_command([&](proto::Command& command) { command.set_mark_unconfirmed(to_underlying(leg.slot)); });
  if (was_confirmable) schedule_confirmation(leg.slot, state);
}

// The SBCs may have ended calls during a long outage, and have given their endpoints to calls of other groups. If
// most engines are silent, they may have returned since they were vacated, and know of later teardowns.
void mark_outdated_rules(std::span<const TableCopy> copies, const Config& config, ReplicatedTable& state,
                         absl::FunctionRef<void()> finish_step) {
  const auto is_expected = [&](const proto::EngineRecord& record) {
    return !(record.is_draining() || record.is_leaving()) ||
           std::ranges::count(copies, record.incarnation(), &TableCopy::engine_incarnation) > 0;
  };
  const auto engine_count = std::ssize(copies) - std::ranges::count(copies, 0U, &TableCopy::engine_incarnation);
  const bool lacks_majority =
      2 * engine_count < std::ranges::count_if(find_newest_copy(copies).roster.engines(), is_expected);
  if (!lacks_majority && has_recent_copy(copies)) return;
  for (std::uint32_t slot = 0; slot < state.get_table().get_slots().slot_count; ++slot) {
    const rules::Rule* rule = state.get_table().find_rule(LegSlot{slot});
    if (rule == nullptr) continue;
    const rules::Leg& leg = rule->get_leg(LegSlot{slot});
    if (!leg.is_unconfirmed && (needs_source_packet(leg, config, /*is_outdated=*/true) || lacks_majority))
      mark_unconfirmed(leg, state);
    finish_step();
  }
}

// Leaves in the table only the rules and engines that the merge would put back as they are, so that its cost depends on
// how stale the table is.
void withdraw_changed_rules(std::span<TableCopy> copies, bool is_complete, ReplicatedTable& state,
                            absl::FunctionRef<void()> finish_step) {
  const rules::RuleTable& table = state.get_table();
  const std::vector<bool> is_unchanged = select_unchanged_rules(copies, table);
  const auto withdraw_rules = [&](const rules::CallSet& calls) {
    const std::vector<rules::Rule*> rules = calls.rules;
    const auto prefetch_legs = [](const rules::Rule* rule) { prefetch_bytes(&rule->legs, sizeof(rule->legs)); };
    process_with_prefetch(std::span(rules), prefetch_legs, [&](const rules::Rule* rule) {
      const std::uint32_t first_slot = to_underlying(rule->get_first_slot());
      if (!is_unchanged[first_slot]) {
        state.execute_command([&](proto::Command& command) { command.set_withdraw_rule(first_slot); });
      } else if (!is_complete) {
        for (const rules::Leg& leg : rule->legs) mark_unconfirmed(leg, state);
      }
      finish_step();
    });
  };
  withdraw_rules(table.get_unpinned_calls());
  for (const rules::Engine& engine : table.get_engines()) {
    const proto::EngineRecord* record = find_record(find_newest_copy(copies).roster, engine);
    withdraw_rules(engine.calls);
    if (record != nullptr) continue;
    state.execute_command([&](proto::Command& command) { command.set_erase_engine(engine.record.index()); });
  }
}

// A relay can have the fingerprint of a request whose change the merge discards, and would then take its retry for a
// duplicate. The engines have those of all acknowledged requests.
void discard_relay_tombstones(std::span<TableCopy> copies, ReplicatedTable& state) {
  state.clear_tombstones();
  for (TableCopy& copy : copies) {
    if (copy.engine_incarnation != 0) continue;
    for (proto::Tombstones& tombstones : *copy.pages.front().mutable_tombstones()) tombstones.clear_request_keys();
  }
}

// Approximates the lost allocation order: it continues after the newest call, and recently released slots come last.
// If calls may be missing, the spare slots come first.
void restore_free_slots(std::span<const TableCopy> copies, const Config& config, bool is_complete,
                        ReplicatedTable& state) {
  const rules::RuleTable& table = state.get_table();
  const std::uint32_t slot_count = table.get_slots().slot_count;
  std::vector<std::uint32_t> deadlines_s(slot_count);
  for (const proto::Tombstones* tombstones : list_tombstones(copies)) {
    const auto deadline =
        std::chrono::seconds(tombstones->deadline_s()) - config.tombstone_lifetime + config.port_quarantine;
    for (const std::uint64_t key : tombstones->call_keys()) {
      // A second leg usually has the next slot.
      for (std::size_t offset = 0; offset < kMaxLegCount; ++offset) {
        const std::size_t slot = to_underlying(get_first_slot(CallKey{key})) + offset;
        if (slot < slot_count) deadlines_s[slot] = std::max(deadline, 1s).count();
      }
    }
  }
  std::uint32_t end_slot = 0;
  const rules::Rule* newest = nullptr;
  for (std::uint32_t slot = 0; slot < slot_count; ++slot) {
    table.prefetch_rule(LegSlot{(slot + kPrefetchDistance) % slot_count});
    const rules::Rule* rule = table.find_rule(LegSlot{slot});
    if (rule != nullptr || deadlines_s[slot] != 0) end_slot = slot + 1;
    if (rule != nullptr && (newest == nullptr || rule->creation_time >= newest->creation_time)) newest = rule;
  }
  const std::uint32_t skipped_count = is_complete ? 0 : std::min(kUnknownSlotCount, slot_count / 2);
  end_slot += skipped_count;
  std::vector<bool> is_guessed(slot_count, true);
  if (!is_complete) {
    end_slot = std::max(end_slot, table.get_merge_state().first_spare_unused_slot());
    for (const std::uint32_t slot : table.get_merge_state().spare_released_slots()) {
      if (slot < slot_count) is_guessed[slot] = false;
    }
  }
  end_slot = std::min(end_slot, slot_count);
  const std::uint32_t start_slot = (newest != nullptr ? to_underlying(newest->get_first_slot()) : 0) + skipped_count;
  state.execute_command([&](proto::Command& command) { command.set_restore_first_unused_slot(end_slot); });
  state.execute_command([&](proto::Command& command) {
    proto::TimedValues& slots = *command.mutable_restore_free_slots();
    for (std::uint32_t index = 0; index < end_slot; ++index) {
      const std::uint32_t slot = (start_slot + index) % end_slot;
      if (table.find_rule(LegSlot{slot}) == nullptr) slots.add_values(slot);
    }
    const auto get_rank = [&](std::uint64_t slot) {
      return std::pair<std::uint32_t, bool>(deadlines_s[slot], is_guessed[slot]);
    };
    std::stable_sort(slots.mutable_values()->begin(), slots.mutable_values()->end(),
                     [&](std::uint64_t left, std::uint64_t right) { return get_rank(left) < get_rank(right); });
    for (const std::uint64_t slot : slots.values()) slots.add_deadlines_s(deadlines_s[slot]);
  });
}

// A change is acknowledged once the active and another host have it, so one silent host hides none. After a long
// outage, the active may have gone on without the hosts that have reported.
bool may_lack_changes(std::span<const TableCopy> copies, const Config& config) {
  const std::size_t table_count = std::ranges::count_if(
      copies, [](const TableCopy& copy) { return copy.engine_incarnation == 0 && copy.revision != 0; });
  return std::ranges::any_of(list_missing_engines(copies), [&](const proto::EngineRecord* record) {
    return !has_recent_copy(copies) || table_count + (record->is_on_active_host() ? 1 : 0) <= config.peers.size() ||
           (record->is_unmerged() && find_newest_copy(copies).roster.merge().may_lack_changes());
  });
}

// `state` has the time of this merge, whose first revision is `revision`, and the MergeState of the previous one.
proto::MergeState describe_merge(std::span<const TableCopy> copies, const Config& config, Revision revision,
                                 const ReplicatedTable& state) {
  const Revision source_revision = find_newest_copy(copies).revision;
  const bool lacks_roster = source_revision == 0 && rules::get_epoch(revision) > Epoch{1};
  proto::MergeState merge = state.get_table().get_merge_state();
  merge.set_revision(revision);
  merge.set_endpoint_mapping_id(compute_mapping_id(config.virtual_endpoints));
  merge.set_source_revision(adopts_unknown_engines(state) ? 0 : source_revision);
  merge.set_may_lack_changes(may_lack_changes(copies, config));
  if (source_revision == 0) merge.set_clock_revision(revision);
  GroupTime deadline = state.get_time() + config.tombstone_lifetime;
  merge.set_duplicate_deadline_us(deadline.count());
  if (lacks_roster) merge.set_roster_deadline_us(deadline.count());
  if (lacks_roster || (merge.may_lack_changes() &&
                       !std::ranges::all_of(list_missing_engines(copies), &proto::EngineRecord::is_unmerged))) {
    deadline = std::max(deadline, state.get_time() + kMaxAdoptionTime);
  } else if (merge.may_lack_changes() || adopts_unknown_engines(state)) {
    deadline = std::max(deadline, GroupTime(merge.adoption_deadline_us()));
  }
  merge.set_adoption_deadline_us(deadline.count());
  return merge;
}

// Records what the rosters of late `copies` know and the merge did not: other engines, and which were vacated.
void merge_late_rosters(std::span<const TableCopy> copies, ReplicatedTable& state) {
  const rules::RuleTable& table = state.get_table();
  const TableCopy& newest = find_newest_copy(copies);
  for (proto::EngineRecord record : newest.roster.engines()) {
    record.set_index(table.find_free_engine_index());
    if (newest.revision <= table.get_merge_state().source_revision() ||
        table.find_engine(record.incarnation()) != nullptr || record.index() >= kMaxEngineCount) {
      continue;
    }
    record.set_is_up(false);
    record.set_is_unmerged(!record.is_vacated());
    state.put_engine(record);
  }
  for (const rules::Engine& engine : table.get_engines()) {
    proto::EngineRecord record = engine.record;
    record.set_vacated_revision(find_vacated_revision(copies, record.incarnation()));
    if (record.vacated_revision() > engine.record.vacated_revision()) state.put_engine(record);
  }
  if (table.get_merge_state().source_revision() != 0) return;
  state.execute_command([&](proto::Command& command) {
    proto::MergeState& merge = *command.mutable_set_merge_state() = table.get_merge_state();
    merge.clear_roster_deadline_us();
    merge.set_may_lack_changes(true);
  });
}

// Returns the rules of `table` that satisfy `is_selected`.
std::vector<const rules::Rule*> select_rules(const rules::RuleTable& table,
                                             absl::FunctionRef<bool(const rules::Rule*)> is_selected) {
  std::vector<const rules::Rule*> rules;
  std::ranges::copy_if(table.get_unpinned_calls().rules, std::back_inserter(rules), is_selected);
  for (const rules::Engine& engine : table.get_engines()) {
    std::ranges::copy_if(engine.calls.rules, std::back_inserter(rules), is_selected);
  }
  return rules;
}

// Erases the calls that were deleted while the active of a late copy waited for their engine, and that a later merge
// has restored from that engine.
void erase_deleted_calls(std::span<const TableCopy> copies, ReplicatedTable& state) {
  absl::flat_hash_set<Revision> wait_revisions;
  for (const TableCopy& copy : copies) {
    const proto::MergeState& merge = copy.roster.merge();
    if (std::ranges::none_of(copy.roster.engines(), &proto::EngineRecord::is_unmerged) ||
        !wait_revisions.insert(merge.wait_revision()).second) {
      continue;
    }
    const auto was_deleted = [&](const rules::Rule* rule) {
      // A later call can have the same identifier.
      return rule->creation_time < GroupTime(merge.wait_start_time_us()) + copy.time_offset &&
             has_marker(state, MarkerType::deleted_during_wait,
                        compute_wait_key(merge, rules::compute_tombstone_key(rule->get_id())));
    };
    for (const rules::Rule* rule : select_rules(state.get_table(), was_deleted)) state.erase_rule(*rule);
  }
}

// Returns the calls that the last merge restored from a stale copy, that no SBC has confirmed, and that `copies` show
// to have ended although they have no tombstone for them any more.
std::vector<const rules::Rule*> list_refuted_calls(std::span<const TableCopy> copies, const ReplicatedTable& state) {
  const rules::RuleTable& table = state.get_table();
  const absl::flat_hash_set<CallKey> reported_calls = list_reported_calls(copies);
  std::vector<Revision> revisions;
  // Of the engines that have had every call that a merge found for them only in relays' tables.
  std::vector<std::uint64_t> incarnations;
  for (const rules::Engine& engine : table.get_engines()) {
    const auto copy = std::ranges::find(copies, engine.record.incarnation(), &TableCopy::engine_incarnation);
    revisions.push_back(copy != copies.end() ? copy->revision : engine.record.vacated_revision());
    if (engine.record.restored_revision() != 0 && engine.record.restored_revision() <= revisions.back()) {
      incarnations.push_back(engine.record.incarnation());
    }
  }
  return select_rules(table, [&](const rules::Rule* rule) {
    const std::uint64_t key = compute_stale_key(table, rule->get_key());
    const auto is_original_engine = [&](std::uint64_t incarnation) {
      return has_marker(state, MarkerType::unreported_call, key ^ incarnation);
    };
    if (!std::ranges::all_of(rule->legs, &rules::Leg::is_unconfirmed) || reported_calls.contains(rule->get_key())) {
      return false;
    }
    return (rule->pin.is_set() && rule->get_revision() <= revisions[to_underlying(rule->pin.engine)]) ||
           (std::ranges::any_of(incarnations, is_original_engine) &&
            !has_marker(state, MarkerType::reported_call, key));
  });
}

}  // namespace

void merge_copies(std::span<TableCopy> copies, const Config& config, Epoch epoch, GroupClock clock, TimePoint now,
                  ReplicatedTable& state, absl::FunctionRef<void()> finish_step) {
  const TableCopy& newest = find_newest_copy(copies);
  const std::vector<const proto::EngineRecord*> missing_engines = list_missing_engines(copies);
  const GroupTime clock_offset = compute_clock_offset(copies, clock, now);
  state.rewrite_table([&] {
    const rules::RuleTable& table = state.get_table();
    state.advance_time(clock.to_group_time(now) + clock_offset);
    for (TableCopy& copy : copies) copy.convert_clock(newest.roster.merge(), state.get_time(), now);
    state.advance_revision(std::max(newest.revision + 1, rules::get_first_revision(epoch)));
    const Revision merge_revision = table.get_revision();
    state.execute_command([&](proto::Command& command) {
      proto::MergeState& previous_merge = *command.mutable_set_merge_state() = newest.roster.merge();
      if (std::ranges::none_of(newest.roster.engines(), &proto::EngineRecord::is_unmerged)) {
        previous_merge.set_wait_revision(merge_revision);
        previous_merge.set_wait_start_time_us(state.get_time().count());
      }
    });
    start_confirmation(copies, state);
    proto::MergeState merge = describe_merge(copies, config, merge_revision, state);
    merge.set_clock_offset_us(clock_offset.count());
    withdraw_changed_rules(copies, missing_engines.empty(), state, finish_step);
    for (const proto::EngineRecord& entry : newest.roster.engines()) {
      proto::EngineRecord record = entry;
      record.set_is_unmerged(std::ranges::count(missing_engines, &entry) > 0);
      if (!record.is_unmerged()) record.clear_restored_revision();
      record.set_vacated_revision(find_vacated_revision(copies, record.incarnation()));
      state.put_engine(record);
    }

    if (missing_engines.empty()) discard_relay_tombstones(copies, state);
    const MergeCoverage coverage = merge.may_lack_changes() ? MergeCoverage::partial : MergeCoverage::all_changes;
    merge_calls(copies, missing_engines.empty() ? MergeCoverage::all_engines : coverage, state, finish_step);
    mark_outdated_rules(copies, config, state, finish_step);

    for (const rules::Engine& engine : table.get_engines()) {
      if (!engine.is_present()) continue;
      const auto copy = std::ranges::find(copies, engine.record.incarnation(), &TableCopy::engine_incarnation);
      proto::EngineRecord record = engine.record;
      record.set_quota(copy != copies.end() ? std::min(copy->pages.front().quota(), record.capacity())
                                            : engine.calls.load);
      state.put_engine(record);
    }
    const bool knows_all_slots = missing_engines.empty() && (newest.revision != 0 || epoch == Epoch{1});
    restore_free_slots(copies, config, knows_all_slots, state);
    // They are now the next to be allocated, so they would be the worst choice for a further merge.
    merge.clear_spare_released_slots();
    merge.clear_first_spare_unused_slot();
    state.execute_command([&](proto::Command& command) { *command.mutable_set_merge_state() = merge; });
  });
}

std::size_t merge_late_copies(std::span<TableCopy> copies, GroupClock clock, TimePoint now, ReplicatedTable& state,
                              absl::FunctionRef<void()> append_entry) {
  const rules::RuleTable& table = state.get_table();
  const auto finish_entry = [&] {
    state.execute_command([](proto::Command& command) { command.set_rebuild_free_slots(true); });
    append_entry();
  };
  const GroupTime time = clock.to_group_time(now) + GroupTime(table.get_merge_state().clock_offset_us());
  for (TableCopy& copy : copies) copy.convert_clock(table.get_merge_state(), time, now);
  update_baseline(copies, state);
  merge_late_rosters(copies, state);
  const bool lacks_engine = std::ranges::any_of(table.get_engines(), [&](const rules::Engine& engine) {
    return engine.record.is_unmerged() &&
           std::ranges::count(copies, engine.record.incarnation(), &TableCopy::engine_incarnation) == 0;
  });
  const MergeCoverage coverage =
      lacks_engine && table.get_merge_state().may_lack_changes() ? MergeCoverage::partial : MergeCoverage::all_changes;
  const std::size_t call_count = merge_calls(copies, coverage, state, [&] {
    if (state.get_entry_size() >= kMaxEntrySize) finish_entry();
  });
  erase_deleted_calls(copies, state);
  // Otherwise a call may have moved to the engine that is still missing.
  if (!lacks_engine) {
    for (const rules::Rule* rule : list_refuted_calls(copies, state)) state.erase_rule(*rule);
  }
  record_late_copies(copies, state);
  finish_entry();
  return call_count;
}

}  // namespace pomona::control
