#include "records/record_files.hpp"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <boost/json.hpp>
#include <csignal>
#include <set>
#include <thread>

#include "tests/support/temporary_directory.hpp"

namespace pomona::records {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class RecordFiles : public testing::Test {
 protected:
  static Record make_record(const std::string& id, int number = 0) {
    return {id, boost::json::serialize(
                    boost::json::value{{"id", id}, {"number", number}, {"padding", std::string(1000, 'x')}})};
  }

  void append_all(const std::vector<Record>& records) {
    for (std::span rest(records); !rest.empty();) rest = rest.subspan(append_records(config, rest));
  }

  std::vector<std::int64_t> find_numbers(const std::string& id) {
    std::vector<std::int64_t> numbers;
    for (const std::string& line : find_records(config.directory, id))
      numbers.push_back(boost::json::parse(line).at("number").as_int64());
    return numbers;
  }

  fs::path get_first_path(const char* extension = ".jsonl") const {
    std::set<fs::path> paths;
    for (const auto& entry : fs::directory_iterator(config.directory)) {
      if (entry.path().extension() == extension) paths.insert(entry.path());
    }
    return paths.empty() ? fs::path() : *paths.begin();
  }

  // Throws unless every line is JSON.
  std::size_t count_lines() {
    std::size_t count = 0;
    std::ifstream file(get_first_path());
    for (std::string line; std::getline(file, line); ++count) boost::json::parse(line);
    return count;
  }

  test::TemporaryDirectory directory;
  FileConfig config{directory.get_path() / "records", 1 << 20};
};

TEST_F(RecordFiles, FindsTheNewestRecordsOfAnIdentifierInAllSegments) {
  EXPECT_THAT(find_numbers("a"), IsEmpty());
  std::vector<Record> records;
  records.reserve(400);
  for (int number = 0; number < 400; ++number)
    records.push_back(make_record(number % 150 == 0 ? "../\"a\\" : "b", number));
  append_all(records);
  EXPECT_THAT(find_numbers("../\"a\\"), ElementsAre(300, 150, 0));
  EXPECT_THAT(find_numbers("b"), testing::AllOf(testing::SizeIs(kMaxFoundRecordCount), testing::Contains(399)));
  EXPECT_THAT(find_numbers("a"), IsEmpty());
}

TEST_F(RecordFiles, RemovesOnlyItsOldestSegmentsToKeepTheLimit) {
  fs::create_directories(config.directory);
  const fs::path other_path = directory.write_file("records/calls-0000000001.jsonl.gz", "");
  for (int batch = 0; batch < 30; ++batch) {
    std::vector<Record> records;
    records.reserve(100);
    for (int index = 0; index < 100; ++index) records.push_back(make_record(std::to_string(100 * batch + index)));
    append_all(records);
    std::uint64_t size = 0;
    for (const auto& entry : fs::directory_iterator(config.directory)) size += entry.file_size();
    ASSERT_LE(size, config.max_size);
  }
  EXPECT_THAT(find_numbers("1900"), IsEmpty());
  EXPECT_THAT(find_numbers("2100"), ElementsAre(0));
  EXPECT_TRUE(fs::exists(other_path));
}

TEST_F(RecordFiles, ContinuesAfterACrashAtAnyPointOfAWrite) {
  for (const std::size_t missing_size : {1, 500, 1100, 2000}) {
    for (const std::size_t missing_index_size : {0, 3}) {
      fs::remove_all(config.directory);
      append_all({make_record("a", 1), make_record("b", 2), make_record("c", 3)});
      const fs::path first_path = get_first_path();
      const fs::path first_index_path = get_first_path(".index");
      fs::resize_file(first_path, fs::file_size(first_path) - missing_size);
      fs::resize_file(first_index_path, fs::file_size(first_index_path) - missing_index_size);
      append_all({make_record("d", 4), make_record("c", 5)});
      EXPECT_EQ(count_lines(), missing_size < 1000 ? 4U : 3U);
      EXPECT_THAT(find_numbers("a"), ElementsAre(1));
      EXPECT_THAT(find_numbers("c"), ElementsAre(5));
      EXPECT_THAT(find_numbers("d"), ElementsAre(4));
    }
  }
}

TEST_F(RecordFiles, FailedWriteLeavesWholeLines) {
  append_all({make_record("a")});
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit low_limit{1500, limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &low_limit);
  bool has_failed = false;
  try {
    append_all({make_record("b")});
  } catch (const std::runtime_error&) {
    has_failed = true;
  }
  setrlimit(RLIMIT_FSIZE, &limit);
  EXPECT_TRUE(has_failed);
  EXPECT_EQ(count_lines(), 1U);
}

TEST_F(RecordFiles, LeavesATenthOfASmallFileSystemFree) {
  if (unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "needs permission to create a mount namespace";
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  ASSERT_EQ(mount("tmpfs", directory.get_path().c_str(), "tmpfs", 0, "size=600k"), 0);
  constexpr std::uintmax_t kPageSize = 4096;
  const auto get_free_size = [&] { return fs::space(directory.get_path()).available; };
  for (int number = 0; number < 1000; ++number) append_all({make_record(std::to_string(number))});
  EXPECT_GE(get_free_size() + 2 * kPageSize, 60U << 10);
  EXPECT_THAT(find_numbers("700"), ElementsAre(0));

  // Removing the other segments would not free enough space, so they stay.
  fs::remove_all(config.directory);
  append_all(std::vector(40, make_record("a")));
  const fs::path first_path = get_first_path();
  const fs::path filler_path = directory.write_file("filler", std::string(get_free_size(), 'x'));
  EXPECT_THROW(append_all({make_record("b")}), std::runtime_error);
  EXPECT_TRUE(fs::exists(first_path));
  fs::remove(filler_path);
  append_all({make_record("b")});
  EXPECT_THAT(find_numbers("b"), ElementsAre(0));
  umount2(directory.get_path().c_str(), MNT_DETACH);
}

TEST_F(RecordFiles, NeverReusesTheNameOfARemovedFile) {
  fs::create_directories(config.directory);
  const fs::path earlier_path = directory.write_file("records/calls-0000000001.jsonl", "");
  append_all({make_record("a")});
  EXPECT_GT(fs::file_size(earlier_path), 0U) << "a segment of release 0.3.0 is continued";
  for (const bool removes_directory : {false, false, true, true}) {
    const fs::path path = get_first_path();
    fs::remove_all(removes_directory ? config.directory : path);
    // Less than the interval between two writes.
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    append_all({make_record("a")});
    EXPECT_GT(get_first_path(), path);
    EXPECT_EQ(get_first_path(".index").stem(), get_first_path().stem());
  }
}

TEST_F(RecordFiles, ContinuesAfterAnOperatorHasRemovedFiles) {
  for (const char* extension : {".jsonl", ".index", static_cast<const char*>(nullptr)}) {
    append_all({make_record("a", 1)});
    fs::remove_all(extension != nullptr ? get_first_path(extension) : config.directory);
    append_all({make_record("b", 2)});
    EXPECT_THAT(find_numbers("a"), IsEmpty());
    EXPECT_THAT(find_numbers("b"), ElementsAre(2));
  }
}

}  // namespace
}  // namespace pomona::records
