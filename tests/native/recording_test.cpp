#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "config/reader.hpp"
#include "packet/udp.hpp"
#include "recording/pcap_format.hpp"
#include "tests/native/session_rig.hpp"

namespace pomona::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

// Returns the destination port and payload of each whole packet.
std::vector<std::pair<int, std::string>> read_pcap(const std::filesystem::path& path) {
  const std::string content = get_value_or_throw(config::load_file(path));
  std::vector<std::pair<int, std::string>> packets;
  recording::visit_packets(to_bytes(content), [&](Bytes bytes) {
    const packet::UdpDatagram datagram = packet::parse_udp(packet::parse_ipv4(bytes).value()).value();
    packets.emplace_back(datagram.destination.port, to_string_view(datagram.payload));
  });
  return packets;
}

proto::Call make_recorded_call() {
  proto::Call call = make_call({make_leg("PCMU"), make_leg("opus")});
  call.mutable_service()->set_record(true);
  return call;
}

class RecordingTest : public SessionRig {
 protected:
  // Returns the path of the part with `index`. Virtual time stays behind real time, so no timeout expires early.
  std::filesystem::path wait_for_part(std::size_t index) {
    EXPECT_TRUE(
        wait_until([&] { return !output.results.empty() && output.results.back().recording_paths.size() > index; }));
    std::filesystem::path path = output.results.back().recording_paths.at(index);
    EXPECT_TRUE(wait_until([&] { return exists(path); }));
    return path;
  }
};

TEST_F(RecordingTest, PauseOmitsPacketsAndKeepsTheFile) {
  start_call(make_recorded_call());
  const std::filesystem::path path = wait_for_part(0);
  proto::Call paused_call = make_recorded_call();
  paused_call.mutable_service()->clear_record();
  paused_call.mutable_controls()->set_pauses_recording(true);
  EXPECT_TRUE(sessions.can_refuse(paused_call)) << "the client waits until the media thread has the pause";
  send_bytes(to_bytes("before"));
  update_call(paused_call);
  send_bytes(to_bytes("during"));
  update_call(make_recorded_call());
  send_bytes(to_bytes("after"));
  ASSERT_TRUE(wait_until([&] { return read_pcap(path).size() >= 4; }));
  EXPECT_THAT(read_pcap(path),
              ElementsAre(testing::_, testing::_, testing::Pair(5004, "before"), testing::Pair(5004, "after")));
  EXPECT_THAT(output.results.back().recording_paths, SizeIs(1));
}

TEST_F(RecordingTest, HasBothLegsTheirFormatsAndTheMetadataInOneVisibleFile) {
  proto::Call call = make_recorded_call();
  call.set_id("../a b");
  call.mutable_service()->set_engine_parameters("agent 7\r\nm=video");
  start_call(call);
  const Buffer rtp = make_rtp({}, Buffer{1, 2, 3});
  send_bytes(rtp);
  send_bytes(to_bytes("not RTCP"), packet::TunnelType::rtcp, 1);
  const std::filesystem::path path = wait_for_part(0);
  EXPECT_THAT(path.filename(), testing::MatchesRegex(R"(%2E%2E%2Fa%20b\.[0-9]{8}T[0-9]{6}\.[0-9]{6}Z\.0{15}1\.pcap)"));
  ASSERT_TRUE(wait_until([&] { return read_pcap(path).size() == 4; }));
  EXPECT_THAT(
      read_pcap(path),
      ElementsAre(
          testing::Pair(recording::kSapPort,
                        HasSubstr("i=agent 7\r\nc=IN IP4 198.51.100.1\r\nt=0 0\r\nm=audio 5004 RTP/AVP 0 101\r\n")),
          testing::Pair(recording::kSapPort,
                        HasSubstr("m=audio 5006 RTP/AVP 111 101\r\na=rtpmap:111 opus/48000/2\r\n")),
          testing::Pair(5004, to_string_view(rtp)), testing::Pair(5007, "not RTCP")));
}

TEST_F(RecordingTest, StopsAndStartsWithTheServiceAndKeepsTheAudio) {
  start_call(make_recorded_call());
  const std::filesystem::path first_path = wait_for_part(0);
  for (const bool is_recorded : {true, false, true}) {
    proto::Call call = description.call;
    call.mutable_service()->set_record(is_recorded);
    update_call(call);
    send_sine(make_format("PCMU"), 100ms);
  }
  const std::filesystem::path second_path = wait_for_part(1);
  ASSERT_TRUE(wait_until([&] { return read_pcap(second_path).size() == 7 && read_pcap(first_path).size() >= 8; }));
  EXPECT_THAT(read_pcap(first_path), SizeIs(8));
  EXPECT_TRUE(recording::is_deletion(to_bytes(read_pcap(first_path).back().second)));
  EXPECT_THAT(list_steps(list_rtp(), &packet::RtpHeader::sequence_number),
              testing::AllOf(SizeIs(14), testing::Each(1)));
}

