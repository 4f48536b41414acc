#include "tests/simulation/voter_files.hpp"

#include "replication/journal_format.hpp"

namespace pomona::simulation {
namespace {

using replication::kJournalPreambleSize;

// Without the bytes of an incomplete write.
std::size_t get_written_size(const std::string& runtime_file) {
  return std::min<std::size_t>(replication::decode_journal_preamble(runtime_file).value_or(0), runtime_file.size());
}

// Affects one of the bytes from `begin` to `end`. A truncation never leaves an empty file.
void damage_bytes(std::string& file, std::size_t begin, std::size_t end, RandomStream& random) {
  if (begin >= end) return;
  const std::size_t offset = begin + random.draw_index(end - begin);
  if (offset > 0 && random.draw_event(0.5)) return file.resize(offset);
  file[offset] = static_cast<char>(file[offset] ^ (1 + random.draw_index(255)));
}

}  // namespace

void VoterFiles::restart_process(RandomStream& random) {
  journal.restart_process();
  std::optional<std::string>& file = get_runtime_file();
  if (!file) journal_id = {};
  if (!file || file->size() <= kJournalPreambleSize || !random.draw_event(0.3)) return;
  // Records that were valid elsewhere are the hardest to tell from completed ones.
  *file += file->substr(kJournalPreambleSize, random.draw_index(200));
}

void VoterFiles::lose_power(RandomStream& random) {
  vote.lose_power(static_cast<failover::SimulatedDisk::UnsyncedWrite>(random.draw_index(3)));
  std::string& copy = journal.disk_copy;
  const std::string file = get_runtime_file().value_or("");
  const std::size_t synced_size = copy.size();
  const bool extends_copy = synced_size > kJournalPreambleSize && get_written_size(file) > synced_size &&
                            file.substr(kJournalPreambleSize).starts_with(copy.substr(kJournalPreambleSize));
  if (extends_copy && random.draw_event(0.5)) {
    copy += file.substr(synced_size, get_written_size(file) - synced_size);
    if (random.draw_event(0.7)) damage_bytes(copy, synced_size, copy.size(), random);
  }
  if (replication::decode_journal_preamble(copy) == synced_size && is_disk_copy_intact && random.draw_event(0.5)) {
    copy.replace(0, kJournalPreambleSize, replication::encode_journal_preamble(journal.previous_synced_size));
  }
  journal.lose_power();
  journal.is_current_file_foreign = false;
  journal_id = {};
}

void VoterFiles::erase_disk() {
  vote.replace_vote({});
  is_disk_replaced = true;
  journal.disk_copy.clear();
  durable_time = TimePoint::min();
  is_disk_copy_intact = false;
}

void VoterFiles::restore_backup() {
  vote.restore_backup(backup_.vote);
  is_disk_replaced = true;
  journal.disk_copy = backup_.disk_copy;
  // The runtime file takes precedence, and may have come from a damaged disk copy.
  durable_time = std::min(durable_time, backup_.durable_time);
  is_disk_copy_intact = false;
}

void VoterFiles::damage_runtime_file(RandomStream& random) {
  std::optional<std::string>& file = get_runtime_file();
  if (!file) return;
  journal_id = {};
  if (random.draw_event(0.7)) return damage_bytes(*file, 0, get_written_size(*file), random);
  file = backup_.disk_copy;
  journal.is_current_file_foreign = true;
}

void VoterFiles::damage_disk_copy(RandomStream& random) {
  damage_bytes(journal.disk_copy, 0, journal.disk_copy.size(), random);
  durable_time = TimePoint::min();
  is_disk_copy_intact = false;
}

void VoterFiles::limit_runtime_size(std::size_t free_size) {
  journal.capacity = get_runtime_file().value_or("").size() + free_size;
}

}  // namespace pomona::simulation
