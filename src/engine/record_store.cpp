#include "engine/record_store.hpp"

#include "common/engine_protocol.hpp"

namespace pomona::engine {
namespace {

void add_entry(const proto::Session& record, proto::Inventory& inventory) {
  inventory.add_pin_tokens(record.pin_token());
  inventory.add_call_keys(record.call_key());
  inventory.add_revision_sums(record.signaling_revision() + record.media_revision());
}

}  // namespace

void RecordStore::apply_batch(const proto::SessionBatch& batch) {
  for (const std::uint64_t pin_token : batch.ended_pin_tokens()) records_by_pin_token_.erase(pin_token);
  for (const std::uint64_t pin_token : batch.moved_pin_tokens()) {
    const auto node = records_by_pin_token_.extract(pin_token);
    if (node.empty()) continue;
    node.mapped()->set_role(proto::Session::MOVED);
    moved_records_.push_back({batch.move_revision(), std::move(node.mapped())});
  }
  for (const proto::Session& session : batch.sessions()) {
    records_by_pin_token_[session.pin_token()] = std::make_unique<proto::Session>(session);
  }
  for (const proto::Session& update : batch.media_updates()) {
    const auto entry = records_by_pin_token_.find(update.pin_token());
    if (entry == records_by_pin_token_.end() || entry->second->media_revision() >= update.media_revision()) continue;
    entry->second->set_media_revision(update.media_revision());
    entry->second->set_media_state(update.media_state());
  }
  if (batch.has_tombstones()) tombstones_[batch.tombstones().deadline_s()].MergeFrom(batch.tombstones());
  for (const proto::Tombstones& older : batch.older_tombstones()) tombstones_[older.deadline_s()].MergeFrom(older);
  if (!batch.roster().empty()) roster_ = batch.roster();
  if (batch.revision() != 0) revision_ = batch.revision();
}

void RecordStore::erase_obsolete_entries(GroupTime now, std::uint64_t stored_revision) {
  while (!moved_records_.empty() && moved_records_.front().revision <= stored_revision) moved_records_.pop_front();
  while (!tombstones_.empty() && std::chrono::seconds(tombstones_.begin()->first) <= now) {
    tombstones_.erase(tombstones_.begin());
  }
}

void RecordStore::fill_inventory(proto::Inventory& inventory) const {
  inventory.set_revision(revision_);
  for (const auto& [pin_token, record] : records_by_pin_token_) add_entry(*record, inventory);
}

std::vector<proto::Report> RecordStore::create_report(std::uint64_t known_revision) const {
  std::vector<proto::Report> pages(1);
  pages.front().set_revision(revision_);
  pages.front().set_roster(roster_);
  std::size_t page_size = 0;
  const auto select_page = [&](const auto& entry) -> proto::Report& {
    if (page_size >= kEngineMessagePageSize) {
      pages.emplace_back();
      page_size = 0;
    }
    page_size += entry.ByteSizeLong();
    return pages.back();
  };
  for (const auto& [pin_token, record] : records_by_pin_token_) {
    if (record->role() == proto::Session::RUNNING &&
        std::max(record->signaling_revision(), record->media_revision()) <= known_revision) {
      add_entry(*record, *pages.front().mutable_omitted());
    } else {
      *select_page(*record).add_records() = *record;
    }
  }
  for (const auto& [revision, record] : moved_records_) *select_page(*record).add_records() = *record;
  for (const auto& [deadline_s, tombstones] : tombstones_) *select_page(tombstones).add_tombstones() = tombstones;
  pages.back().set_is_last_page(true);
  return pages;
}

}  // namespace pomona::engine
