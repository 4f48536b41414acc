#pragma once

#include "common/result.hpp"
#include "engine/application.hpp"

namespace pomona::engine {

// Turns the status of one session into the reports that MediaOutput::report_result requires.
class ResultReporter {
 public:
  static constexpr Duration kErrorInterval = 1s;
  // A shorter delay is less than one packet, and does not justify a log entry.
  static constexpr Duration kMinPromptDelay = 20ms;

  // Call it for start_session and update_session.
  void set_description(const SessionDescription& description) {
    result_.address = description.address;
    result_.version = description.version;
    result_.prompt_start_time.reset();
    service_start_time_ = description.start_time;
    has_prompt_file_ = !description.call.service().prompt().empty();
    is_due_ = true;
  }

  // Ignores a `path` that it already has.
  void add_recording(const std::string& path) {
    if (std::ranges::count(result_.recording_paths, path) != 0) return;
    result_.recording_paths.push_back(path);
    is_due_ = has_new_recording_ = true;
  }

  // Call it instead of report_status while the status is not known.
  void report_recordings(MediaOutput& output) {
    if (!std::exchange(has_new_recording_, false)) return;
    output.report_result({.address = result_.address, .recording_paths = result_.recording_paths});
  }

  // Call it after each frame of a prompt, with the time of the prompt's first sample.
  void set_prompt_start_time(TimePoint start_time) {
    if (!has_prompt_file_ || result_.prompt_start_time || start_time < service_start_time_ + kMinPromptDelay) return;
    result_.prompt_start_time = start_time;
    is_due_ = true;
  }

  // Call it before each report_status. Progress that is not empty is reported each time, because a report can be lost.
  void set_playback_progress(PlaybackProgress progress) {
    result_.playback_progress = std::move(progress);
    is_due_ |= !result_.playback_progress.is_empty();
  }

  // Call it when `status` changes, and at least once per kErrorInterval while it is an error.
  void report_status(const Result<>& status, TimePoint now, MediaOutput& output) {
    const bool has_changed = status.has_value() == result_.error.has_value();
    if (!std::exchange(is_due_, false) && !has_changed && (status || now < report_time_ + kErrorInterval)) return;
    report_time_ = now;
    has_new_recording_ = false;
    result_.error = status ? std::nullopt : std::optional(status.error());
    output.report_result(result_);
  }

 private:
  SessionResult result_;
  TimePoint service_start_time_;
  TimePoint report_time_;
  // The default tone has no position to preserve.
  bool has_prompt_file_ = false;
  bool is_due_ = false;
  bool has_new_recording_ = false;
};

}  // namespace pomona::engine
