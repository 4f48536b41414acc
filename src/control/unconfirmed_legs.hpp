#pragma once

#include <absl/container/flat_hash_set.h>

#include "control/replicated_table.hpp"
#include "control/table_copy.hpp"

namespace pomona::control {

// After an outage of this length, a client may have stopped repeating a teardown.
inline constexpr std::chrono::milliseconds kMaxRecordAge = 2s;

// Returns whether `leg` must wait for its source although the merge is complete. `is_outdated` says that the outage
// has lasted kMaxRecordAge.
bool needs_source_packet(const rules::Leg& leg, const Config& config, bool is_outdated);

// The legs that wait for their sources only because a merge lacked engines. Once those have reported, it confirms the
// legs that a complete merge would have resumed. It is not replicated, so after a takeover the legs keep waiting.
class UnconfirmedLegs {
 public:
  // Called before a merge of `copies`.
  void start_merge(std::span<const TableCopy> copies, TimePoint now);
  // Called before a merge of late `copies`.
  void record_late_copies(std::span<const TableCopy> copies, TimePoint now);
  // For a confirmed leg in the record of an engine that was up. `engine_incarnation` is 0 if its call is unpinned.
  void add_leg(rules::CallKey key, std::uint32_t call_version, LegSlot slot, std::uint64_t engine_incarnation);
  // A call that took one of `endpoints` and ended could not detach a missing engine's leg, so no leg with one of them
  // is confirmed.
  void record_released_endpoints(std::span<const Endpoint> endpoints) {
    if (is_active_) released_endpoints_.insert(endpoints.begin(), endpoints.end());
  }
  // No leg of this merge will be confirmed.
  void cancel_confirmation() { *this = {}; }
  // Called once per round while no late copy waits for its merge.
  void confirm_due_legs(const Config& config, ReplicatedTable& state);

 private:
  struct Entry {
    rules::CallKey key{};
    std::uint32_t call_version = 0;
    LegSlot slot{};
  };

  // Of the merge's newest copy.
  proto::Roster roster_;
  std::set<std::uint64_t> missing_incarnations_;
  bool is_active_ = false;
  TimePoint merge_time_;
  bool is_outdated_ = false;
  std::vector<Entry> entries_;
  absl::flat_hash_set<Endpoint> released_endpoints_;
};

}  // namespace pomona::control