TEST_F(RecordingTest, FailedFileIsReportedAndReplacedWhileAudioGoesOn) {
  start_call(make_recorded_call());
  std::filesystem::remove(wait_for_part(0));
  send_sine(make_format("PCMU"), 20ms);
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::any_of(
        output.errors, [](const std::string& error) { return error.starts_with("service.record: cannot write in"); });
  }));
  send_sine(make_format("PCMU"), 20ms);
  EXPECT_THAT(list_rtp(), SizeIs(2));
  const std::filesystem::path path = wait_for_part(2);
  EXPECT_EQ(output.results.back().recording_paths[1], "") << "it stands for the lost packets";
  EXPECT_EQ(output.results.back().error, std::nullopt);
  send_sine(make_format("PCMU"), 20ms);
  EXPECT_TRUE(wait_until([&] { return read_pcap(path).size() >= 3; }));
}

TEST_F(RecordingTest, FileIsListedWhileItsPacketsWaitForAStalledDisk) {
  // Opening a FIFO waits for its reader.
  const std::filesystem::path fifo_path = directory.get_path() / "fifo";
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  std::vector<std::unique_ptr<recording::WriteRing>> old_rings;
  old_rings.push_back(std::make_unique<recording::WriteRing>(directory.get_path() / "old.ring", 1 << 16));
  old_rings[0]->append_write("fifo", 1, 0, [](std::uint8_t*) {});
  recording::SharedDisk disk(directory.get_path());
  recording::FileWriter writer(disk, directory.get_path() / "new.ring", 1 << 16, std::move(old_rings));
  service::SessionTable table({codecs, prompts, writer, load_account});
  const auto record_packet = [&](engine::SessionIndex index, bool is_tentative) {
    table.start_session(index, {{.pin_token = PinToken{index}}, make_recorded_call(), now, 1, is_tentative}, now);
    const engine::MediaPacket packet{index, {{packet::TunnelType::rtp}, to_bytes("audio")}};
    table.handle_packets({&packet, 1}, now, output);
    EXPECT_TRUE(wait_until([&] {
      table.handle_tick(now, output);
      return !output.results.empty();
    }));
    table.stop_session(index, now);
    return std::exchange(output.results, {}).at(0);
  };
  const engine::SessionResult moved = record_packet(0, /*is_tentative=*/false);
  EXPECT_EQ(moved.version, 0U) << "the session is neither accepted nor refused";
  EXPECT_THAT(record_packet(1, /*is_tentative=*/true).recording_paths, testing::IsEmpty());
  const port::Descriptor reader(open(fifo_path.c_str(), O_RDONLY));
  ASSERT_THAT(moved.recording_paths, SizeIs(1));
  EXPECT_TRUE(wait_until(
      [&] { return config::load_file(moved.recording_paths[0]).value_or("").find("audio") != std::string::npos; }));
}

TEST_F(RecordingTest, SecondEngineCannotShareTheRuntimeDirectory) {
  EXPECT_THROW(recording::Recorder{recorder_config}, std::runtime_error);
  EXPECT_THROW(recording::finish_recordings(recorder_config), std::runtime_error);
}

class FileWriterTest : public testing::Test {
 protected:
  static void append_text(recording::FileWriter& writer, recording::FileWriter::File& file, std::string_view text) {
    writer.append_bytes(file, text.size(), [&](std::uint8_t* output) { std::ranges::copy(text, output); });
  }

  static bool wait_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = Clock::now() + 20s; !condition() && Clock::now() < deadline;)
      std::this_thread::sleep_for(1ms);
    return condition();
  }

  std::string read_file(const char* name) const { return config::load_file(directory.get_path() / name).value_or(""); }

  static constexpr std::size_t kCapacity = 64 << 10;
  TemporaryDirectory directory;
  recording::SharedDisk disk{directory.get_path()};
  const std::filesystem::path ring_path = directory.get_path() / "a.ring";
  const TimePoint now = Clock::now();
};

