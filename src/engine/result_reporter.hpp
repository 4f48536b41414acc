#pragma once

#include "common/result.hpp"
#include "engine/application.hpp"

namespace pomona::engine {

// Turns the status of one session into the reports that MediaOutput::report_result requires.
class ResultReporter {
 public:
  static constexpr Duration kErrorInterval = 1s;

  // Call it for start_session and update_session.
  void set_description(const SessionDescription& description) {
    result_.address = description.address;
    result_.version = description.version;
    is_due_ = true;
  }

  // Ignores a `path` that it already has.
  void add_recording(const std::string& path) {
    if (std::ranges::count(result_.recording_paths, path) != 0) return;
    result_.recording_paths.push_back(path);
    is_due_ = true;
  }

  // Call it when `status` changes, and at least once per kErrorInterval while it is an error.
  void report_status(const Result<>& status, TimePoint now, MediaOutput& output) {
    const bool has_changed = status.has_value() == result_.error.has_value();
    if (!std::exchange(is_due_, false) && !has_changed && (status || now < report_time_ + kErrorInterval)) return;
    report_time_ = now;
    result_.error = status ? std::nullopt : std::optional(status.error());
    output.report_result(result_);
  }

 private:
  SessionResult result_;
  TimePoint report_time_;
  bool is_due_ = false;
};

}  // namespace pomona::engine
