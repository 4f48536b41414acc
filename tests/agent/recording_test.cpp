#include <sys/mount.h>

#include "agent/recording_spool.hpp"
#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

using testing::HasSubstr;

proto::Call make_recorded_call(const std::string& codec_name = "PCMU") {
  proto::Call call = make_call({make_leg(codec_name)});
  call.mutable_service()->set_record(true);
  return call;
}

bool is_complete_pcap(const std::string& path) {
  std::ifstream file(path);
  return agent::measure_complete_records(file) == static_cast<std::int64_t>(std::filesystem::file_size(path));
}

class RecordingTest : public RtpengineTest {
 protected:
  RecordingTest() { engine_config.capacity = 10; }

  std::string wait_for_refusal() {
    relay.session_failures.clear();
    run_until(
        loop, [&] { return !relay.session_failures.empty(); }, 5s);
    return relay.session_failures.at(0).reason();
  }

  bool wait_for_reported_loss() {
    return run_until(loop, [&] { return std::ranges::count(relay.recording_paths, "") != 0; });
  }
};

// The recording directory has 2 MiB, and so a reserve of 205 KiB.
class SmallDiskTest : public RecordingTest {
 protected:
  void SetUp() override {
    if (!exists(kRtpenginePath)) GTEST_SKIP() << kRtpenginePath << " is not installed";
    // The threads and processes that start from here on share a new mount namespace.
    if (unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "mounting a small disk needs root";
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    ASSERT_EQ(mount("disk", directory.get_path().c_str(), "tmpfs", 0, "size=2m"), 0);
    ASSERT_TRUE(start_agent());
  }

  void TearDown() override { umount2(directory.get_path().c_str(), MNT_DETACH); }

  void fill_disk(std::uintmax_t remaining_size) {
    std::ofstream(directory.get_path() / "filler")
        << std::string(space(directory.get_path()).available - remaining_size, 'x');
  }
};

class SlowSetupTest : public RecordingTest {
 protected:
  SlowSetupTest() { adapter_config.max_slow_setup_count = 1; }

