#include "audio/prompt_library.hpp"

#include <spdlog/spdlog.h>

#include <cmath>
#include <condition_variable>
#include <numbers>

namespace pomona::audio {
namespace {

// 2.3 hours of audio.
constexpr std::size_t kMaxPreloadedSize = 128 << 20;
constexpr Duration kRefreshInterval = 1s;

Samples generate_tone() {
  constexpr double kFrequency = 440;
  constexpr double kAmplitude = 8000;
  Samples samples(kSampleRate);
  for (int index = 0; index < kSampleRate; ++index) {
    samples[index] = kAmplitude * std::sin(2 * std::numbers::pi * kFrequency * index / kSampleRate);
  }
  return samples;
}

// Holds `files`, and replaces them as the directory changes.
void refresh_files(const std::stop_token& stop_token, PromptCache& cache, std::vector<SharedSamples> files) {
  pthread_setname_np(pthread_self(), "prompts");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop_token, kRefreshInterval, [&] { return stop_token.stop_requested(); })) {
    files = cache.get_largest_files(kMaxPreloadedSize, stop_token);
  }
}

}  // namespace

PromptLibrary::PromptLibrary(const std::filesystem::path& directory, DiskThread& disk_thread)
    : cache_(std::make_shared<PromptCache>(directory)), disk_thread_(disk_thread) {
  tone_->samples = std::make_shared<const Samples>(generate_tone());
  tone_->is_loaded = true;
  if (directory.empty()) return;
  preload_thread_ = std::jthread(refresh_files, std::ref(*cache_), cache_->get_largest_files(kMaxPreloadedSize, {}));
}

std::shared_ptr<const Prompt> PromptLibrary::get_prompt(const std::string& name, TimePoint now) {
  if (name.empty()) return tone_;
  std::shared_ptr<Prompt> prompt = prompts_[name].lock();
  if (prompt && (!prompt->is_loaded || now - prompt->request_time < kRefreshInterval)) return prompt;
  std::erase_if(prompts_, [](const auto& entry) { return entry.second.expired(); });

  prompts_[name] = prompt = std::make_shared<Prompt>();
  prompt->request_time = now;
  prompt->samples = cache_->get_loaded_samples(name);
  if (prompt->samples) {
    // The disk thread may be busy with another file, so its check for a change serves only later calls.
    prompt->is_loaded = true;
    std::ignore = disk_thread_.post_task([name, cache = cache_] { std::ignore = cache->get_samples(name); });
    return prompt;
  }
  const auto finish_loading = [prompt, name](const Result<SharedSamples>& samples) {
    if (samples) {
      prompt->samples = *samples;
    } else {
      spdlog::error("event=prompt_failed prompt={:?} reason={:?}", name, samples.error());
      prompt->error = fmt::format("service.prompt: cannot load {:?}: {}", name, samples.error());
    }
    prompt->is_loaded = true;
  };
  if (!disk_thread_.post_task([=, cache = cache_] { finish_loading(cache->get_samples(name)); })) {
    finish_loading(make_error("the disk queue is full"));
  }
  return prompt;
}

}  // namespace pomona::audio
