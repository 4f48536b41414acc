// The rules by which copies of the table become one (docs/recovery.md).
#pragma once

#include "control/missing_copies.hpp"
#include "control/table_copy.hpp"

namespace pomona::control {

// Turns the table into the merge of `copies`, of which the first is its own. `clock` is the coordinator's. It calls
// `finish_step` after every few calls.
void merge_copies(std::span<TableCopy> copies, const Config& config, Epoch epoch, GroupClock clock, TimePoint now,
                  ReplicatedTable& state, absl::FunctionRef<void()> finish_step);

// Merges copies that came too late for merge_copies, by logged commands. It calls `append_entry` after each log entry's
// worth of them. Returns the number of calls that it added or changed.
std::size_t merge_late_copies(std::span<TableCopy> copies, GroupClock clock, TimePoint now, ReplicatedTable& state,
                              absl::FunctionRef<void()> append_entry);

}  // namespace pomona::control
