#include "witness/vote_file.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <boost/endian/conversion.hpp>
#include <csignal>
#include <thread>

#include "common/keyed_hash.hpp"
#include "config/reader.hpp"
#include "tests/support/temporary_directory.hpp"
#include "witness/view_import.hpp"

namespace pomona::witness {
namespace {

using failover::Vote;
using testing::HasSubstr;

constexpr const char* kFileName = "group-0-relay-1.voter";
constexpr const char* kLegacyFileName = "group-0-relay-1.vote";
constexpr failover::VoterId kVoter{1};

// Released formats: these texts must stay readable.
constexpr const char* kVersion1Value =
    R"({"version":1,"epoch":41,"sequence":90,"cause":"switchover","active":{"relay":2,"incarnation":"00000000000000ab"},)"
    R"("standbys":[{"relay":0,"incarnation":"ffffffffffffffff"}],"origin":"77d0b6a2e41c09f3"})";
constexpr const char* kVersion2Value =
    R"({"version":2,"generation":"7","author":"10","origin":"11","epoch_limit":264,"is_challenged":false,"sets":[)"
    R"({"generation":"6","epoch_floor":256,"voters":[{"id":0,"incarnation":"10"},{"id":257,"incarnation":"12"}],)"
    R"("challengers":[],"follows_lost_set":false}],)"
    R"("virtual_endpoints":{"first_address":3325256768,"address_count":16,"first_port":16384,"port_count":49152},)"
    R"("relays":[0,1]})"
    "\n";

std::string load_sample(const std::string& name) { return config::load_file("tests/witness/samples/" + name).value(); }

class VoteFileTest : public testing::Test {
 protected:
  VoteFile open_file() const { return {{state.get_path(), runtime.get_path()}, GroupId{0}, kVoter}; }
  std::string read_content() const { return config::load_file(state.get_path() / kFileName).value(); }
  Result<Epoch> import_value(std::string_view value) const {
    return import_view(value, state.get_path(), GroupId{0}, kVoter);
  }

  // Returns `page` with the tag that its writer would have computed under `key`.
  static std::string sign_page(std::string page, std::string_view key) {
    auto* bytes = reinterpret_cast<std::uint8_t*>(page.data());
    const Bytes content(bytes + 16, boost::endian::load_little_u64(bytes + 8));
    boost::endian::store_little_u64(bytes, KeyedHash(key, "voter state").compute_tag(content));
    return page;
  }

