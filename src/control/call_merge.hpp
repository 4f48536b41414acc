#pragma once

#include "control/replicated_table.hpp"
#include "control/table_copy.hpp"

namespace pomona::control {

enum class MergeCoverage : std::uint8_t {
  // Every engine that may have calls is among the copies.
  all_engines,
  // Otherwise, the copies and the table have every acknowledged change.
  all_changes,
  partial,
};

// Merges the records and tombstones of `copies` into a table that has the roster already, and returns the number of
// calls that it added or changed. It calls `finish_step` after every few commands.
std::size_t merge_calls(std::span<const TableCopy> copies, MergeCoverage coverage, ReplicatedTable& state,
                        absl::FunctionRef<void()> finish_step);

}  // namespace pomona::control
