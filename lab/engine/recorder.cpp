#include "lab/engine/recorder.hpp"

#include <spdlog/spdlog.h>

#include <sndfile.hh>

#include "engine/file_names.hpp"

namespace pomona::lab {
namespace {

constexpr std::int64_t kFlushSampleCount = audio::count_samples(100ms);
// A shorter lag is jitter, and inserts no silence.
constexpr std::int64_t kMaxLagSampleCount = audio::count_samples(200ms);

}  // namespace

std::string make_recording_name(const engine::SessionDescription& description, std::size_t leg_index, TimePoint now) {
  return fmt::format("{}.leg{}.{:09}ms.{:016x}.wav", engine::encode_call_id(description.call.id()), leg_index,
                     (now - description.start_time) / 1ms, to_underlying(description.address.pin_token));
}

// Used on the disk thread only.
struct Recorder::File {
  std::filesystem::path path;
  std::optional<SndfileHandle> handle;
  std::int64_t sample_count = 0;
  bool has_failed = false;

  void write_at(std::int64_t position, const audio::Samples& samples) {
    if (!handle) handle.emplace(path.c_str(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, audio::kSampleRate);
    while (sample_count < position)
      write_samples(audio::Samples(std::min<std::int64_t>(position - sample_count, audio::kSampleRate)));
    write_samples(samples);
    if (!has_failed) handle->command(SFC_UPDATE_HEADER_NOW, nullptr, 0);
  }

  void write_samples(const audio::Samples& samples) {
    sample_count += std::ssize(samples);
    if (has_failed || handle->write(samples.data(), std::ssize(samples)) == std::ssize(samples)) return;
    has_failed = true;
    spdlog::error("event=recording_failed path={:?} reason={:?}", path.string(), handle->strError());
  }
};

Recorder::Recorder(const std::filesystem::path& path, audio::DiskThread& disk_thread, TimePoint now)
    : disk_thread_(disk_thread), file_(std::make_shared<File>(File{path})), start_time_(now) {}

// The task holds the last reference, so the disk thread closes the file.
Recorder::~Recorder() { flush_samples(std::move(file_)); }

void Recorder::append_samples(const audio::Samples& samples, TimePoint now) {
  const std::int64_t arrival_position = audio::count_samples(now - start_time_);
  if (arrival_position - position_ - std::ssize(pending_) > kMaxLagSampleCount) {
    flush_samples(file_);
    position_ = arrival_position;
  }
  pending_.insert(pending_.end(), samples.begin(), samples.end());
  if (std::ssize(pending_) >= kFlushSampleCount) flush_samples(file_);
}

void Recorder::flush_samples(std::shared_ptr<File> file) {
  const std::int64_t position = std::exchange(position_, position_ + std::ssize(pending_));
  const bool is_queued = disk_thread_.post_task(
      [file = std::move(file), position, samples = std::exchange(pending_, {})] { file->write_at(position, samples); });
  if (!is_queued && !std::exchange(has_reported_overflow_, true)) {
    spdlog::error("event=recording_incomplete reason=\"the disk queue is full\"");
  }
}

}  // namespace pomona::lab
