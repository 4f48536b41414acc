#include <gmock/gmock.h>

#include <future>

#include "audio/prompt_player.hpp"
#include "tests/lab_engine/audio_signals.hpp"
#include "tests/support/loopback.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::test {
namespace {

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

  TimePoint now{1h};
  TemporaryDirectory directory;
  audio::DiskThread disk_thread;
  std::optional<audio::PromptLibrary> library{std::in_place, directory.get_path(), disk_thread};
};

TEST_F(PromptTest, PlaysAFileThatIsInstalledAfterAFailure) {
  std::array players{start_player("menu.wav"), start_player("menu.wav")};
  for (auto& player : players) EXPECT_TRUE(player.take_due_error(now));
  write_tone("menu.wav", 500, 1s);
  EXPECT_TRUE(start_player("menu.wav").take_due_error(now)) << "the file is tried at most once per second";
  now += 1s;
  for (auto& player : players) player.take_due_error(now);
  wait_for_disk();
  for (auto& player : players) EXPECT_NEAR(measure_frame(player), 500, 20);
  for (auto& player : players) EXPECT_FALSE(player.take_due_error(now + 1s));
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
  EXPECT_TRUE(library->get_prompt("music.wav", now)->is_loaded);
  release.set_value();
  audio::PromptPlayer player = start_player("music.wav", 5s);
  EXPECT_NEAR(measure_frame(player), 500, 20);
}

TEST_F(PromptTest, PreloadsAFileThatIsInstalledLater) {
  write_tone("music.wav", 500, 1s);
  const auto is_preloaded = [&] {
    std::shared_ptr<const audio::Prompt> prompt = library->get_prompt("music.wav", now);
    wait_for_disk();
    const std::weak_ptr samples = std::exchange(prompt, nullptr)->samples;
    return !samples.expired();
  };
  net::EventLoop loop;
  EXPECT_TRUE(run_until(loop, is_preloaded, 5s));
}

TEST_F(PromptTest, PreloadsTheLargestFilesUpToTheSizeLimit) {
  for (const int duration_s : {1, 3, 2}) write_tone(fmt::format("{}.wav", duration_s), 500, duration_s * 1s);
  directory.write_file("notes.txt", std::string(100000, 'x'));
  create_directory(directory.get_path() / "subdirectory");
  audio::PromptCache cache(directory.get_path());
  const auto files = cache.get_largest_files(4 * audio::kSampleRate * sizeof(std::int16_t), {});
  EXPECT_THAT(files, testing::ElementsAre(cache.get_samples("3.wav").value(), cache.get_samples("2.wav").value()));
  EXPECT_EQ(cache.get_samples("1.wav").value().use_count(), 1);
  remove(directory.get_path() / "3.wav");
  EXPECT_FALSE(cache.get_samples("3.wav"));
}

}  // namespace
}  // namespace pomona::test
