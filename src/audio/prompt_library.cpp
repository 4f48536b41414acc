#include "audio/prompt_library.hpp"

#include <spdlog/spdlog.h>

#include <condition_variable>

namespace pomona::audio {
namespace {

// 2.3 hours of audio.
constexpr std::size_t kMaxPreloadedSize = 128 << 20;
constexpr Duration kRefreshInterval = 1s;

// Each block is a task of its own, so that a long file delays no other call. Stops when nothing else holds `file`.
void decode_remaining_blocks(const std::weak_ptr<PromptFile>& file, DiskThread& disk_thread) {
  if (const SharedFile held_file = file.lock(); !held_file || !held_file->decode_block()) return;
  disk_thread.post_continuation([file, &disk_thread] { decode_remaining_blocks(file, disk_thread); });
}

// Holds `files`, and replaces them as the directory changes.
void refresh_files(const std::stop_token& stop_token, PromptCache& cache, std::vector<SharedFile> files) {
  pthread_setname_np(pthread_self(), "prompts");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop_token, kRefreshInterval, [&] { return stop_token.stop_requested(); })) {
    files = cache.load_largest_files(kMaxPreloadedSize, stop_token);
  }
}

}  // namespace

PromptLibrary::PromptLibrary(const std::filesystem::path& directory, DiskThread& disk_thread)
    : cache_(std::make_shared<PromptCache>(directory)), disk_thread_(disk_thread) {
  if (directory.empty()) return;
  path_prefix_ = (absolute(directory) / "").lexically_normal();
  preload_thread_ = std::jthread(refresh_files, std::ref(*cache_), cache_->load_largest_files(kMaxPreloadedSize, {}));
}

std::shared_ptr<const Prompt> PromptLibrary::get_prompt(const std::string& path, TimePoint now) {
  const std::string name = path.substr(path.starts_with(path_prefix_) ? path_prefix_.size() : 0);
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Prompt> prompt = prompts_[name].lock();
  if (prompt && (!prompt->is_ready || now - prompt->request_time < kRefreshInterval)) return prompt;
  std::erase_if(prompts_, [](const auto& entry) { return entry.second.expired(); });

  prompts_[name] = prompt = std::make_shared<Prompt>();
  prompt->request_time = now;
  prompt->file = cache_->get_open_file(name);
  // The disk thread may be busy, so its check for a change serves only later calls.
  prompt->is_ready = *prompt->file != nullptr;
  const auto publish_file = [prompt, name](const Result<SharedFile>& file) {
    if (prompt->is_ready) return;
    if (!file) spdlog::error("event=prompt_failed prompt={:?} reason={:?}", name, file.error());
    prompt->file = file;
    prompt->is_ready = true;
  };
  const bool is_queued = disk_thread_.post_task([name, publish_file, cache = cache_, &disk_thread = disk_thread_] {
    const Result<SharedFile> file = cache->open_file(name);
    publish_file(file);
    if (file) decode_remaining_blocks(*file, disk_thread);
  });
  if (!is_queued) publish_file(make_error("the disk queue is full"));
  return prompt;
}

}  // namespace pomona::audio
