// What an engine or a relay contributes to a merge.
#pragma once

#include <optional>
#include <vector>

#include "common/virtual_endpoint_space.hpp"
#include "proto/recovery.pb.h"
#include "rules/rule_table.hpp"

namespace pomona::control {

// Two spaces with the same result map each slot that both have to the same endpoint.
std::uint64_t compute_mapping_id(const VirtualEndpointSpace& space);

struct TableCopy {
  // Takes the pages in order. Fails if the first has a malformed roster.
  Result<> add_page(proto::Report page, TimePoint now);
  bool is_complete() const { return !pages.empty() && pages.back().is_last_page(); }
  // Returns whether `table` has each record that the copy omits, or a later state of that call.
  bool is_completed_by(const rules::RuleTable& table) const;

  // If the copy's group clock is not the one that `merge` names, sets time_offset and converts the tombstones'
  // deadlines. `time` is the table's time at `now`.
  void convert_clock(const proto::MergeState& merge, GroupTime time, TimePoint now);
  bool has_other_clock(const proto::MergeState& merge) const {
    return clock && roster.merge().clock_revision() != merge.clock_revision();
  }

  // 0 for a relay.
  std::uint64_t engine_incarnation = 0;
  rules::Revision revision = 0;
  proto::Roster roster;
  std::optional<GroupClock> clock;
  // What the merge adds to the times in the records.
  GroupTime time_offset{};
  std::vector<proto::Report> pages;
};

// `copies` is not empty.
const TableCopy& find_newest_copy(std::span<const TableCopy> copies);
// Adds to the newest copy's roster, as down, the engines that are known only to copies which its last merge missed.
void complete_newest_roster(std::span<TableCopy> copies, TimePoint now);
// Returns them by deadline.
std::vector<const proto::Tombstones*> list_tombstones(std::span<const TableCopy> copies);
// Returns the highest in any roster. The newest roster can descend from a merge that missed it.
rules::Revision find_vacated_revision(std::span<const TableCopy> copies, std::uint64_t incarnation);
// Returns the engines that may have calls by the newest roster, and whose own copy is not among `copies`.
std::vector<const proto::EngineRecord*> list_missing_engines(std::span<const TableCopy> copies);

// Fills `page` with rules from `first_slot` on, and returns the first slot of the next page.
std::uint32_t read_copy_page(const rules::RuleTable& table, const proto::CopyRequest& request, std::uint32_t first_slot,
                             proto::Report& page);

}  // namespace pomona::control
