// Resumes the legs that wait for their sources only because a merge lacked engines (docs/recovery.md). Each such leg
// has the token of the table's PendingConfirmation, so the wait survives a takeover and a further merge.
#pragma once

#include "control/replicated_table.hpp"
#include "control/table_copy.hpp"

namespace pomona::control {

// After an outage of this length, a client may have stopped repeating a teardown.
inline constexpr std::chrono::milliseconds kMaxRecordAge = 2s;

// Returns whether an active has kept the records of an engine among `copies` current within kMaxRecordAge.
bool has_recent_copy(std::span<const TableCopy> copies);
// Returns whether `leg` must wait for its source although the merge is complete. `is_outdated` says that the outage
// has lasted kMaxRecordAge.
bool needs_source_packet(const rules::Leg& leg, const Config& config, bool is_outdated);

// Called before a merge of `copies`, while the table has the MergeState of the newest one.
void start_confirmation(std::span<const TableCopy> copies, ReplicatedTable& state);
// Called before a merge of late `copies`. If one has a later roster than the merge had, the records that were taken for
// current may be obsolete, so it invalidates their legs' token.
void update_baseline(std::span<const TableCopy> copies, ReplicatedTable& state);
// Called after a merge of late `copies`.
void record_late_copies(std::span<const TableCopy> copies, ReplicatedTable& state);
// For an engine at `revision` that gives no late copy.
void record_engine_revision(std::uint64_t incarnation, rules::Revision revision, ReplicatedTable& state);
// Returns whether the engine is silent, and was up by the roster of its baseline.
bool was_up_at_baseline(const rules::RuleTable& table, std::uint64_t incarnation);

// Returns whether a leg in this state is confirmed, or will be by the pending confirmation.
bool is_confirmable(const rules::RuleTable& table, bool is_unconfirmed, std::uint32_t confirmation_token);
// Includes the unconfirmed leg in `slot` in the pending confirmation, if there is one.
void schedule_confirmation(LegSlot slot, ReplicatedTable& state);

// Called before a request puts `call` with `put_command`. A call that takes an endpoint cannot detach the leg of a
// missing engine's call, and may have ended when that engine reports.
void record_claimed_endpoints(const rules::CallDescription& call, const proto::PutRule& put_command,
                              ReplicatedTable& state);
// Returns whether another call has taken an endpoint of `leg` since the pending confirmation began. `creation_time` is
// that of the leg's call.
bool was_endpoint_claimed(const ReplicatedTable& state, const rules::LegDescription& leg, GroupTime creation_time);

// On the active: executes the pending confirmation once the silent engines have reported.
class UnconfirmedLegs {
 public:
  // Called once per round while no late copy waits for its merge.
  void confirm_due_legs(const Config& config, ReplicatedTable& state);

 private:
  // The slots below next_slot_ have been checked for token_.
  std::uint32_t token_ = 0;
  std::uint32_t next_slot_ = 0;
};

}  // namespace pomona::control
