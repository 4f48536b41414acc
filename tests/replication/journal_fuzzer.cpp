// Loads the input as both files of a journal, and again as a list of records with correct checksums.
#include "tests/replication/journaled_list.hpp"
#include "tests/replication/memory_journal_storage.hpp"

namespace pomona::replication {
namespace {

// Each record takes five bytes of `input`.
std::string encode_file(std::string_view input) {
  std::string records;
  append_journal_record({JournalRecord::Type::header, {{.incarnation = Incarnation{1}}, kJournalFormatVersion}},
                        records);
  for (; input.size() >= 5; input.remove_prefix(5)) {
    const auto get_value = [&](std::size_t index) { return static_cast<std::uint8_t>(input[index] & 7); };
    append_journal_record({static_cast<JournalRecord::Type>(get_value(0)),
                           {{Epoch{get_value(1)}}, get_value(2)},
                           get_value(3),
                           input.substr(4, 1)},
                          records);
  }
  return encode_journal_preamble(kJournalPreambleSize + records.size()) + records;
}

void check_file(const std::string& file) {
  MemoryJournalStorage storage;
  storage.get_file(JournalStorage::File::current) = storage.disk_copy = file;
  JournaledList voter(storage, 2);
  check_invariant(!voter.state.is_restoring && !voter.machine.is_restoring, "the state is complete");
  check_invariant(voter.state.commit_index <= voter.state.log.get_last_index(), "the commit index is within the log");
  voter.finish_compaction();
  const LogIndex index = voter.append_value("value", 9);
  check_invariant(index == voter.state.log.get_last_index(), "the journal follows the log");
  const JournaledList restarted_voter(storage, 3);
  check_invariant(restarted_voter.state.log.get_last_index() == index, "a restart finds the same log");
}

}  // namespace
}  // namespace pomona::replication

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(data, data + size);
  pomona::replication::check_file(input);
  pomona::replication::check_file(pomona::replication::encode_file(input));
  return 0;
}