  const test::TemporaryDirectory state;
  const test::TemporaryDirectory runtime;
  const failover::Ballot ballot{1, 2, Incarnation{3}};
  const Vote vote{Incarnation{4}, ballot, ballot,
                  failover::View{.epoch = Epoch{9}, .voters = {{{kVoter, Incarnation{4}}}}}, 28ms};
};

TEST_F(VoteFileTest, KeepsTheVoteAndHasOneOwner) {
  EXPECT_EQ(open_file().load_vote(), Vote{});
  open_file().store_vote(vote);
  const VoteFile file = open_file();
  EXPECT_EQ(file.load_vote(), vote);
  EXPECT_THROW(open_file(), std::system_error);
  EXPECT_THAT(import_value(kVersion1Value).error(), HasSubstr("against other processes"));
}

TEST_F(VoteFileTest, DamagedOrTruncatedFileHasNoVote) {
  open_file().store_vote(vote);
  const std::string content = read_content();
  for (std::size_t index = 0; index < 24 + encode_vote(vote).size(); ++index) {
    std::string damaged = content;
    damaged[index] ^= 1;
    for (const std::string& text : {damaged, content.substr(0, index)}) {
      state.write_file(kFileName, text);
      ASSERT_EQ(open_file().load_vote(), Vote{}) << "index " << index;
    }
  }
}

TEST_F(VoteFileTest, RestoredFileKeepsOnlyItsEpoch) {
  open_file().store_vote(vote);
  const std::string backup = read_content();
  const auto modification_time = last_write_time(state.get_path() / kFileName);
  std::this_thread::sleep_for(70ms);
  state.write_file(kFileName, backup);
  last_write_time(state.get_path() / kFileName, modification_time);
  EXPECT_EQ(open_file().load_vote(), Vote{.min_epoch = Epoch{9}});
}

TEST_F(VoteFileTest, CopyFromJustAfterAWriteKeepsOnlyItsEpoch) {
  const test::TemporaryDirectory backup;
  open_file().store_vote(vote);
  backup.write_file(kFileName, read_content());
  EXPECT_EQ(VoteFile({backup.get_path()}, GroupId{0}, kVoter).load_vote(), Vote{.min_epoch = Epoch{9}});
}

TEST_F(VoteFileTest, WriteThatDoesNotFitIsAnError) {
  const auto write_with_size_limit = [&] {
    const rlimit limit{100, 100};
    setrlimit(RLIMIT_FSIZE, &limit);
    try {
      open_file().store_vote(vote);
    } catch (const std::runtime_error& error) {
      std::_Exit(std::string_view(error.what()).ends_with("only 100 of 4096 bytes fit") ? 1 : 2);
    }
  };
  EXPECT_EXIT(write_with_size_limit(), testing::ExitedWithCode(1), "");
}

TEST_F(VoteFileTest, IntactVoteOfALaterReleaseIsRefusedInsteadOfOverwritten) {
  Vote later_vote = vote;
  later_vote.view->feature_level = FeatureLevel{99};
  open_file().store_vote(later_vote);
  EXPECT_THAT([&] { open_file().load_vote(); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr("is 99")));
}

// Both samples are of relay 1 in a group of three relays and two witnesses, after one switchover.
void expect_sample_vote(const Vote& vote) {
  ASSERT_TRUE(vote.view);
  EXPECT_EQ(vote.view->epoch, Epoch{2});
  EXPECT_EQ(vote.view->cause, failover::EpochCause::switchover);
  EXPECT_EQ(vote.accepted.proposer, vote.view->active.incarnation);
  EXPECT_EQ(format_voter_names(vote.view->voters.current), "relay-0,relay-1,relay-2,witness-0,witness-1");
  EXPECT_TRUE(vote.view->voters.contains({kVoter, vote.incarnation}));
  EXPECT_GT(vote.max_grant_duration, 14ms);
  EXPECT_TRUE(vote.virtual_endpoints);
}

TEST_F(VoteFileTest, MovesTheVoteOfRelease02IfItIsFromThisBoot) {
  open_file().store_vote(vote);
  const std::string sample = load_sample("release-0.2.vote");
  runtime.write_file(kLegacyFileName, sign_page(sample, "the id of an earlier boot"));
  EXPECT_EQ(open_file().load_vote(), Vote{});

  runtime.write_file(kLegacyFileName, sign_page(sample, *config::load_trimmed_file("/proc/sys/kernel/random/boot_id")));
  const Vote legacy_vote = open_file().load_vote();
  expect_sample_vote(legacy_vote);
  open_file().store_vote(legacy_vote);
  EXPECT_FALSE(exists(runtime.get_path() / kLegacyFileName));
  EXPECT_EQ(open_file().load_vote(), legacy_vote);
}

TEST_F(VoteFileTest, ReadsTheFileOfRelease03) {
  std::string sample = load_sample("release-0.3.voter");
  state.write_file(kFileName, sample);
  EXPECT_EQ(open_file().load_vote(), Vote{.min_epoch = Epoch{2}}) << "it is a copy";

  constexpr std::size_t kChangeDeadlineOffset = 16;
  boost::endian::store_little_s64(reinterpret_cast<std::uint8_t*>(&sample[kChangeDeadlineOffset]), INT64_MAX);
  state.write_file(kFileName, sign_page(sample, "vote file"));
  expect_sample_vote(open_file().load_vote());
}

TEST_F(VoteFileTest, ImportOnlyRaisesTheEpochAndKeepsTheVote) {
  open_file().store_vote(vote);
  EXPECT_EQ(import_value(kVersion1Value), Epoch{41});
  EXPECT_EQ(import_value(kVersion2Value), Epoch{264});
  EXPECT_EQ(import_value(kVersion1Value), Epoch{264});
  Vote expected = vote;
  expected.min_epoch = Epoch{264};
  EXPECT_EQ(open_file().load_vote(), expected);
}

TEST_F(VoteFileTest, ImportedEpochCountsBesideTheFileOfRelease02) {
  runtime.write_file(kLegacyFileName, sign_page(load_sample("release-0.2.vote"), read_boot_id()));
  ASSERT_EQ(import_value(kVersion2Value), Epoch{264});
  EXPECT_EQ(open_file().load_vote().min_epoch, Epoch{264});
}

TEST_F(VoteFileTest, ImportErrorNamesTheCause) {
  for (const auto& [value, expected] : std::initializer_list<std::pair<std::string, const char*>>{
           {R"({"version":3})", "version is 3"},
           {R"({"version":1,"epoch":4294967296})", "epoch is 4294967296"},
           {R"({"version":2,"epoch":5})", "epoch_limit is missing"},
           {std::string("/pomona/groups/0/view\n") + kVersion2Value, "--print-value-only"},
           {std::string(20000, ' '), "the limit is 16384"}}) {
    EXPECT_THAT(import_value(value).error(), HasSubstr(expected));
  }
  EXPECT_TRUE(is_empty(state.get_path()));
  EXPECT_EQ(import_view(kVersion1Value, {}, GroupId{0}, kVoter).error(), "state_directory is not set");
}

}  // namespace
}  // namespace pomona::witness
