#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/prefetch.hpp"
#include "rules/claim_table.hpp"
#include "rules/endpoint_index.hpp"
#include "rules/id_index.hpp"
#include "rules/rule.hpp"
#include "rules/slot_allocator.hpp"
#include "rules/tombstone_set.hpp"

namespace pomona::rules {

class Snapshot;

struct TableConfig {
  std::uint32_t slot_count = 0;
  std::chrono::seconds port_quarantine{};
  std::chrono::seconds tombstone_lifetime{};
};

// Returns the key of the tombstone that the deletion of call `id` leaves.
std::uint64_t compute_tombstone_key(std::string_view id);

// Learns what a command changed. By default it ignores that.
class TableObserver {
 public:
  virtual ~TableObserver() = default;

  // `previous_pin` is unset for a new rule.
  virtual void handle_rule_change(const Rule& /*rule*/, Pin /*previous_pin*/) {}
  // Only the pin has changed.
  virtual void handle_pin_change(const Rule& rule, Pin previous_pin) { handle_rule_change(rule, previous_pin); }
  // The last change of `rule` has become tentative, or has been decided.
  virtual void handle_tentative_change(const Rule& /*rule*/, const proto::UndoRecord& /*undo*/) {}
  virtual void handle_finalization(const Rule& /*rule*/) {}
  virtual void handle_rule_erasure(const Rule& /*rule*/) {}
  // The rule keeps its other legs, and handle_rule_change follows.
  virtual void handle_leg_erasure(const Leg& /*leg*/) {}
  virtual void handle_mapping_change(const Leg& /*leg*/) {}
  // Precedes handle_rule_erasure, unless the setup was refused.
  virtual void handle_call_end(const Rule& /*rule*/, proto::EndCause /*cause*/, GroupTime /*time*/) {}
  // A leg no longer sends to `remote`.
  virtual void handle_endpoint_release(Endpoint /*remote*/) {}
  // The record of a free index has no other field.
  virtual void handle_engine_change(const proto::EngineRecord& /*record*/, const proto::EngineRecord& /*previous*/) {}
};

// The group's replicated state. It changes only by commands, which the active has checked against the same state, so
// every replica that applies the same commands holds the same table.
class RuleTable {
 public:
  explicit RuleTable(const TableConfig& config);
  RuleTable(const RuleTable&) = delete;
  RuleTable& operator=(const RuleTable&) = delete;
  ~RuleTable();

  void apply_command(const proto::Command& command, GroupTime now, TableObserver& observer);
  // Like apply_command for each command, but their cache misses overlap.
  // `parsed_calls` is empty, or starts with the calls of the batch's PutRule commands. So does `decoded_rules`, with
  // the `decoded_rule` of each.
  void apply_batch(const proto::CommandBatch& batch, TableObserver& observer,
                   std::span<const CallDescription> parsed_calls = {}, std::span<Rule> decoded_rules = {});
  // Applies `command` without parsing its call, which `call` describes. If `decoded_rule` has legs, it is the result
  // of decode_rule, and a new rule takes over its memory.
  void put_rule(const proto::PutRule& command, const CallDescription& call, GroupTime now, TableObserver& observer,
                Rule* decoded_rule = nullptr);

  // Returns the rule that has a leg in `slot`.
  const Rule* find_rule(LegSlot slot) const { return rules_by_slot_[to_underlying(slot)].get(); }
  const Rule* find_rule(std::string_view id) const { return rules_by_id_.find_rule(id); }
  // `key` may have any value.
  const Rule* find_rule(CallKey key) const;
  // Returns the legs that send RTP or RTCP to `remote`, in the order of their last PutRule: more than one only if all
  // of them share it.
  std::span<const LegSlot> find_endpoint_holders(Endpoint remote) const {
    return endpoint_holders_.find_holders(remote);
  }
  // Returns what reverts the last change of the rule with `first_slot`, if that change is tentative.
  const proto::UndoRecord* find_undo_record(LegSlot first_slot) const;
  // Returns the first slots of the rules that have an undo record, in ascending order.
  std::vector<LegSlot> list_tentative_rules() const;
  bool has_tombstone(std::uint64_t key, GroupTime now) const {
    return tombstones_.contains(key, std::min(now, tombstone_expiry_limit_));
  }
  // Tombstones with a later deadline than `limit` do not expire. This is not replicated.
  void set_tombstone_expiry_limit(GroupTime limit) { tombstone_expiry_limit_ = limit; }

  // Each starts to load what the corresponding lookup reads.
  void prefetch_id(std::string_view id) const { rules_by_id_.prefetch_entry(id); }
  void prefetch_tombstone(std::uint64_t key) const { tombstones_.prefetch_key(key); }
  void prefetch_rule(std::string_view id) const { rules_by_id_.prefetch_rule(id); }
  void prefetch_slot(LegSlot slot) const { prefetch_line(&rules_by_slot_.at(to_underlying(slot))); }
  void prefetch_rule(LegSlot slot) const {
    if (const auto& rule = rules_by_slot_.at(to_underlying(slot))) prefetch_bytes(rule.get(), sizeof(Rule));
  }
  // These start to load the index entries that inserting or erasing a rule changes.
  void prefetch_insertion(const CallDescription& call) const;
  void prefetch_erasure(const Rule& rule) const;

