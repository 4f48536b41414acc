#include "witness/journal_files.hpp"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <semaphore>

#include "config/reader.hpp"
#include "tests/replication/journaled_list.hpp"
#include "tests/support/temporary_directory.hpp"
#include "witness/journal_check.hpp"

namespace pomona::witness {
namespace {

using replication::JournalOrigin;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kFileName = "group-0-relay-1.journal";
constexpr const char* kStampName = "group-0-relay-1.journal-stamp";
constexpr const char* kCopyName = "group-0-relay-1.journal-copy";
constexpr failover::VoterId kVoter{1};

bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + 20s;
  while (!condition() && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
  return condition();
}

class JournalFilesTest : public testing::Test {
 protected:
  void stop_process() {
    voter.reset();
    files.reset();
  }

  // Returns the values that the new process has loaded.
  std::vector<std::string> restart_process() {
    stop_process();
    files.emplace(directories, GroupId{0}, kVoter, [this] { sync_semaphore.release(); });
    voter.emplace(*files, 1000 * ++start_count, replication::JournalConfig{.min_compaction_size = 1000});
    voter->finish_compaction();
    return voter->list_values();
  }

  bool is_synced() const { return files->get_synced_version().number == voter->journal.get_log_version(); }

  // Returns the values that a power loss would leave now.
  std::vector<std::string> load_disk_copy() const {
    const test::TemporaryDirectory directory;
    copy_file(state.get_path() / kCopyName, directory.get_path() / kCopyName);
    JournalFiles copied_files({directory.get_path()}, GroupId{0}, kVoter, {});
    return replication::JournaledList(copied_files, 1).list_values();
  }

  const replication::JournalStatus& get_status() const { return voter->journal.get_status(); }

