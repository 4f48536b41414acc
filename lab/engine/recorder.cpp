#include "lab/engine/recorder.hpp"

#include <spdlog/spdlog.h>

#include <sndfile.hh>

#include "audio/recording_space.hpp"
#include "engine/file_names.hpp"

namespace pomona::lab {
namespace {

// A shorter lag is jitter, and inserts no silence.
constexpr std::int64_t kMaxLagSampleCount = audio::count_samples(200ms);

}  // namespace

std::string make_recording_name(const engine::SessionDescription& description, std::size_t leg_index, TimePoint now) {
  return fmt::format("{}.leg{}.{:09}ms.{:016x}.wav", engine::encode_call_id(description.call.id()), leg_index,
                     (now - description.start_time) / 1ms, to_underlying(description.address.pin_token));
}

// Only the disk thread changes it.
struct Recorder::File {
  std::filesystem::path path;
  SndfileHandle handle;
  std::int64_t sample_count = 0;
  std::atomic<bool> is_created = false;
  // `error` may be read once this is set.
  std::atomic<bool> has_failed = false;
  std::string error;

  void create_file() {
    if (const Result<> space = audio::check_recording_space(path.parent_path(), 1); !space) {
      return set_error(space.error());
    }
    handle = SndfileHandle(path.c_str(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, audio::kSampleRate);
    if (handle.error() != 0) return set_write_error();
    handle.command(SFC_SET_UPDATE_HEADER_AUTO, nullptr, SF_TRUE);
    is_created = true;
  }

  void write_at(std::int64_t position, const audio::Samples& samples) {
    while (sample_count < position)
      write_samples(audio::Samples(std::min<std::int64_t>(position - sample_count, audio::kSampleRate)));
    write_samples(samples);
  }

  void write_samples(const audio::Samples& samples) {
    sample_count += std::ssize(samples);
    if (!has_failed && handle.write(samples.data(), std::ssize(samples)) != std::ssize(samples)) set_write_error();
  }

  void set_write_error() {
    set_error(fmt::format("service.record: cannot write in {}: {}", path.parent_path().string(), handle.strError()));
  }

  void set_error(const std::string& reason) {
    spdlog::error("event=recording_failed path={:?} reason={:?}", path.string(), reason);
    error = reason;
    has_failed = true;
  }
};

Recorder::Recorder(const std::filesystem::path& path, audio::DiskThread& disk_thread, TimePoint now)
    : disk_thread_(disk_thread), file_(std::make_shared<File>()), start_time_(now) {
  file_->path = path;
  post_task([file = file_] { file->create_file(); });
}

// The task holds the last reference, so the disk thread closes the file.
Recorder::~Recorder() {
  post_task([file = std::move(file_)] {});
}

void Recorder::append_samples(const audio::Samples& samples, TimePoint now) {
  const std::int64_t arrival_position = audio::count_samples(now - start_time_);
  if (arrival_position - position_ > kMaxLagSampleCount) position_ = arrival_position;
  post_task([file = file_, position = position_, samples] { file->write_at(position, samples); });
  position_ += std::ssize(samples);
}

const std::string& Recorder::get_path() const { return file_->path.native(); }

std::optional<Result<>> Recorder::get_status() const {
  if (has_overflowed_) return make_error("service.record: the disk queue is full");
  if (file_->has_failed) return tl::make_unexpected(file_->error);
  return has_created_file() ? std::optional(Result<>{}) : std::nullopt;
}

bool Recorder::has_created_file() const { return file_->is_created; }

void Recorder::post_task(std::function<void()> task) { has_overflowed_ |= !disk_thread_.post_task(std::move(task)); }

}  // namespace pomona::lab
