#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replication/state_machine.hpp"
#include "rules/rule_table.hpp"

namespace pomona::rules {

// The state of a table at one instant, read in chunks while the table keeps changing. Starting one copies no rule:
// the table calls save_slot before it changes a rule, and the snapshot encodes the old state then.
class Snapshot final : public replication::SnapshotSource {
 public:
  explicit Snapshot(RuleTable& table);
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot() override;

  // Returns a serialized proto::CommandBatch, or nothing at the end. Applied in order to an empty table, the chunks
  // rebuild the state.
  std::optional<std::string> read_chunk() override;

  // Encodes the rule whose first slot is `slot`, if there is one and the slot has not been saved yet.
  void save_slot(LegSlot slot);
  // Replaces save_slot before a change of only the pin of `rule`. It encodes nothing, because audio waits for a re-pin.
  void save_pin(const Rule& rule);

 private:
  struct SavedPin {
    Pin pin;
    Revision revision = 0;
    std::uint32_t engine_change_count = 0;
  };

  bool needs_slot(LegSlot slot) const;

  RuleTable& table_;
  // Engines and the allocator's position, which precede everything else.
  std::optional<std::string> header_chunk_;
  // The revision, which the commands of the other chunks would change, and the time of the last entry.
  std::optional<std::string> trailer_chunk_;
  TimedQueue<LegSlot> released_slots_;
  TimedQueue<std::uint64_t> tombstones_;
  std::vector<std::shared_ptr<const ClaimTable::Shard>> claim_shards_;
  std::vector<bool> is_slot_saved_;
  // By the first slot of a rule that has not been saved yet.
  absl::flat_hash_map<LegSlot, SavedPin> saved_pins_;
  std::uint32_t next_slot_ = 0;
  std::deque<std::string> rule_chunks_;
};

// Parses a log entry, or a chunk of a snapshot, which may be compressed. The result belongs to `arena`.
Result<const proto::CommandBatch*> parse_batch(std::string_view payload, google::protobuf::Arena& arena);

// Applies a serialized proto::CommandBatch: a chunk of a snapshot, or a log entry.
Result<> apply_chunk(std::string_view chunk, RuleTable& table, TableObserver& observer);

}  // namespace pomona::rules