  std::size_t get_call_count() const { return call_count_; }
  // Returns about how many bytes the calls take in a snapshot.
  std::uint64_t get_stored_size() const { return stored_size_; }
  // Returns the sum of compute_packet_rate for all calls.
  std::uint64_t get_packet_rate() const { return packet_rate_; }
  // Returns the revision of the last command.
  Revision get_revision() const { return revision_; }
  // Returns how many epochs after `first_epoch` are known to have had no active.
  std::uint32_t count_skipped_epochs(Epoch first_epoch) const;
  // Returns the group time minus the coordinator's clock.
  GroupTime get_clock_offset() const { return clock_offset_; }
  // Returns the group time of the last log entry, or 0 if it is unknown. apply_batch sets it too.
  GroupTime get_entry_time() const { return entry_time_; }
  void set_entry_time(GroupTime time) { entry_time_ = time; }
  const TimedQueue<std::uint64_t>& get_tombstones() const { return tombstones_.get_queue(); }
  // Changes whenever an engine's record changes or calls are re-pinned. It is local to this replica.
  std::uint64_t get_placement_version() const { return placement_version_; }
  const ClaimTable& get_claims() const { return claims_; }
  // Returns the legs with is_claim_pending.
  const absl::btree_set<LegSlot>& get_pending_legs() const { return pending_legs_; }
  const SlotAllocator& get_slots() const { return slots_; }
  const CallSet& get_unpinned_calls() const { return unpinned_calls_; }
  // Omits those that have a pin for a tentative move.
  std::size_t get_direct_call_count() const { return direct_calls_.rules.size(); }
  // Indexed by EngineIndex. Includes entries that are not present.
  std::span<const Engine> get_engines() const { return engines_; }
  const Engine& get_engine(EngineIndex index) const { return engines_[to_underlying(index)]; }
  // It may be kMaxEngineCount, which no engine can have.
  std::uint32_t find_free_engine_index() const;
  bool has_live_engine() const;
  // With `incarnation` 0, returns an entry that is not present.
  const Engine* find_engine(std::uint64_t incarnation) const;

 private:
  friend class Snapshot;

  // Each `depth`, from 0 to 2, reads what the previous one has loaded.
  void prefetch_command(const proto::Command& command, int depth) const;
  // Gives `rule` the slots of the legs that `command` adds to it.
  void claim_slots(const std::shared_ptr<Rule>& rule, const proto::PutRule& command, GroupTime now);
  void erase_rule(LegSlot first_slot, GroupTime now, TableObserver& observer);
  void set_pins(const proto::SetPins& command, GroupTime now, TableObserver& observer);
  void record_pin_change(Rule& rule, Pin previous_pin, GroupTime now);
  void set_mapping(const proto::SetMapping& command, TableObserver& observer);
  // Sets `flag`, which is is_detached or is_rtcp_detached.
  void detach_leg(LegSlot slot, bool Leg::*flag, TableObserver& observer);
  void release_leg(const Leg& leg, GroupTime now, TableObserver& observer);
  void set_unconfirmed(LegSlot slot, bool is_unconfirmed, TableObserver& observer, bool awaits_groups = false);
  void challenge_leg(LegSlot slot, TableObserver& observer);
  void set_claim_pending(LegSlot slot, bool is_pending, TableObserver& observer);
  void void_claims(TableObserver& observer);
  void mark_tentative(const proto::UndoRecord& undo, TableObserver& observer);
  void finalize_rules(const proto::SlotList& first_slots, TableObserver& observer);
  void restore_free_slots(const proto::TimedValues& slots);
  void add_tombstone(std::uint64_t key, GroupTime now);
  void put_engine(const proto::EngineRecord& record, TableObserver& observer);

  // Lets running snapshots save the rule in `slot`, and returns it for modification.
  Rule& modify_rule(LegSlot slot);
  void set_revision(Revision revision);
  void add_to_indexes(Rule& rule);
  void remove_from_indexes(const Rule& rule);
  CallSet& get_call_set(const Rule& rule);

  TableConfig config_;
  Revision revision_ = 0;
  // The latest epochs that had an active, in ascending order.
  std::vector<Epoch> served_epochs_;
  GroupTime clock_offset_{};
  GroupTime entry_time_{};
  // All legs of a call point to the same rule.
  std::vector<std::shared_ptr<Rule>> rules_by_slot_;
  // By first slot. They are few, so they are kept outside Rule, whose size is limited.
  absl::flat_hash_map<LegSlot, proto::UndoRecord> undo_records_;
  IdIndex rules_by_id_;
  EndpointIndex endpoint_holders_;
  ClaimTable claims_;
  absl::btree_set<LegSlot> pending_legs_;
  std::size_t call_count_ = 0;
  std::uint64_t packet_rate_ = 0;
  std::uint64_t stored_size_ = 0;
  SlotAllocator slots_;
  TombstoneSet tombstones_;
  GroupTime tombstone_expiry_limit_ = GroupTime::max();
  std::vector<Engine> engines_;
  CallSet unpinned_calls_;
  CallSet direct_calls_;
  std::uint64_t placement_version_ = 0;
  std::vector<Snapshot*> snapshots_;
};

}  // namespace pomona::rules
