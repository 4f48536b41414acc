#pragma once

#include <filesystem>

#include "audio/audio_codec.hpp"
#include "audio/disk_thread.hpp"
#include "common/result.hpp"
#include "engine/application.hpp"

namespace pomona::lab {

// Returns "CALL.legN.OFFSETms.PIN_TOKEN.wav", so that the parts of a recording sort by their offset into the call.
// CALL is the call identifier, percent-encoded and shortened.
std::string make_recording_name(const engine::SessionDescription& description, std::size_t leg_index, TimePoint now);

// Writes one stream to a WAV file that is valid at every moment; a crash loses only what waits for the disk thread.
class Recorder {
 public:
  Recorder(const std::filesystem::path& path, audio::DiskThread& disk_thread, TimePoint now);
  Recorder(const Recorder&) = delete;
  ~Recorder();

  // Appends `samples`, after silence if the stream has paused.
  void append_samples(const audio::Samples& samples, TimePoint now);

  const std::string& get_path() const;
  // Returns whether every write has succeeded, or nothing until the file has been created.
  std::optional<Result<>> get_status() const;
  bool has_created_file() const;

 private:
  struct File;

  void post_task(std::function<void()> task);

  audio::DiskThread& disk_thread_;
  std::shared_ptr<File> file_;
  TimePoint start_time_;
  // Of the next sample in the file.
  std::int64_t position_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace pomona::lab
