#include "rules/snapshot.hpp"

#include <algorithm>
#include <utility>

#include "replication/chunk_compression.hpp"

namespace pomona::rules {
namespace {

// Each bounds the time that one chunk takes from the control thread to well under a millisecond.
constexpr std::size_t kChunkSize = 64 * 1024;
constexpr std::size_t kValuesPerChunk = 4096;
constexpr std::size_t kClaimsPerChunk = 2048;

}  // namespace

Snapshot::Snapshot(RuleTable& table)
    : table_(table),
      released_slots_(table.slots_.released_slots),
      tombstones_(table.tombstones_.get_queue()),
      claim_shards_(table.claims_.share_shards()),
      is_slot_saved_(table.slots_.first_unused_slot) {
  proto::CommandBatch batch;
  batch.add_commands()->set_restore_first_unused_slot(table.slots_.first_unused_slot);
  proto::TimedValues& bypassed_slots = *batch.add_commands()->mutable_restore_free_slots();
  for (const LegSlot slot : table.slots_.bypassed_slots) {
    bypassed_slots.add_values(to_underlying(slot));
    bypassed_slots.add_deadlines_s(0);
  }
  for (const Engine& engine : table.engines_) *batch.add_commands()->mutable_put_engine() = engine.record;
  batch.add_commands()->mutable_set_clock_state()->set_offset_us(table.clock_offset_.count());
  if (const proto::FleetState& fleet = table.claims_.get_fleet(); !fleet.members().empty()) {
    *batch.add_commands()->mutable_set_fleet_state() = fleet;
  }
  header_chunk_ = batch.SerializeAsString();
  batch.Clear();
  for (const Epoch epoch : table.served_epochs_) batch.add_commands()->set_set_revision(get_first_revision(epoch));
  batch.add_commands()->set_set_revision(table.revision_);
  batch.set_group_time_us(table.entry_time_.count());
  trailer_chunk_ = batch.SerializeAsString();
  table_.snapshots_.push_back(this);
}

Snapshot::~Snapshot() { std::erase(table_.snapshots_, this); }

std::optional<std::string> Snapshot::read_chunk() {
  if (header_chunk_) return std::exchange(header_chunk_, std::nullopt);

  if (released_slots_.get_size() > 0 || tombstones_.get_size() > 0) {
    proto::CommandBatch batch;
    released_slots_.extract_values(kValuesPerChunk, *batch.add_commands()->mutable_restore_free_slots());
    tombstones_.extract_values(kValuesPerChunk, *batch.add_commands()->mutable_restore_tombstones());
    return batch.SerializeAsString();
  }

  if (std::string chunk = extract_claims(claim_shards_, kClaimsPerChunk); !chunk.empty()) return chunk;

  while (rule_chunks_.size() < 2 && next_slot_ < is_slot_saved_.size()) {
    if (const std::uint32_t slot = next_slot_ + kPrefetchDistance; slot < is_slot_saved_.size()) {
      table_.prefetch_rule(LegSlot{slot});
    }
    save_slot(LegSlot{next_slot_++});
  }
  if (rule_chunks_.empty()) return std::exchange(trailer_chunk_, std::nullopt);
  std::string chunk = std::move(rule_chunks_.front());
  rule_chunks_.pop_front();
  return chunk;
}

bool Snapshot::needs_slot(LegSlot slot) const {
  // Slots past the end had never been used when the snapshot started.
  return to_underlying(slot) < is_slot_saved_.size() && !is_slot_saved_[to_underlying(slot)];
}

void Snapshot::save_pin(const Rule& rule) {
  if (!needs_slot(rule.get_first_slot())) return;
  const std::uint32_t change_count = rule.engine_history.empty() ? 0 : rule.engine_history.front().change_count;
  // The change replaces an entry of the history.
  if (change_count >= kMaxEngineChangeCount) return save_slot(rule.get_first_slot());
  saved_pins_.try_emplace(rule.get_first_slot(), SavedPin{rule.pin, rule.revision, change_count});
}

void Snapshot::save_slot(LegSlot slot) {
  if (!needs_slot(slot)) return;
  is_slot_saved_[to_underlying(slot)] = true;
  const Rule* rule = table_.find_rule(slot);
  if (rule == nullptr || rule->get_first_slot() != slot) return;

  proto::CommandBatch batch;
  proto::PutRule& command = *batch.add_commands()->mutable_put_rule();
  encode_rule(*rule, command);
  command.set_revision(rule->revision);
  if (const auto entry = saved_pins_.extract(slot)) {
    const SavedPin& saved = entry.mapped();
    command.set_engine(to_underlying(saved.pin.engine));
    command.set_pin_token(to_underlying(saved.pin.token));
    command.set_revision(saved.revision);
    const auto is_later = [&](const proto::EngineChange& change) {
      return change.change_count() > saved.engine_change_count;
    };
    command.mutable_engine_changes()->DeleteSubrange(
        0, static_cast<int>(std::ranges::count_if(command.engine_changes(), is_later)));
  }
  for (int index = 0; const Leg& leg : rule->legs) {
    command.mutable_legs(index++)->set_mapping(leg.mapping.data(), leg.mapping.size());
  }
  if (const proto::UndoRecord* undo = table_.find_undo_record(slot))
    *batch.add_commands()->mutable_mark_tentative() = *undo;
  if (rule_chunks_.empty() || rule_chunks_.back().size() >= kChunkSize) rule_chunks_.emplace_back();
  // Concatenated protobuf messages parse as one message with the repeated fields joined.
  batch.AppendToString(&rule_chunks_.back());
}

Result<const proto::CommandBatch*> parse_batch(std::string_view payload, google::protobuf::Arena& arena) {
  std::string buffer;
  const Result<std::string_view> bytes = replication::decompress_chunk(payload, buffer);
  if (!bytes) return tl::make_unexpected(bytes.error());
  auto* batch = google::protobuf::Arena::CreateMessage<proto::CommandBatch>(&arena);
  if (batch->ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) return batch;
  return make_error("{} bytes are not a CommandBatch", bytes->size());
}

Result<> apply_chunk(std::string_view chunk, RuleTable& table, TableObserver& observer) {
  google::protobuf::Arena arena;
  return parse_batch(chunk, arena).map([&](const proto::CommandBatch* batch) { table.apply_batch(*batch, observer); });
}

}  // namespace pomona::rules
