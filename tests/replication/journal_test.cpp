#include <gmock/gmock.h>

#include <random>

#include "tests/replication/journaled_list.hpp"
#include "tests/replication/memory_journal_storage.hpp"

namespace pomona::replication {
namespace {

using File = JournalStorage::File;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

bool is_prefix(const std::vector<std::string>& prefix, const std::vector<std::string>& values) {
  return std::ranges::mismatch(prefix, values).in1 == prefix.end();
}

class JournalTest : public testing::Test {
 protected:
  JournalTest() {
    storage.syncs_on_request = false;
    restart_process();
    voter->finish_compaction();
    first_id = get_status().id;
  }

  void restart_process() {
    voter.reset();
    storage.restart_process();
    voter.emplace(storage, 1000 * ++start_count, config);
  }

  void append_committed_values(int count) {
    for (; count > 0; --count) {
      voter->append_value(std::to_string(voter->state.log.get_last_index()));
      voter->commit_log();
    }
  }

  // Does what a follower does for the first two messages of a snapshot.
  void begin_snapshot(EntryId base, std::string_view chunk) {
    voter->journal.begin_snapshot(base);
    voter->machine.reset_state();
    voter->state.restart_log(base);
    voter->state.is_restoring = true;
    ASSERT_TRUE(voter->machine.restore_chunk(chunk));
    voter->journal.append_chunk(chunk);
  }

  LogIndex finish_snapshot() {
    voter->state.is_restoring = false;
    voter->machine.finish_restore();
    voter->journal.finish_snapshot();
    return voter->journal.write_entries(voter->state, false);
  }

  const JournalStatus& get_status() const { return voter->journal.get_status(); }
  std::string& get_runtime_file() { return storage.get_file(File::current).value(); }

