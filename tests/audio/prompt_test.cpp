#include <gmock/gmock.h>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <future>

#include "audio/prompt_player.hpp"
#include "tests/audio/audio_signals.hpp"
#include "tests/support/loopback.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::test {
namespace {

std::string format_size(std::uint32_t size) {
  std::array<std::uint8_t, 4> bytes{};
  boost::endian::store_little_u32(bytes.data(), size);
  return std::string(to_string_view(bytes));
}

// Returns a file with 1 s of 500 Hz in PCMU, whatever the sizes say.
std::string format_wav(std::uint32_t riff_size, std::uint32_t data_size) {
  using namespace std::string_literals;
  const std::string format = "fmt \x10\0\0\0\x07\0\x01\0\x40\x1f\0\0\x40\x1f\0\0\x01\0\x08\0"s;
  const auto payload = audio::make_audio_codec("PCMU")->encode_samples(generate_sine(500, audio::kSampleRate));
  return "RIFF" + format_size(riff_size) + "WAVE" + format + "data" + format_size(data_size) +
         std::string(to_string_view(payload));
}

class PromptTest : public testing::Test {
 protected:
  void write_tone(const std::string& name, double frequency, Duration duration, int sample_rate = audio::kSampleRate) {
    const audio::Samples samples = generate_sine(frequency, duration / 1s * sample_rate, sample_rate);
    SndfileHandle((directory.get_path() / name).c_str(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, sample_rate)
        .write(samples.data(), std::ssize(samples));
  }

  audio::PromptPlayer start_player(const std::string& name, Duration elapsed = {}) {
    proto::Service service;
    service.set_prompt(name);
    audio::PromptPlayer player(*library, service, now - elapsed, now);
    wait_for_disk();
    return player;
  }

  void wait_for_disk() {
    const auto finished = std::make_shared<std::promise<void>>();
    const std::future<void> future = finished->get_future();
    disk_thread.post_task([finished] { finished->set_value(); });
    future.wait();
  }

  // Returns 0 if no frame is due.
  double measure_frame(audio::PromptPlayer& player) const {
    const auto frame = player.take_due_frame(800, now);
    return frame ? measure_frequency(frame->samples) : 0;
  }

  // Returns a file with 1 s of noise, which needs the highest bit rate, 3 s of silence, and 1 s of 500 Hz.
  std::string encode_file(int format) {
    const std::filesystem::path path = directory.get_path() / "encoded";
    {
      SndfileHandle file(path.c_str(), SFM_WRITE, format, 1, 44100);
      int mode = SF_BITRATE_MODE_VARIABLE;
      file.command(SFC_SET_BITRATE_MODE, &mode, sizeof(mode));
      audio::Samples samples(5 * 44100);
      std::ranges::generate_n(samples.begin(), 44100, [value = 1U]() mutable {
        return static_cast<std::int16_t>((value = value * 1'103'515'245 + 12'345) >> 16);
      });
      std::ranges::copy(generate_sine(500, 44100, 44100), samples.end() - 44100);
      file.write(samples.data(), std::ssize(samples));
    }
    std::ifstream stream(path, std::ios::binary);
    return {std::istreambuf_iterator<char>(stream), {}};
  }

  // Returns the samples of a file with `content`.
  audio::Samples decode_file(const std::string& content) {
    directory.write_file("prompt", content);
    const audio::SharedFile file = get_value_or_throw(audio::PromptFile::open_file(directory.get_path(), "prompt"));
    file->decode_all_blocks();
    return {file->get_decoded_samples().begin(), file->get_decoded_samples().end()};
  }

  TimePoint now{1h};
  TemporaryDirectory directory;
  audio::DiskThread disk_thread;
  std::optional<audio::PromptLibrary> library{std::in_place, directory.get_path(), disk_thread};
};

TEST_F(PromptTest, PlaysAFileThatIsInstalledAfterAFailure) {
  std::array players{start_player("menu.wav"), start_player("menu.wav")};
  for (auto& player : players) EXPECT_FALSE(player.poll_status(now).value());
  write_tone("menu.wav", 500, 1s);
  EXPECT_FALSE(start_player("menu.wav").poll_status(now).value()) << "the file is tried at most once per second";
  now += 1s;
  for (auto& player : players) player.poll_status(now);
  wait_for_disk();
  for (auto& player : players) EXPECT_NEAR(measure_frame(player), 500, 20);
  for (auto& player : players) EXPECT_TRUE(player.poll_status(now + 1s).value());
}

TEST_F(PromptTest, PlaysSixMinutesOfStereoAt48KilohertzFromTheStartWithoutWaitingForTheEnd) {
  {
    SndfileHandle file((directory.get_path() / "music.wav").c_str(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 2,
                       48000);
    // At twice the rate, consecutive samples serve as the two channels.
    const std::array parts{generate_sine(500, 96000, 96000), generate_sine(1000, 96000, 96000)};
    for (int second = 0; second < 360; ++second) file.write(parts[second == 359 ? 1 : 0].data(), 96000);
  }
  audio::PromptPlayer player = start_player("music.wav");
  const audio::SharedFile file = library->get_prompt("music.wav", now)->file.value();
  EXPECT_EQ(file->get_sample_count(), 360U * audio::kSampleRate);
  EXPECT_TRUE(player.poll_status(now).value());
  EXPECT_NEAR(measure_frame(player), 500, 20);
  EXPECT_LT(file->get_decoded_samples().size(), file->get_sample_count());

  now += 359500ms;
  net::EventLoop loop;
  double frequency = 0;
  run_until(
      loop, [&] { return (frequency += measure_frame(player)) != 0; }, 60s);
  EXPECT_NEAR(frequency, 1000, 20);
}

TEST_F(PromptTest, ReadsAllAudioOfAFileWhoseWriterNeverUpdatedTheHeader) {
  for (const auto& [riff_size, data_size] : std::vector<std::pair<std::uint32_t, std::uint32_t>>{
           {0, 0}, {8, 0}, {36, 0}, {8036, 0}, {0, 8000}, {196, 160}, {0x7fffffff, 0x7fffffff}, {~0U, ~0U}}) {
    SCOPED_TRACE(fmt::format("RIFF size {}, data size {}", riff_size, data_size));
    const audio::Samples samples = read_audio_file(directory.write_file("a.wav", format_wav(riff_size, data_size)));
    EXPECT_THAT(samples, testing::SizeIs(audio::kSampleRate));
    EXPECT_NEAR(measure_frequency(samples), 500, 2);
  }
}

TEST_F(PromptTest, DoesNotPlayMetadataAfterTheAudio) {
  for (const std::string& trailer : {"LIST" + format_size(4) + "INFO", "TAG" + std::string(125, ' ')}) {
    EXPECT_THAT(read_audio_file(directory.write_file("a.wav", format_wav(8036, 8000) + trailer)),
                testing::SizeIs(audio::kSampleRate));
  }
}

TEST_F(PromptTest, NamesTheReasonForAnUnusableFile) {
  directory.write_file("empty.wav", format_wav(36, 0).substr(0, 44));
  directory.write_file("text.wav", "This is not audio.");
  resize_file(directory.write_file("long.wav", format_wav(0, 0)), audio::count_samples(71min));
  for (const auto& [name, reason] : {std::pair{"empty.wav", "contains no audio"},
                                     {"text.wav", "Format not recognised"},
                                     {"long.wav", "longer than 70 minutes"},
                                     {"absent.wav", "no such file"},
                                     {"..", "not inside"},
                                     {"/outside.wav", "not inside"},
                                     {"../outside.wav", "not inside"}}) {
    const Result<> status = start_player(name).poll_status(now).value();
    ASSERT_FALSE(status) << name;
    EXPECT_THAT(status.error(), testing::AllOf(testing::HasSubstr(name), testing::HasSubstr(reason)));
  }
}

TEST_F(PromptTest, OpensOnlyPathsInsideTheDirectory) {
  const TemporaryDirectory outside;
  const std::filesystem::path& path = directory.get_path();
  const std::string outside_file = outside.write_file("a.wav", format_wav(8036, 8000));
  create_directory(path / "en");
  copy_file(outside_file, path / "en/a.wav");
  create_directory_symlink(outside.get_path(), path / "outside");
  for (const std::string& name : {std::string("en/a.wav"), (path / "en/a.wav").string()}) {
    EXPECT_TRUE(start_player(name).poll_status(now).value()) << name;
  }
  for (const std::string& name :
       {outside_file, std::string("outside/a.wav"), path.string() + "/" + outside_file, path.string() + "x/en/a.wav",
        (path / ".." / outside.get_path().filename() / "a.wav").string()}) {
    const Result<> status = start_player(name).poll_status(now).value();
    ASSERT_FALSE(status) << name;
    EXPECT_THAT(status.error(), testing::HasSubstr("not inside"));
  }
}

TEST_F(PromptTest, GivesAReplacedFileOnlyToNewCalls) {
  write_tone("menu.wav", 500, 1s);
  library.emplace(directory.get_path(), disk_thread);
  audio::PromptPlayer old_player = start_player("menu.wav");
  write_tone("menu.wav", 1000, 2s);
  now += 1s;
  // This call starts the check for a change.
  start_player("menu.wav");
  now += 1s;
  audio::PromptPlayer new_player = start_player("menu.wav");
  EXPECT_NEAR(measure_frame(old_player), 500, 20);
  EXPECT_NEAR(measure_frame(new_player), 1000, 20);
}

TEST_F(PromptTest, PreloadedFileDoesNotWaitForTheDiskThread) {
  write_tone("music.wav", 500, 10s, 44100);
  library.emplace(directory.get_path(), disk_thread);
  std::promise<void> release;
  ASSERT_TRUE(disk_thread.post_task([future = release.get_future().share()] { future.wait(); }));
  EXPECT_TRUE(library->get_prompt("music.wav", now)->is_ready);
  release.set_value();
  audio::PromptPlayer player = start_player("music.wav", 5s);
  EXPECT_NEAR(measure_frame(player), 500, 20);
}

TEST_F(PromptTest, PreloadsAFileThatIsInstalledLater) {
  write_tone("music.wav", 500, 1s);
  const auto is_preloaded = [&] {
    std::shared_ptr<const audio::Prompt> prompt = library->get_prompt("music.wav", now);
    wait_for_disk();
    const std::weak_ptr file = std::exchange(prompt, nullptr)->file.value();
    return !file.expired();
  };
  net::EventLoop loop;
  EXPECT_TRUE(run_until(loop, is_preloaded, 5s));
}

TEST_F(PromptTest, PreloadsTheLargestFilesUpToTheSizeLimit) {
  for (const int duration_s : {1, 3, 2}) write_tone(fmt::format("{}.wav", duration_s), 500, duration_s * 1s);
  directory.write_file("notes.txt", std::string(100000, 'x'));
  create_directory(directory.get_path() / "subdirectory");
  audio::PromptCache cache(directory.get_path());
  const auto files = cache.load_largest_files(4 * audio::kSampleRate * sizeof(std::int16_t), {});
  EXPECT_THAT(files, testing::ElementsAre(cache.open_file("3.wav").value(), cache.open_file("2.wav").value()));
  EXPECT_EQ(cache.open_file("1.wav").value().use_count(), 1);
  remove(directory.get_path() / "3.wav");
  EXPECT_FALSE(cache.open_file("3.wav"));
}

// A re-pinned call waits while its file is read and resampled, which can exceed the deadline of P3.
TEST_F(PromptTest, OnlyAFileBeyondThePreloadLimitWaitsForTheDiskThread) {
  library.reset();
  // Each is a sparse file of 50 minutes, and takes 46 MiB once it is decoded.
  for (const char* name : {"first.wav", "second.wav", "third.wav"}) {
    constexpr std::uint32_t kDataSize = 3000 * audio::kSampleRate;
    directory.write_file(name, format_wav(kDataSize + 36, kDataSize));
    resize_file(directory.get_path() / name, kDataSize + 44);
  }
  write_tone("music.wav", 500, 10s, 44100);
  library.emplace(directory.get_path(), disk_thread);
  std::promise<void> release;
  ASSERT_TRUE(disk_thread.post_task([future = release.get_future().share()] { future.wait(); }));
  for (const char* name : {"first.wav", "second.wav", "third.wav"})
    EXPECT_TRUE(library->get_prompt(name, now)->is_ready);
  const auto prompt = library->get_prompt("music.wav", now);
  EXPECT_FALSE(prompt->is_ready);
  release.set_value();
  wait_for_disk();
  EXPECT_TRUE(prompt->is_ready && prompt->file);
}

// An encoder that writes to a pipe omits that header.
TEST_F(PromptTest, PlaysAllOfAnMp3WithAVariableBitRateAndNoXingHeader) {
  std::string content = encode_file(SF_FORMAT_MPEG | SF_FORMAT_MPEG_LAYER_III);
  EXPECT_EQ(decode_file(content).size(), 40'000U);
  content.erase(0, content.find(content.substr(0, 2), content.find("Xing")));
  const audio::Samples samples = decode_file(content);
  ASSERT_NEAR(samples.size(), 40'000, 800);
  EXPECT_NEAR(measure_frequency({samples.begin() + 35'000, samples.begin() + 39'000}), 500, 10);
}

// An encoder that writes to a pipe leaves the sample count of STREAMINFO at 0.
TEST_F(PromptTest, PlaysAFlacFileWithoutALength) {
  constexpr std::size_t kSampleCountOffset = 22;
  std::string content = encode_file(SF_FORMAT_FLAC | SF_FORMAT_PCM_16);
  const audio::Samples expected = decode_file(content);
  EXPECT_EQ(decode_file(content.replace(kSampleCountOffset, 4, 4, '\0')), expected);
}

TEST_F(PromptTest, PreloadsAFileInASubdirectoryUnderEachOfItsNames) {
  create_directory(directory.get_path() / "music");
  write_tone("music/hold.wav", 500, 1s);
  audio::PromptCache cache(directory.get_path());
  const std::vector<audio::SharedFile> files = cache.load_largest_files(1 << 20, {});
  ASSERT_EQ(files.size(), 1U);
  for (const char* name : {"music/hold.wav", "./music//hold.wav"}) EXPECT_EQ(cache.get_open_file(name), files[0]);
  EXPECT_EQ(cache.get_open_file("music/../music/hold.wav"), nullptr);
}

}  // namespace
}  // namespace pomona::test
