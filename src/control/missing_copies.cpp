#include "control/missing_copies.hpp"

#include <algorithm>
#include <bit>

namespace pomona::control {
namespace {

// The tombstone set uses its keys as hashes.
std::uint64_t compute_marker_key(MarkerType type, std::uint64_t value) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return std::rotl((std::rotl(value * kMultiplier, 32) + to_underlying(type)) * kMultiplier, 32);
}

std::uint64_t compute_setup_key(const CreateCall& setup) {
  return setup.fingerprint != Fingerprint::none ? to_underlying(setup.fingerprint)
                                                : rules::compute_tombstone_key(setup.call.get_id());
}

bool lacks_roster(const ReplicatedTable& state) {
  return state.get_time() < GroupTime(state.get_table().get_merge_state().roster_deadline_us());
}

bool may_lack_tombstones(const ReplicatedTable& state) {
  const rules::RuleTable& table = state.get_table();
  return state.get_time() < GroupTime(table.get_merge_state().duplicate_deadline_us()) && may_lack_changes(table);
}

}  // namespace

std::uint64_t compute_wait_key(const proto::MergeState& merge, std::uint64_t value) {
  return value ^ compute_marker_key(MarkerType::stale_call, merge.wait_revision());
}

std::uint64_t compute_stale_key(const rules::RuleTable& table, rules::CallKey key) {
  return compute_wait_key(table.get_merge_state(), to_underlying(key));
}

bool has_marker(const ReplicatedTable& state, MarkerType type, std::uint64_t value) {
  return state.get_table().has_tombstone(compute_marker_key(type, value), state.get_time());
}

void add_markers(ReplicatedTable& state, MarkerType type, std::span<const std::uint64_t> values,
                 std::chrono::seconds lifetime) {
  std::vector<std::uint64_t> keys;
  for (const std::uint64_t value : values) {
    if (!has_marker(state, type, value)) keys.push_back(compute_marker_key(type, value));
  }
  store_tombstones(state, keys, std::chrono::ceil<rules::QueueDeadline>(state.get_time() + lifetime).count());
}

void store_tombstones(ReplicatedTable& state, std::span<const std::uint64_t> keys, std::uint32_t deadline_s) {
  if (keys.empty()) return;
  state.execute_command([&](proto::Command& command) {
    proto::TimedValues& tombstones = *command.mutable_restore_tombstones();
    tombstones.mutable_values()->Add(keys.begin(), keys.end());
    tombstones.mutable_deadlines_s()->Resize(tombstones.values_size(), deadline_s);
  });
  for (const std::uint64_t key : keys) {
    state.get_transaction().record_changes.push_back(
        {.type = RecordChange::Type::request_tombstone, .key = key, .deadline_s = deadline_s});
  }
}

// The first start of a group, in epoch 1, has nothing to find.
bool adopts_unknown_engines(const ReplicatedTable& state) {
  const proto::MergeState& merge = state.get_table().get_merge_state();
  return state.get_table().is_adopting(state.get_time()) && merge.source_revision() == 0 &&
         rules::get_epoch(merge.revision()) > Epoch{1};
}

bool may_lack_calls(const ReplicatedTable& state) {
  return state.get_table().has_unmerged_engine() || lacks_roster(state);
}

bool may_lack_changes(const rules::RuleTable& table) {
  return table.get_merge_state().may_lack_changes() && table.has_unmerged_engine();
}

bool has_only_silent_engines(const ReplicatedTable& state) {
  const rules::RuleTable& table = state.get_table();
  const auto has_records = [](const rules::Engine& engine) {
    return engine.is_present() && !engine.record.is_vacated();
  };
  return !table.has_live_engine() && (may_lack_calls(state) || std::ranges::any_of(table.get_engines(), has_records));
}

bool may_be_stale(const ReplicatedTable& state, const rules::Rule& rule) {
  return may_lack_changes(state.get_table()) &&
         has_marker(state, MarkerType::stale_call, compute_stale_key(state.get_table(), rule.get_key()));
}

bool blocks_setups(const ReplicatedTable& state, bool is_emergency) {
  // The first copy is on its way. Without it, no tombstone and no virtual port in use is known.
  if (lacks_roster(state) && state.get_table().has_unmerged_engine()) return true;
  return !is_emergency && may_lack_tombstones(state);
}

bool may_be_duplicate(const ReplicatedTable& state, const CreateCall& setup) {
  if (blocks_setups(state, setup.call.is_emergency)) return true;
  if (!may_lack_tombstones(state)) return false;
  // An offer within a dialog was first executed as an update, which leaves no emergency_setup marker.
  return has_marker(state, MarkerType::emergency_setup, compute_setup_key(setup)) ||
         (setup.dialog_key != 0 &&
          has_marker(state, MarkerType::deleted_id, rules::compute_tombstone_key(setup.call.get_id())));
}

void record_emergency_setup(ReplicatedTable& state, const CreateCall& setup) {
  const std::uint64_t key = compute_marker_key(MarkerType::emergency_setup, compute_setup_key(setup));
  // A marker for a refusal would now make the client's next attempt look like a duplicate.
  if (may_lack_tombstones(state) && state.get_table().find_rule(setup.call.get_id()) == nullptr) return;
  state.execute_command([&](proto::Command& command) { command.set_add_tombstone(key); });
  state.get_transaction().record_changes.push_back({.type = RecordChange::Type::broadcast_tombstone, .key = key});
}

void block_adoption(ReplicatedTable& state, std::string_view id, const rules::Rule* rule) {
  const rules::RuleTable& table = state.get_table();
  if (!table.is_adopting(state.get_time()) || !(table.has_unmerged_engine() || adopts_unknown_engines(state))) return;
  if (rule != nullptr && rule->creation_time >= GroupTime(table.get_merge_state().duplicate_deadline_us())) return;
  const std::uint64_t key = rules::compute_tombstone_key(id);
  add_markers(state, MarkerType::deleted_id, std::array{key});
  add_markers(state, MarkerType::deleted_during_wait, std::array{compute_wait_key(table.get_merge_state(), key)});
}

}  // namespace pomona::control