  JournalConfig config{.scope = "scope", .min_compaction_size = 2000};
  MemoryJournalStorage storage;
  std::uint64_t start_count = 0;
  std::optional<JournaledList> voter;
  Incarnation first_id{};
};

TEST_F(JournalTest, RestartKeepsTheIdentifierAndAppliesOnlyCommittedEntries) {
  append_committed_values(2);
  EXPECT_EQ(voter->append_value("uncommitted"), 3U);
  restart_process();
  EXPECT_EQ(get_status().id, first_id);
  EXPECT_EQ(get_status().origin, JournalOrigin::runtime_file);
  EXPECT_THAT(voter->machine.values, ElementsAre("0", "1"));
  EXPECT_THAT(voter->list_values(), ElementsAre("0", "1", "uncommitted"));
}

TEST_F(JournalTest, MetadataSurvivesARestartWithoutAnEntryAndASnapshot) {
  voter->state.metadata = "epoch 2";
  voter->journal.write_entries(voter->state, false);
  restart_process();
  EXPECT_EQ(voter->state.metadata, "epoch 2");
  begin_snapshot({{Epoch{2}, Incarnation{2}}, 7}, "x,y");
  voter->journal.finish_snapshot();
  restart_process();
  EXPECT_EQ(voter->state.metadata, "epoch 2");
}

TEST_F(JournalTest, TruncatedEntriesDoNotReturn) {
  for (const char* value : {"a", "b", "c"}) voter->append_value(value);
  voter->state.log.truncate_after(1);
  EXPECT_EQ(voter->append_value("d", 2), 2U);
  restart_process();
  EXPECT_THAT(voter->list_values(), ElementsAre("a", "d"));
  EXPECT_EQ(voter->state.log.get_term_end(2).term.epoch, Epoch{2});
}

TEST_F(JournalTest, CrashAtAnyByteOfAWriteKeepsTheJournal) {
  append_committed_values(2);
  const std::string complete_file = get_runtime_file();
  voter->append_value("unconfirmed");
  const std::string tail = get_runtime_file().substr(complete_file.size());
  for (std::size_t size = 0; size <= tail.size(); ++size) {
    get_runtime_file() = complete_file + tail.substr(0, size);
    restart_process();
    voter->append_value("x");
    restart_process();
    ASSERT_EQ(get_status().id, first_id);
    ASSERT_THAT(voter->list_values(), ElementsAre("0", "1", "x"));
  }
}

TEST_F(JournalTest, DamageAtAnyByteOfTheRuntimeFileGivesTheDiskCopyANewIdentifier) {
  append_committed_values(1);
  storage.sync_disk_copy();
  append_committed_values(2);
  const std::string file = get_runtime_file();
  for (std::size_t index = 1; index < file.size(); ++index) {
    std::string damaged_file = file;
    damaged_file[index] ^= 4;
    for (const std::string& content : {damaged_file, file.substr(0, index)}) {
      storage.get_file(File::current) = content;
      restart_process();
      ASSERT_NE(get_status().id, first_id) << "index " << index;
      ASSERT_THAT(get_status().load_error, HasSubstr("runtime file: "));
      ASSERT_THAT(voter->list_values(), ElementsAre("0"));
    }
  }
}

TEST_F(JournalTest, DamageAtAnyByteOfTheDiskCopyGivesAnEarlierState) {
  append_committed_values(60);
  voter->finish_compaction();
  append_committed_values(3);
  storage.sync_disk_copy();
  const std::vector<std::string> values = voter->list_values();
  const std::string copy = storage.disk_copy;
  std::set<std::size_t> value_counts;
  for (std::size_t index = 0; index <= copy.size(); ++index) {
    storage.disk_copy = copy.substr(0, index) + std::string(index % 2 * 100, '\xff');
    storage.lose_power();
    restart_process();
    ASSERT_NE(get_status().id, first_id);
    ASSERT_FALSE(voter->state.is_restoring || voter->machine.is_restoring);
    ASSERT_TRUE(is_prefix(voter->list_values(), values));
    ASSERT_EQ(voter->state.log.get_last_index(), voter->list_values().size());
    ASSERT_EQ(get_status().has_loaded_synced_records, index == copy.size());
    value_counts.insert(voter->list_values().size());
  }
  EXPECT_THAT(value_counts, ElementsAre(0, 60, 61, 62, 63));
}

TEST_F(JournalTest, FileOfAnotherScopeOrProgramIsNotLoaded) {
  append_committed_values(2);
  storage.is_current_file_foreign = true;
  restart_process();
  EXPECT_NE(get_status().id, first_id);
  EXPECT_THAT(voter->list_values(), IsEmpty());

  append_committed_values(2);
  voter->finish_compaction();
  storage.sync_disk_copy();
  config.scope = "other";
  restart_process();
  EXPECT_THAT(get_status().load_error, HasSubstr(R"(disk copy: it is for "scope", expected "other")"));
  EXPECT_THAT(voter->list_values(), IsEmpty());
}

TEST_F(JournalTest, StateSurvivesAnIncreaseOfTheCapacityButNoDecrease) {
  append_committed_values(2);
  ++config.capacity;
  restart_process();
  voter->finish_compaction();
  EXPECT_THAT(voter->list_values(), ElementsAre("0", "1"));
  --config.capacity;
  restart_process();
  EXPECT_THAT(get_status().load_error, HasSubstr("its capacity is 1, expected at most 0"));
  EXPECT_THAT(voter->list_values(), IsEmpty());
}

TEST_F(JournalTest, FileOfALaterFormatIsNotLoaded) {
  std::string records;
  append_journal_record({JournalRecord::Type::header, {.index = kJournalFormatVersion + 1}}, records);
  get_runtime_file() = encode_journal_preamble(kJournalPreambleSize + records.size()) + records;
  restart_process();
  EXPECT_THAT(get_status().load_error, HasSubstr("its format version is 2, expected 1"));
}

TEST_F(JournalTest, CompactionTakesOneChunkPerIntervalAndKeepsTheEntriesOfItsDuration) {
  append_committed_values(10 * ListMachine::kValuesPerChunk);
  const std::size_t initial_size = get_runtime_file().size();
  const TimePoint start_time = voter->now += config.compaction_interval;
  while (get_status().compaction_count == 1) {
    ASSERT_LT(voter->now - start_time, 1s);
    append_committed_values(1);
    voter->state.log.discard_prefix(voter->state.commit_index, 0);
    voter->journal.compact_file(voter->state, voter->now);
    voter->run_compaction_step();
  }
  EXPECT_GE(voter->now - start_time, 10 * config.chunk_interval);
  EXPECT_LT(get_runtime_file().size(), initial_size / 5);
  const std::vector<std::string> values = voter->list_values();
  restart_process();
  EXPECT_EQ(get_status().id, first_id);
  EXPECT_EQ(voter->list_values(), values);
}

TEST_F(JournalTest, SnapshotFromAnotherVoterReplacesTheFileOnlyWhenComplete) {
  append_committed_values(2);
  const EntryId base{{Epoch{2}, Incarnation{2}}, 7};
  begin_snapshot(base, "x,y");
  EXPECT_EQ(voter->journal.write_entries(voter->state, false), 0U);
  voter->load_journal();
  EXPECT_EQ(get_status().id, first_id);
  EXPECT_THAT(voter->list_values(), ElementsAre("0", "1"));

  begin_snapshot(base, "x,y");
  EXPECT_EQ(finish_snapshot(), 7U);
  restart_process();
  EXPECT_EQ(get_status().id, first_id);
  EXPECT_THAT(voter->list_values(), ElementsAre("x", "y"));
}

TEST_F(JournalTest, FollowerWithoutSpaceConfirmsNothingNewUntilThereIsSome) {
  append_committed_values(2);
  storage.capacity = get_runtime_file().size() + 10;
  EXPECT_EQ(voter->append_value("a"), 2U);
  EXPECT_TRUE(voter->journal.has_failed());
  begin_snapshot({{Epoch{2}, Incarnation{2}}, 7}, "x,y");
  EXPECT_EQ(finish_snapshot(), 0U);
  voter->finish_compaction();
  EXPECT_THAT(get_status().write_error, HasSubstr("No space"));

  storage.capacity = SIZE_MAX;
  voter->finish_compaction();
  EXPECT_FALSE(voter->journal.has_failed());
  EXPECT_EQ(voter->append_value("z", 2), 8U);
  restart_process();
  EXPECT_THAT(voter->list_values(), ElementsAre("x", "y", "z"));
}

TEST_F(JournalTest, FollowerThatHasFilledItsDirectoryReplacesItsFileOnceTheDiskCopyHasIt) {
  storage.capacity = 10'000;
  while (!voter->journal.has_failed()) append_committed_values(1);
  voter->finish_compaction();
  EXPECT_TRUE(voter->journal.has_failed());
  EXPECT_TRUE(storage.get_file(File::current));

  storage.sync_disk_copy();
  voter->finish_compaction();
  EXPECT_FALSE(voter->journal.has_failed());
  const std::vector<std::string> values = voter->list_values();
  restart_process();
  EXPECT_EQ(get_status().id, first_id);
  EXPECT_EQ(voter->list_values(), values);
}

TEST_F(JournalTest, FileDoesNotFollowALogThatUndoesItsCommittedEntries) {
  append_committed_values(3);
  storage.capacity = 0;
  // As after another voter has started from its older disk copy.
  begin_snapshot({{Epoch{1}, Incarnation{1}}, 1}, "0");
  finish_snapshot();
  storage.capacity = SIZE_MAX;
  EXPECT_EQ(voter->append_value("z", 2), 0U);
  restart_process();
  EXPECT_EQ(get_status().load_error, "");
}

TEST_F(JournalTest, ActiveWithoutSpaceRemovesTheFileThatLacksItsEntries) {
  append_committed_values(2);
  storage.capacity = 0;
  voter->append_value("a", 1, true);
  EXPECT_TRUE(voter->journal.has_failed());
  restart_process();
  EXPECT_NE(get_status().id, first_id);
}

TEST_F(JournalTest, RestartAfterRandomOperationsFindsEverythingThatWasConfirmed) {
  std::mt19937 random(1);
  std::uint32_t epoch = 1;
  for (int step = 0; step < 20'000; ++step) {
    ReplicaState& state = voter->state;
    const auto choice = random() % 20;
    if (choice < 10) {
      voter->append_value(std::to_string(step), epoch);
    } else if (choice < 12) {
      voter->commit_log();
      state.log.discard_prefix(state.commit_index, random() % 1000);
    } else if (choice == 12) {
      state.log.truncate_after(state.applied_index + random() % (state.log.get_last_index() - state.applied_index + 1));
      ++epoch;
    } else if (choice < 18) {
      voter->run_compaction_step();
    } else if (choice == 18) {
      storage.capacity = random() % 3 == 0 ? get_runtime_file().size() + random() % 3000 : SIZE_MAX;
    } else {
      std::vector<std::string> confirmed_values = voter->list_values();
      confirmed_values.resize(voter->journal.write_entries(state, false));
      restart_process();
      ++epoch;
      ASSERT_EQ(get_status().id, first_id) << get_status().load_error;
      ASSERT_TRUE(is_prefix(confirmed_values, voter->list_values())) << "step " << step;
    }
  }
  EXPECT_GT(voter->list_values().size(), 1000U);
}

}  // namespace
}  // namespace pomona::replication
