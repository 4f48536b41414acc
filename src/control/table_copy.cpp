#include "control/table_copy.hpp"

#include <absl/container/flat_hash_set.h>

#include <set>

#include "common/engine_protocol.hpp"
#include "control/call_record_codec.hpp"
#include "control/inventory.hpp"

namespace pomona::control {
namespace {

// Both bound the time that one page takes from the control thread.
constexpr std::uint32_t kSlotsPerPage = 32768;
constexpr std::size_t kMaxTombstoneCount = 1 << 18;

Result<> validate_roster(const proto::Roster& roster) {
  std::set<std::uint32_t> indexes;
  std::set<std::uint64_t> incarnations{0};
  for (const proto::EngineRecord& record : roster.engines()) {
    if (record.index() >= kMaxEngineCount || !indexes.insert(record.index()).second ||
        !incarnations.insert(record.incarnation()).second) {
      return make_error("roster: index {} or incarnation {} is out of range or repeated", record.index(),
                        record.incarnation());
    }
  }
  const GroupTime offset(roster.merge().clock_offset_us());
  if (offset > kMaxGroupTime || offset < -kMaxGroupTime) return make_error("clock_offset_us is {}", offset.count());
  return {};
}

void add_newest_tombstones(const rules::TimedQueue<std::uint64_t>& queue, bool has_call_keys, proto::Report& page) {
  proto::Tombstones* tombstones = nullptr;
  for (std::size_t index = queue.get_size() - std::min(queue.get_size(), kMaxTombstoneCount); index < queue.get_size();
       ++index) {
    if (tombstones == nullptr || tombstones->deadline_s() != queue.get_deadline(index).count()) {
      tombstones = page.add_tombstones();
      tombstones->set_deadline_s(queue.get_deadline(index).count());
    }
    (has_call_keys ? tombstones->mutable_call_keys() : tombstones->mutable_request_keys())->Add(queue.get_value(index));
  }
}

}  // namespace

std::uint64_t compute_mapping_id(const VirtualEndpointSpace& space) {
  return std::uint64_t{to_underlying(space.first_address)} << 32 | std::uint64_t{space.first_port} << 16 |
         space.port_count;
}

Result<> TableCopy::add_page(proto::Report page, TimePoint now) {
  if (pages.empty()) {
    if (!roster.ParseFromString(page.roster())) return make_error("roster is not a Roster message");
    if (auto validation = validate_roster(roster); !validation) return validation;
    if (auto validation = validate_inventory(page.omitted()); !validation) return validation;
    revision = page.revision();
    if (const auto time = decode_group_time(page.group_time_us())) clock = GroupClock{now - *time};
  }
  pages.push_back(std::move(page));
  return {};
}

bool TableCopy::is_completed_by(const rules::RuleTable& table) const {
  absl::flat_hash_set<std::uint64_t> missing_calls;
  bool has_all_records = true;
  visit_inventory(pages.front().omitted(), table, [&](const InventoryEntry& entry) {
    if (entry.rule == nullptr) missing_calls.insert(to_underlying(entry.key));
    has_all_records &= entry.rule == nullptr || entry.has_same_revisions || entry.rule->get_revision() > revision;
  });
  // The engine has missed only the last few teardowns, if any.
  for (std::size_t index = table.get_ended_calls().get_size(); index > 0 && !missing_calls.empty(); --index) {
    missing_calls.erase(table.get_ended_calls().get_value(index - 1));
  }
  // A table from after a merge that the engine missed may have re-pinned a stale description.
  return has_all_records && missing_calls.empty() &&
         (revision >= table.get_merge_state().revision() || !pages.front().has_omitted());
}

void TableCopy::convert_clock(const proto::MergeState& merge, GroupTime time, TimePoint now) {
  if (!has_other_clock(merge)) return;
  time_offset = std::chrono::floor<std::chrono::milliseconds>(time - clock->to_group_time(now));
  const std::int64_t offset_s = std::chrono::ceil<std::chrono::seconds>(time_offset).count();
  for (proto::Report& page : pages) {
    for (proto::Tombstones& tombstones : *page.mutable_tombstones()) {
      tombstones.set_deadline_s(std::max<std::int64_t>(tombstones.deadline_s() + offset_s, 1));
    }
  }
}

const TableCopy& find_newest_copy(std::span<const TableCopy> copies) {
  return *std::ranges::max_element(copies, {}, &TableCopy::revision);
}

void complete_newest_roster(std::span<TableCopy> copies, TimePoint now) {
  TableCopy& newest = *std::ranges::max_element(copies, {}, &TableCopy::revision);
  const proto::MergeState& merge = newest.roster.merge();
  if (newest.clock && newest.clock->to_group_time(now) >= GroupTime(merge.adoption_deadline_us())) return;
  const auto& engines = newest.roster.engines();
  for (const TableCopy& copy : copies) {
    if (&copy == &newest || copy.revision <= merge.source_revision() || copy.revision >= merge.revision()) continue;
    for (proto::EngineRecord record : copy.roster.engines()) {
      if (std::ranges::count(engines, record.incarnation(), &proto::EngineRecord::incarnation) > 0) continue;
      std::uint32_t index = 0;
      while (std::ranges::count(engines, index, &proto::EngineRecord::index) > 0) ++index;
      if (index >= kMaxEngineCount) return;
      record.set_index(index);
      record.set_is_up(false);
      *newest.roster.add_engines() = std::move(record);
    }
  }
}

std::vector<const proto::Tombstones*> list_tombstones(std::span<const TableCopy> copies) {
  std::vector<const proto::Tombstones*> list;
  for (const TableCopy& copy : copies) {
    for (const proto::Report& page : copy.pages) {
      for (const proto::Tombstones& tombstones : page.tombstones()) list.push_back(&tombstones);
    }
  }
  std::ranges::stable_sort(list, {}, &proto::Tombstones::deadline_s);
  return list;
}

rules::Revision find_vacated_revision(std::span<const TableCopy> copies, std::uint64_t incarnation) {
  rules::Revision revision = 0;
  for (const TableCopy& copy : copies) {
    for (const proto::EngineRecord& record : copy.roster.engines()) {
      if (record.incarnation() == incarnation)
        revision = std::max<rules::Revision>(revision, record.vacated_revision());
    }
  }
  return revision;
}

std::vector<const proto::EngineRecord*> list_missing_engines(std::span<const TableCopy> copies) {
  std::vector<const proto::EngineRecord*> records;
  for (const proto::EngineRecord& record : find_newest_copy(copies).roster.engines()) {
    if (!record.is_vacated() && std::ranges::count(copies, record.incarnation(), &TableCopy::engine_incarnation) == 0) {
      records.push_back(&record);
    }
  }
  return records;
}

std::uint32_t read_copy_page(const rules::RuleTable& table, const proto::CopyRequest& request, std::uint32_t first_slot,
                             proto::Report& page) {
  page.set_revision(table.get_revision());
  if (first_slot == 0) {
    page.set_roster(create_roster(table).SerializeAsString());
    add_newest_tombstones(table.get_tombstones(), /*has_call_keys=*/false, page);
    add_newest_tombstones(table.get_ended_calls(), /*has_call_keys=*/true, page);
  }
  std::vector<rules::Revision> reported_revisions(table.get_engines().size());
  for (int index = 0; index < std::min(request.engine_incarnations_size(), request.engine_revisions_size()); ++index) {
    if (const rules::Engine* engine = table.find_engine(request.engine_incarnations(index))) {
      reported_revisions[engine->record.index()] = request.engine_revisions(index);
    }
  }

  RecordEncoder encoder(table);
  const std::uint32_t end_slot = table.get_slots().first_unused_slot;
  std::uint32_t slot = first_slot;
  for (std::size_t size = 0; slot < end_slot && slot - first_slot < kSlotsPerPage && size < kEngineMessagePageSize;
       ++slot) {
    table.prefetch_rule(LegSlot{std::min(slot + kPrefetchDistance, end_slot - 1)});
    const rules::Rule* rule = table.find_rule(LegSlot{slot});
    if (rule == nullptr || rule->get_first_slot() != LegSlot{slot} ||
        (rule->pin.is_set() && rule->get_revision() <= reported_revisions[to_underlying(rule->pin.engine)])) {
      continue;
    }
    proto::Session& record = *page.add_records();
    encoder.encode_record(*rule, record);
    record.set_role(proto::Session::BACKUP);
    size += record.ByteSizeLong();
  }
  page.set_is_last_page(slot >= end_slot);
  return slot;
}

}  // namespace pomona::control
