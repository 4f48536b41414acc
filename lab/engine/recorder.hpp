#pragma once

#include <filesystem>

#include "audio/audio_codec.hpp"
#include "audio/disk_thread.hpp"
#include "engine/application.hpp"

namespace pomona::lab {

// Returns "CALL.legN.OFFSETms.PIN_TOKEN.wav", so that the parts of a recording sort by their offset into the call.
// CALL is the call identifier, percent-encoded and shortened.
std::string make_recording_name(const engine::SessionDescription& description, std::size_t leg_index, TimePoint now);

// Writes one stream to a WAV file that is valid at every moment; a crash loses the last 100 ms at most.
class Recorder {
 public:
  Recorder(const std::filesystem::path& path, audio::DiskThread& disk_thread, TimePoint now);
  Recorder(const Recorder&) = delete;
  ~Recorder();

  // Appends `samples`, after silence if the stream has paused.
  void append_samples(const audio::Samples& samples, TimePoint now);

 private:
  struct File;

  void flush_samples(std::shared_ptr<File> file);

  audio::DiskThread& disk_thread_;
  std::shared_ptr<File> file_;
  TimePoint start_time_;
  // The position of `pending_` in the file, in samples.
  std::int64_t position_ = 0;
  audio::Samples pending_;
  bool has_reported_overflow_ = false;
};

}  // namespace pomona::lab
