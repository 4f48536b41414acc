// The changes of a group's record. Each plan_ function returns the record to write, or nothing if no change is due.
#pragma once

#include "failover/quorum.hpp"

namespace pomona::failover {

// Returns a member of a stored version 1 view that may still run the release without voters.
std::optional<Member> find_version_1_member(const GroupState& state);

// Returns whether neither the known record nor the latest view lists this relay.
bool is_removed_from_group(const GroupState& state);
// Returns whether the stored value cannot be decoded, or is a foreign record.
bool is_stored_value_unusable(const GroupState& state);
// Returns the reason for that, or an empty string.
std::string describe_unusable_value(const GroupState& state);
// Returns whether all relays agree on a configuration for which the stored value, or a witness's record, is unusable.
bool needs_record_replacement(const GroupState& state);

// For the active: follows the voters that answer, clears a challenge, drops earlier sets and reserves epochs.
std::optional<Record> plan_maintenance(const GroupState& state);
// Lets the views of the current set reach `epoch`.
std::optional<Record> plan_epoch_reservation(const GroupState& state, Epoch epoch);
// For a relay that reaches no majority, or knows no record: the next step toward a set of the voters that it reaches.
// `would_promise` tells which voters are bound by no grant to another relay.
std::optional<Record> plan_new_quorum(GroupState& state, const LinkPredicate& would_promise);
// Replaces all sets with the voters that answer, without proof that the others have ended.
Record make_replacement_record(const GroupState& state);

// Adopts the store's record, unless it may be the backup of an earlier installation.
void adopt_stored_record(GroupState& state);
// Updates GroupState::is_store_mismatched.
void compare_stores(GroupState& state);
// Writes the known record back if the store has lost it. A relay with a lease goes first, since it knows the newest.
void repair_store(GroupState& state, bool has_lease);
// A challenger that cannot reach the store gives up its right, so that the others need no store after its failure.
void update_waiver(GroupState& state);

}  // namespace pomona::failover
