#include "witness/journal_check.hpp"

#include "replication/journal.hpp"
#include "witness/witness_table.hpp"

namespace pomona::witness {
namespace {

using replication::JournalRecord;

std::string_view skip_preamble(std::string_view file) {
  return file.substr(std::min(file.size(), replication::kJournalPreambleSize));
}

std::optional<JournalRecord> find_header(std::string_view file) {
  std::string_view records = skip_preamble(file);
  const Result<JournalRecord> record = replication::extract_journal_record(records);
  return record && record->type == JournalRecord::Type::header ? std::optional(*record) : std::nullopt;
}

std::size_t count_calls(std::string_view file, const JournalRecord& header) {
  WitnessTable table({.slot_count = static_cast<std::uint32_t>(header.commit_index)});
  replication::ReplicaState state({}, table);
  replication::JournalReader reader(skip_preamble(file), header.payload, header.commit_index);
  while (!reader.replay_records(state).value_or(true)) continue;
  if (reader.has_snapshot()) state.apply_entries(state.log.get_last_index());
  return table.get_table().get_call_count();
}

}  // namespace

void check_journal(replication::JournalStorage& storage, const VirtualEndpointSpace& virtual_endpoints) {
  std::string_view file = storage.read_current_file().value_or("");
  if (!find_header(file)) file = get_value_or_throw(storage.read_disk_copy(), "journal");
  const replication::JournalConfig config = replication::make_journal_config(virtual_endpoints);
  const std::optional<JournalRecord> header = find_header(file);
  if (header && (header->payload != config.scope || header->commit_index > config.capacity)) {
    if (const std::size_t call_count = count_calls(file, *header); call_count > 0) {
      throw std::runtime_error(fmt::format(
          "virtual_endpoints: the journal has {} calls for {} and {} port pairs, which would end with {} and {} port "
          "pairs; restore the previous values and end the calls first. If the other voters already run with the new "
          "values, delete this voter's .journal and .journal-copy files instead",
          call_count, header->payload, header->commit_index, config.scope, config.capacity));
    }
  }
}

}  // namespace pomona::witness