  const test::TemporaryDirectory state;
  const test::TemporaryDirectory runtime;
  VoterDirectories directories{state.get_path(), runtime.get_path()};
  std::counting_semaphore<> sync_semaphore{0};
  std::uint64_t start_count = 0;
  std::optional<JournalFiles> files;
  std::optional<replication::JournaledList> voter;
};

TEST_F(JournalFilesTest, RestartKeepsTheJournalAndItHasOneOwner) {
  restart_process();
  const Incarnation id = get_status().id;
  voter->append_value("a");
  EXPECT_THAT(restart_process(), ElementsAre("a"));
  EXPECT_EQ(get_status().id, id);
  EXPECT_THROW(JournalFiles(directories, GroupId{0}, kVoter, {}), std::system_error);
}

TEST_F(JournalFilesTest, FileThatCannotBeOpenedIsNotTakenForLost) {
  // Unlike a mode of 0, this also stops root.
  std::filesystem::create_directory(state.get_path() / kCopyName);
  EXPECT_THAT([&] { restart_process(); }, testing::ThrowsMessage<std::system_error>(HasSubstr(kCopyName)));
}

TEST_F(JournalFilesTest, ExitSyncsTheDiskCopy) {
  restart_process();
  voter->append_value("a");
  stop_process();
  std::filesystem::remove(runtime.get_path() / kFileName);
  EXPECT_THAT(restart_process(), ElementsAre("a"));
  EXPECT_EQ(get_status().origin, JournalOrigin::disk_copy);
}

TEST_F(JournalFilesTest, WithoutDirectoriesTheJournalEndsWithTheProcess) {
  directories = {};
  restart_process();
  EXPECT_EQ(voter->append_value("a"), 1U);
  voter->load_journal();
  EXPECT_THAT(voter->list_values(), ElementsAre("a"));
  EXPECT_TRUE(wait_until([&] { return is_synced(); }));
  EXPECT_THAT(restart_process(), IsEmpty());
}

TEST_F(JournalFilesTest, DiskCopyFollowsEachEntry) {
  restart_process();
  voter->append_value("a");
  ASSERT_TRUE(wait_until([&] { return is_synced(); }));
  EXPECT_THAT(load_disk_copy(), ElementsAre("a"));
}

TEST_F(JournalFilesTest, ReportedSyncCoversTheLogAtEachStepOfACompaction) {
  restart_process();
  for (int index = 0; index < 1000; ++index) voter->append_value(std::to_string(index));
  while (get_status().compaction_count < 2) {
    voter->commit_log();
    voter->run_compaction_step();
    voter->append_value("value");
    while (!is_synced()) ASSERT_TRUE(sync_semaphore.try_acquire_for(20s));
    ASSERT_EQ(files->get_synced_version().last_entry, voter->state.log.get_term_ends().back());
    ASSERT_EQ(load_disk_copy(), voter->list_values());
  }
  EXPECT_EQ(file_size(state.get_path() / kCopyName), get_status().file_size);
}

TEST_F(JournalFilesTest, ReplacedCopyIsFreedInStepsUnlessItHasAnotherName) {
  const std::filesystem::path path = state.get_path() / kCopyName;
  const auto compact_journal = [&] {
    for (const auto count = get_status().compaction_count; get_status().compaction_count == count;) {
      voter->append_value(std::string(1 << 20, 'a'));
      voter->commit_log();
      voter->finish_compaction();
    }
    ASSERT_TRUE(wait_until([&] { return is_synced(); }));
  };
  restart_process();
  compact_journal();
  create_hard_link(path, state.get_path() / "backup");
  const std::uintmax_t backup_size = file_size(path);
  compact_journal();
  const port::Descriptor replaced_copy = open_file(path, O_RDONLY);
  compact_journal();
  EXPECT_TRUE(wait_until([&] { return get_file_status(replaced_copy, path).st_size <= 512 << 10; }));
  EXPECT_GE(file_size(state.get_path() / "backup"), backup_size);
  EXPECT_EQ(load_disk_copy(), voter->list_values());
}

TEST_F(JournalFilesTest, DamageInAnyPartOfALargeCopyEndsTheLoadThere) {
  constexpr std::size_t kValueSize = 1 << 20;
  restart_process();
  for (int count = 0; count < 12; ++count) voter->append_value(std::string(kValueSize, 'a'));
  stop_process();
  const std::string path = state.get_path() / kCopyName;
  for (const std::size_t value_index : {11, 7, 2}) {
    write_bytes(open_file(path, O_WRONLY), path, value_index * kValueSize + kValueSize / 2, "b");
    EXPECT_EQ(load_disk_copy().size(), value_index);
  }
}

TEST_F(JournalFilesTest, LoadTellsATornEndOfTheDiskCopyFromALostOne) {
  const std::filesystem::path path = state.get_path() / kCopyName;
  for (const int size_change : {0, 10, -10}) {
    restart_process();
    voter->append_value("a");
    stop_process();
    std::filesystem::remove(runtime.get_path() / kFileName);
    resize_file(path, file_size(path) + size_change);
    restart_process();
    EXPECT_EQ(get_status().has_loaded_synced_records, size_change >= 0) << size_change;
  }
}

TEST_F(JournalFilesTest, RestoredRuntimeFilesAreNotTakenForTheJournal) {
  restart_process();
  const Incarnation id = get_status().id;
  const std::string file = config::load_file(runtime.get_path() / kFileName).value();
  const std::string stamp = config::load_file(runtime.get_path() / kStampName).value();
  voter->append_value("a");
  stop_process();
  std::this_thread::sleep_for(kChangeDeadlineDelay + 20ms);
  runtime.write_file(kFileName, file);
  runtime.write_file(kStampName, stamp);
  EXPECT_THAT(restart_process(), ElementsAre("a"));
  EXPECT_NE(get_status().id, id);
  EXPECT_THAT(get_status().load_error, HasSubstr("another program has changed"));
}

TEST_F(JournalFilesTest, BackupOfABusyJournalThatIsMovedIntoPlaceIsNotTakenForTheJournal) {
  using std::filesystem::copy_options;
  for (const copy_options options : {copy_options::none, copy_options::create_hard_links}) {
    const test::TemporaryDirectory backup;
    restart_process();
    const Incarnation id = get_status().id;
    voter->append_value("a");
    copy(directories.runtime, backup.get_path(), options | copy_options::recursive);
    for (const auto count = get_status().compaction_count; get_status().compaction_count == count;) {
      voter->append_value("b");
      voter->commit_log();
      voter->run_compaction_step();
    }
    voter->append_value("c");
    const std::vector<std::string> expected = voter->list_values();
    stop_process();
    remove_all(directories.runtime);
    std::filesystem::rename(backup.get_path(), directories.runtime);
    EXPECT_EQ(restart_process(), expected);
    EXPECT_NE(get_status().id, id);
  }
}

TEST_F(JournalFilesTest, Release03ReadsTheStampAndMayReplaceTheJournal) {
  restart_process();
  const Incarnation id = get_status().id;
  stop_process();
  const std::string stamp = config::load_file(runtime.get_path() / kStampName).value();
  std::int64_t deadline = 0;
  EXPECT_TRUE(absl::SimpleAtoi(stamp.substr(read_boot_id().size()), &deadline));

  const std::string previous_stamp = fmt::format("{} {:20}\n", read_boot_id(), INT64_MAX);
  EXPECT_EQ(stamp.size(), previous_stamp.size()) << "that release overwrites the stamp without truncating it";
  runtime.write_file(kStampName, previous_stamp);
  rename(runtime.write_file("compacted", config::load_file(runtime.get_path() / kFileName).value()),
         runtime.get_path() / kFileName);
  restart_process();
  EXPECT_EQ(get_status().id, id);
}

TEST_F(JournalFilesTest, DiskCopyThatOpensButCannotBeReadIsNotTakenForLost) {
  // No address space can map a file of this size.
  const port::Descriptor file(memfd_create("copy", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), off_t{1} << 60), 0);
  std::filesystem::create_symlink(fmt::format("/proc/self/fd/{}", file.get()), state.get_path() / kCopyName);
  files.emplace(directories, GroupId{0}, kVoter, [] {});
  EXPECT_THAT([&] { check_journal(*files, {}); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr(kCopyName)));
}

TEST_F(JournalFilesTest, RuntimeFileOfAnEarlierBootIsNotTakenForTheJournal) {
  directories.state.clear();
  restart_process();
  voter->append_value("a");
  stop_process();
  runtime.write_file(kStampName, "x" + config::load_file(runtime.get_path() / kStampName).value().substr(1));
  EXPECT_THAT(restart_process(), IsEmpty());
  EXPECT_THAT(get_status().load_error, HasSubstr("is not from this boot"));
}

TEST_F(JournalFilesTest, FullDiskDelaysOnlyTheCopyAndIsReported) {
  const std::filesystem::path temporary_path = state.get_path() / (std::string(kCopyName) + ".next");
  // The copier removes the link after its failure, which frees the disk for the next attempt.
  std::filesystem::create_symlink("/dev/full", temporary_path);
  restart_process();
  EXPECT_EQ(voter->append_value("a"), 1U);
  ASSERT_TRUE(wait_until([&] { return !files->get_sync_error().empty(); }));
  EXPECT_THAT(files->get_sync_error(), HasSubstr(kCopyName));
  ASSERT_TRUE(wait_until([&] { return is_synced() && files->get_sync_error().empty(); }));
  EXPECT_THAT(load_disk_copy(), ElementsAre("a"));
}

TEST_F(JournalFilesTest, HungDiskDelaysOnlyTheCopyAndIsReported) {
  // Opening a FIFO blocks until it has a reader.
  const std::filesystem::path temporary_path = state.get_path() / (std::string(kCopyName) + ".next");
  ASSERT_EQ(mkfifo(temporary_path.c_str(), 0600), 0);
  restart_process();
  EXPECT_TRUE(wait_until([&] { return !files->get_sync_error().empty(); }));
  EXPECT_THAT(files->get_sync_error(), HasSubstr("has taken more than 1000 ms"));
  EXPECT_EQ(voter->append_value("a"), 1U);
  EXPECT_FALSE(is_synced());
  const port::Descriptor reader = open_file(temporary_path, O_RDONLY | O_NONBLOCK);
  EXPECT_TRUE(wait_until([&] { return is_synced(); }));
}

TEST_F(JournalFilesTest, HungDiskKeepsNoReplacedRuntimeFileOpen) {
  const std::filesystem::path temporary_path = state.get_path() / (std::string(kCopyName) + ".next");
  ASSERT_EQ(mkfifo(temporary_path.c_str(), 0600), 0);
  restart_process();
  EXPECT_TRUE(wait_until([&] { return !files->get_sync_error().empty(); }));
  while (get_status().compaction_count < 5) {
    voter->append_value(std::string(100, 'a'));
    voter->commit_log();
    voter->finish_compaction();
  }
  const auto is_replaced_file = [&](const std::filesystem::directory_entry& entry) {
    std::error_code error;
    const std::string path = read_symlink(entry, error);
    return path.starts_with(runtime.get_path().string()) && path.ends_with(" (deleted)");
  };
  EXPECT_TRUE(wait_until(
      [&] { return std::ranges::none_of(std::filesystem::directory_iterator("/proc/self/fd"), is_replaced_file); }));
  const port::Descriptor reader = open_file(temporary_path, O_RDONLY | O_NONBLOCK);
  ASSERT_TRUE(wait_until([&] { return is_synced(); }));
  EXPECT_EQ(load_disk_copy(), voter->list_values());
}

}  // namespace
}  // namespace pomona::witness