TEST_F(FileWriterTest, SuccessorWritesWhatAKilledProcessHadAppendedExactlyOnce) {
  const auto append_and_die = [&] {
    recording::FileWriter writer(disk, ring_path, kCapacity, {});
    const auto file = writer.create_file("call", to_bytes("header "), now);
    append_text(writer, *file, "written ");
    wait_until([&] { return read_file("call") == "header written "; });
    append_text(writer, *file, "torn ");
    append_text(writer, *file, "buffered");
    std::ofstream(directory.get_path() / "call", std::ios::app) << "to";
    raise(SIGKILL);
  };
  ASSERT_EXIT(append_and_die(), testing::KilledBySignal(SIGKILL), "");
  const recording::Recorder successor({directory.get_path(), directory.get_path(), 2, kCapacity});
  ASSERT_TRUE(wait_until([&] { return !exists(ring_path); }));
  EXPECT_EQ(read_file("call"), "header written torn buffered");
}

TEST_F(FileWriterTest, SuccessorEndsAFileThatHadNothingBuffered) {
  const auto wait_and_die = [&] {
    recording::FileWriter writer(disk, ring_path, kCapacity, {});
    const auto file = writer.create_file("silent.pcap", recording::get_pcap_header(), now);
    const auto other_file = writer.create_file("other", to_bytes("h"), now);
    for (const char* content : {"ha", "haa"}) {
      append_text(writer, *other_file, "a");
      wait_until([&] { return read_file("other") == content; });
    }
    raise(SIGKILL);
  };
  ASSERT_EXIT(wait_and_die(), testing::KilledBySignal(SIGKILL), "");
  recording::finish_recordings({directory.get_path(), directory.get_path()});
  const auto packets = read_pcap(directory.get_path() / "silent.pcap");
  ASSERT_THAT(packets, SizeIs(1));
  EXPECT_TRUE(recording::is_deletion(to_bytes(packets[0].second)));
}

class SmallVolumeTest : public FileWriterTest {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "needs permission to create a mount namespace";
    create_directory(volume);
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    ASSERT_EQ(mount("tmpfs", volume.c_str(), "tmpfs", 0, "size=200k"), 0);
  }
  void TearDown() override { umount2(volume.c_str(), MNT_DETACH); }

  const std::filesystem::path volume = directory.get_path() / "volume";
};

TEST_F(SmallVolumeTest, WriterLeavesTheReserveToOtherPrograms) {
  recording::SharedDisk small_disk(volume);
  recording::FileWriter writer(small_disk, ring_path, kCapacity, {});
  const auto file = writer.create_file("call", to_bytes("h"), now);
  ASSERT_TRUE(wait_until([&] { return read_file("volume/call") == "h"; }));
  directory.write_file("volume/other", std::string(space(volume).available - (16 << 10), 'x'));
  append_text(writer, *file, std::string(8 << 10, 'a'));
  ASSERT_TRUE(wait_until([&] { return writer.get_status(*file, now).has_failed || read_file("volume/call") != "h"; }));
  EXPECT_EQ(space(volume).available, 16U << 10);
}

TEST_F(SmallVolumeTest, SuccessorStartsWhereOnlyOneRingFits) {
  recording::WriteRing(volume / "a.ring", kCapacity).append_write("call", 0, 1, [](std::uint8_t* output) {
    *output = 'a';
  });
  EXPECT_NO_THROW(recording::Recorder({directory.get_path(), volume, 1, kCapacity}));
  EXPECT_EQ(read_file("call"), "a");
}

TEST_F(FileWriterTest, ReservesSpaceForTheFilesOfOtherWriters) {
  std::size_t other_file_count = 0;
  disk.update_file_count(other_file_count, std::size_t{1} << 32);
  recording::FileWriter writer(disk, ring_path, kCapacity, {});
  const auto file = writer.create_file("call", to_bytes("h"), now);
  ASSERT_TRUE(wait_until([&] { return writer.get_status(*file, now).result.has_value(); }));
  EXPECT_TRUE(writer.get_status(*file, now).has_failed);
  EXPECT_LE(disk.update_file_count(other_file_count, 0), 1U);
}

TEST_F(FileWriterTest, KeepsOrderWhereTheRingWraps) {
  std::string expected;
  {
    recording::FileWriter writer(disk, ring_path, kCapacity, {});
    const auto file = writer.create_file("call", to_bytes(expected = "h"), now);
    for (const char character : {'a', 'b', 'c', 'd'}) {
      ASSERT_TRUE(wait_until([&] { return read_file("call") == expected; }));
      append_text(writer, *file, std::string(30001, character));
      expected.append(30001, character);
    }
  }
  EXPECT_EQ(read_file("call"), expected);
  EXPECT_FALSE(exists(ring_path));
}