  // The group has three engines, so two would take over this one's calls.
  void send_tentative_session(std::uint64_t pin_token, const proto::Call& call) {
    proto::RelayMessage message = make_relay_message(1);
    message.mutable_keepalive()->set_engine_count(3);
    relay.send_message(message);
    message = make_session(pin_token, call);
    message.mutable_session_batch()->mutable_sessions(0)->set_is_tentative(true);
    relay.send_message(message);
  }
};

TEST_F(SlowSetupTest, AdmitsOnlyAsManyRecordedCallsAsTheOtherEnginesCanStart) {
  for (const std::uint64_t pin_token : {1, 2, 3}) send_tentative_session(pin_token, make_recorded_call());
  EXPECT_THAT(wait_for_refusal(), HasSubstr("max_slow_setups allows 1 for each of 2 other engines"));
  EXPECT_EQ(relay.session_failures.at(0).pin_token(), 3U);
  relay.send_message(make_deletion(3));
  relay.send_message(make_deletion(1));
  send_tentative_session(4, make_recorded_call());
  // A re-pinned call is never refused.
  relay.send_message(make_session(5, make_recorded_call(), 1s));
  for (const std::uint64_t pin_token : {2, 4, 5}) expect_tone(exchange_tone(pin_token, "PCMU", 0, 0), "PCMU");
}

TEST_F(SlowSetupTest, CallWhoseRecordingIsRefusedKeepsItsAudio) {
  for (const std::uint64_t pin_token : {1, 2}) send_tentative_session(pin_token, make_recorded_call());
  send_tentative_session(3, make_call({make_leg("PCMU")}));
  send_tentative_session(3, make_recorded_call());
  EXPECT_THAT(wait_for_refusal(), HasSubstr("max_slow_setups"));
  expect_tone(exchange_tone(3, "PCMU", 0, 0), "PCMU");
}

TEST_F(RecordingTest, RecordsUnderASafeName) {
  proto::Call call = make_recorded_call();
  call.set_id("../voicemail");
  relay.send_message(make_session(1, call));
  const Buffer payload = exchange_tone(1, "PCMU", 0, 0).at(0).payload;
  relay.send_message(make_deletion(1));
  EXPECT_TRUE(run_until(loop, [&] {
    return std::ranges::any_of(
        std::filesystem::directory_iterator(directory.get_path() / "pcaps"), [&](const auto& file) {
          return file.path().filename().string().find("voicemail") != std::string::npos &&
                 config::load_file(file).value().find(to_string_view(payload)) != std::string::npos;
        });
  }));
}

TEST_F(RecordingTest, NamesEveryPartAndMakesThemReadableAfterTheEngineCrashes) {
  for (const char* codec_name : {"PCMU", "PCMA"}) {
    relay.send_message(make_session(1, make_recorded_call(codec_name)));
    exchange_tone(1, codec_name, 0, 0);
  }
  // With this, rtpengine has written its first block.
  exchange_tone(1, "PCMA", 0, 0);
  std::vector<std::string> paths = relay.recording_paths;
  ASSERT_THAT(paths, testing::SizeIs(2));
  relay.send_message(make_session(2, make_recorded_call()));
  ASSERT_TRUE(run_until(loop, [&] { return relay.recording_paths.size() == 1; }));
  paths.push_back(relay.recording_paths[0]);
  EXPECT_EQ(std::ranges::count_if(paths, is_complete_pcap), 1) << "files in progress are left alone";

  rtpengine.reset();
  EXPECT_TRUE(run_until(
      loop, [&] { return is_empty(directory.get_path() / "tmp"); }, 5s));
  EXPECT_THAT(paths, testing::Each(testing::Truly(is_complete_pcap)));
  EXPECT_GT(std::filesystem::file_size(paths[1]), 3800U);
}

TEST_F(RecordingTest, MetadataSurvivesACrashAndStaysOneLine) {
  proto::Call call = make_recorded_call();
  call.mutable_service()->set_engine_parameters("customer:7\nSDP mode: x");
  const auto wait_for_metadata = [&](const std::filesystem::path& recording_path) {
    const auto path = directory.get_path() / "metadata" / ("rtpengine-meta-" + recording_path.stem().string() + ".txt");
    EXPECT_TRUE(run_until(
        loop, [&] { return exists(path); }, 5s));
    return config::load_file(path).value_or("");
  };
  relay.send_message(make_session(1, call));
  exchange_tone(1, "PCMU", 0, 0);
  const std::string first_path = std::exchange(relay.recording_paths, {}).at(0);
  relay.send_message(make_deletion(1));
  EXPECT_THAT(wait_for_metadata(first_path), testing::EndsWith("\ncustomer:7 SDP mode: x\n"));

  relay.send_message(make_session(2, call));
  exchange_tone(2, "PCMU", 0, 0);
  rtpengine.reset();
  EXPECT_THAT(wait_for_metadata(relay.recording_paths.at(0)), HasSubstr("\nLabel: customer:7 SDP mode: x\n"));
}

TEST_F(RecordingTest, RefusesACallIfTheEngineCannotCreateItsFile) {
  remove(directory.get_path() / "pcaps");
  relay.send_message(make_session(1, make_recorded_call()));
  EXPECT_THAT(wait_for_refusal(), HasSubstr("rtpengine cannot create a file"));
  EXPECT_THAT(relay.recording_paths, testing::IsEmpty());
  exchange_tone(1, "PCMU", 0, 0);
  EXPECT_TRUE(wait_for_reported_loss());
}

TEST_F(SmallDiskTest, RecordingsStopAtTheReserveAndReportTheirLoss) {
  const auto count_files = [&](const char* name) {
    return std::distance(std::filesystem::directory_iterator(directory.get_path() / name), {});
  };
  relay.send_message(make_session(1, make_recorded_call()));
  exchange_tone(1, "PCMU", 0, 0);
  fill_disk(150 << 10);
  ASSERT_TRUE(run_until(
      loop, [&] { return count_files("metadata") == 1; }, 5s));
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
  EXPECT_TRUE(wait_for_reported_loss());

  // A re-pinned call is served, and gets no file.
  relay.recording_paths.clear();
  relay.send_message(make_deletion(1));
  relay.send_message(make_session(2, make_recorded_call(), 1s));
  expect_tone(exchange_tone(2, "PCMU", 0, 0), "PCMU");
  EXPECT_TRUE(wait_for_reported_loss());
  EXPECT_EQ(count_files("pcaps"), 1);
  EXPECT_EQ(count_files("tmp"), 0);
}

TEST_F(SmallDiskTest, FullDiskRefusesRunningAndNewRecordingsButKeepsTheirAudio) {
  relay.send_message(make_session(1, make_recorded_call()));
  exchange_tone(1, "PCMU", 0, 0);
  EXPECT_THAT(relay.session_failures, testing::IsEmpty());

  fill_disk(0);
  EXPECT_THAT(wait_for_refusal(), HasSubstr("the recording disk is full"));
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
  relay.send_message(make_deletion(1));
  relay.send_message(make_session(2, make_recorded_call()));
  EXPECT_THAT(wait_for_refusal(), HasSubstr("the recording disk is full"));
  EXPECT_TRUE(run_until(
      loop, [&] { return relay.session_failures.back().pin_token() == 2; }, 5s));
}

TEST_F(RecordingTest, NameStartsWithTheCallIdEncodedOnce) {
  // The digits are the start of the identifier's SHA-256 digest.
  const std::map<std::string, std::string> prefixes{
      {"a84b@example.com", "a84b%40example.com."},
      {".hidden", "_.hidden."},
      {"-rf", "_-rf."},
      {"." + std::string(197, 'a'), "_." + std::string(197, 'a') + "."},
      {std::string(200, 'a'), std::string(200, 'a') + "."},
      {std::string(256, 'a'), std::string(183, 'a') + "-02d7160d77e18c64."}};
  for (std::uint64_t pin_token = 0; const auto& [call_id, prefix] : prefixes) {
    proto::Call call = make_recorded_call();
    call.set_id(call_id);
    relay.recording_paths.clear();
    relay.send_message(make_session(++pin_token, call));
    ASSERT_TRUE(run_until(loop, [&] { return !relay.recording_paths.empty(); }));
    const std::filesystem::path path = relay.recording_paths[0];
    EXPECT_THAT(path.filename(), testing::StartsWith(prefix));
    EXPECT_TRUE(exists(directory.get_path() / "tmp" / ("rtpengine-meta-" + path.stem().string() + ".tmp")));
  }
}

TEST_F(RtpengineTest, FinishesAllRecordingsBeforeTheAgentExits) {
  // With the fixture's timeout, rtpengine itself would end the calls.
  ASSERT_TRUE(start_agent());
  constexpr int kCallCount = 50;
  for (int pin_token = 1; pin_token <= kCallCount; ++pin_token) {
    relay.send_message(make_session(pin_token, make_recorded_call()));
  }
  exchange_tone(kCallCount, "PCMU", 0, 0);
  rtpengine->send_signal(SIGSTOP);
  const std::jthread resume_thread([this] {
    std::this_thread::sleep_for(300ms);
    rtpengine->send_signal(SIGCONT);
  });
  stop_agent();
  EXPECT_TRUE(wait_for_engine_calls("", 0));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path() / "metadata"), {}), kCallCount);
}

}  // namespace
}  // namespace pomona::test
