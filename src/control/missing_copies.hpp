// What the active may answer, and has to remember, while the last merge lacks a copy (docs/recovery.md).
#pragma once

#include "control/replicated_table.hpp"

namespace pomona::control {

// The longest time for which a merge waits for a late copy. It bounds the memory of the markers.
inline constexpr std::chrono::seconds kMaxAdoptionTime = 5min;

// A fact about a call, which is replicated and stored as a tombstone.
enum class MarkerType : std::uint8_t {
  // By CallKey: no late copy may restore the call.
  ended_call = 1,
  // The same by the identifier's tombstone key.
  deleted_id,
  // By compute_stale_key(): a missing engine may have a later description.
  stale_call,
  // By fingerprint, or else by the identifier's tombstone key: the setup has been answered.
  emergency_setup,
  // By the identifier's tombstone key: a teardown found no call, so the setup may still be on its way.
  overtaken_setup,
  // By endpoint: a request gave it to a leg while a confirmation was pending.
  claimed_endpoint,
  // By compute_wait_key() of the identifier's tombstone key: a teardown has ended any call from before that wait.
  deleted_during_wait,
  // By compute_stale_key() xor the incarnation of its engine, which was missing: only relays' tables had the call.
  unreported_call,
  // By compute_stale_key(): an engine had a stale call before the wait.
  reported_call,
};

// Differs between two waits for missing engines, so that a marker ends with its wait.
std::uint64_t compute_wait_key(const proto::MergeState& merge, std::uint64_t value);
std::uint64_t compute_stale_key(const rules::RuleTable& table, rules::CallKey key);
bool has_marker(const ReplicatedTable& state, MarkerType type, std::uint64_t value);
void add_markers(ReplicatedTable& state, MarkerType type, std::span<const std::uint64_t> values,
                 std::chrono::seconds lifetime = kMaxAdoptionTime);
// Adds tombstones with their own deadline to the table and to an engine.
void store_tombstones(ReplicatedTable& state, std::span<const std::uint64_t> keys, std::uint32_t deadline_s);

// Returns whether a merge had no copy, so that any engine's late copy is adopted.
bool adopts_unknown_engines(const ReplicatedTable& state);
// Returns whether a late copy may still add calls: the last merge missed an engine, or had no copy that names any.
bool may_lack_calls(const ReplicatedTable& state);
// Returns whether an engine of the roster is missing, and may have the only copy of acknowledged changes.
bool may_lack_changes(const rules::RuleTable& table);
// Returns whether no engine is up, while a merge could still take calls from one. It would then miss any change.
bool has_only_silent_engines(const ReplicatedTable& state);
// Returns whether a missing engine may have an acknowledged update that `rule` lacks.
bool may_be_stale(const ReplicatedTable& state, const rules::Rule& rule);
// Returns whether every setup with `is_emergency` must wait for a missing engine.
bool blocks_setups(const ReplicatedTable& state, bool is_emergency);
// Returns whether `setup` may repeat a request of which only a missing engine knows.
bool may_be_duplicate(const ReplicatedTable& state, const CreateCall& setup);

// Stores on every engine that `setup` has been answered, so that other emergency calls need not wait for a missing one.
void record_emergency_setup(ReplicatedTable& state, const CreateCall& setup);
// Keeps late copies from restoring call `id`, which is being deleted. `rule` is null if the table lacks it.
void block_adoption(ReplicatedTable& state, std::string_view id, const rules::Rule* rule);

}  // namespace pomona::control