TEST_F(FileWriterTest, StalledDiskBlocksNoCallerAndIsReportedBeforeDataIsLost) {
  // Opening a FIFO waits for its reader.
  const std::filesystem::path fifo_path = directory.get_path() / "fifo";
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  std::vector<std::unique_ptr<recording::WriteRing>> old_rings;
  old_rings.push_back(std::make_unique<recording::WriteRing>(directory.get_path() / "old.ring", kCapacity));
  old_rings[0]->append_write("fifo", 1, 0, [](std::uint8_t*) {});
  recording::FileWriter writer(disk, ring_path, kCapacity, std::move(old_rings));
  const auto file = writer.create_file("call", to_bytes("h"), now);
  const auto get_error = [&](TimePoint time) { return writer.get_status(*file, time).result.value().error(); };

  EXPECT_EQ(writer.get_status(*file, now).result, std::nullopt);
  EXPECT_THAT(get_error(now + recording::FileWriter::kCreationTimeout), HasSubstr("has not answered"));
  const TimePoint later = now + recording::FileWriter::kCreationTimeout;
  EXPECT_NE(writer.get_status(*writer.create_file("later", to_bytes("h"), later), later).result, std::nullopt);
  const std::string piece(kCapacity * 2 / 3, 'a');
  append_text(writer, *file, piece);
  EXPECT_THAT(get_error(now), HasSubstr("half full"));
  EXPECT_FALSE(writer.get_status(*file, now).has_failed);
  append_text(writer, *file, piece);
  append_text(writer, *file, "after the gap");
  EXPECT_THAT(get_error(now), HasSubstr("has overflowed"));

  const port::Descriptor reader(open(fifo_path.c_str(), O_RDONLY));
  EXPECT_TRUE(wait_until([&] { return read_file("call") == "h" + piece; }));
}

TEST_F(FileWriterTest, FileEndsWithAWholePieceIfTheDiskFills) {
  const auto exceed_size_limit = [&] {
    recording::FileWriter writer(disk, ring_path, kCapacity, {});
    std::ignore = signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{10, 10};
    setrlimit(RLIMIT_FSIZE, &limit);
    const auto file = writer.create_file("call", to_bytes("1234"), now);
    for (const char* piece : {"abcd", "efgh", "i"}) append_text(writer, *file, piece);
    _exit(wait_until([&] { return writer.get_status(*file, now).has_failed; }) ? 0 : 1);
  };
  ASSERT_EXIT(exceed_size_limit(), testing::ExitedWithCode(0), "");
  EXPECT_EQ(read_file("call"), "1234abcd");
}

TEST_F(FileWriterTest, RefusesAFileOnADiskWithoutSpace) {
  // The proc file system reports no free space.
  recording::SharedDisk full_disk("/proc");
  recording::FileWriter writer(full_disk, ring_path, kCapacity, {});
  const auto file = writer.create_file("call", to_bytes("h"), now);
  ASSERT_TRUE(wait_until([&] { return writer.get_status(*file, now).has_failed; }));
  EXPECT_THAT(writer.get_status(*file, now).result->error(), HasSubstr("the recording disk is full"));
}

TEST_F(RecordingTest, TrialChecksTheDiskAndLeavesNoFile) {
  start_call(make_call({make_leg("PCMU"), make_leg("PCMU")}));
  description.checks_recording = true;
  update_call(description.call);
  ASSERT_TRUE(wait_until([&] { return !output.results.empty(); }));
  EXPECT_EQ(output.results.back().error, std::nullopt);
  EXPECT_TRUE(std::filesystem::is_empty(recorder.get_writer(0).get_directory()));

  std::filesystem::remove(recorder.get_writer(0).get_directory());
  update_call(description.call);
  ASSERT_TRUE(wait_until([&] { return !output.errors.empty(); }));
  EXPECT_THAT(output.errors.back(), HasSubstr("service.record:"));
}

TEST_F(RecordingTest, RefusedUpdateDoesNotEndAPause) {
  start_call(make_recorded_call());
  const std::filesystem::path path = wait_for_part(0);
  description.is_tentative = true;
  proto::Call call = make_recorded_call();
  call.mutable_service()->clear_record();
  call.mutable_controls()->set_pauses_recording(true);
  update_call(call);
  call = make_recorded_call();
  call.mutable_controls()->add_legs()->mutable_playback()->set_file("absent.wav");
  update_call(call);
  send_bytes(to_bytes("during"));
  update_call(make_recorded_call());
  send_bytes(to_bytes("after"));
  ASSERT_TRUE(wait_until([&] { return read_pcap(path).size() >= 3; }));
  EXPECT_THAT(read_pcap(path), ElementsAre(testing::_, testing::_, testing::Pair(5004, "after")));
}

}  // namespace
}  // namespace pomona::test
