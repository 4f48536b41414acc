#pragma once

#include "engine/application.hpp"
#include "recording/file_writer.hpp"

namespace pomona::service {

// A text file with a line for each session of a media thread that starts or stops. Unlike the process's log, it loses
// no line in a burst or when the process is killed. docs/engine.md gives the format.
class SessionLog {
 public:
  static constexpr std::string_view kExtension = ".sessions";

  explicit SessionLog(recording::FileWriter& writer);

  void record_start(engine::SessionIndex index, const proto::Call& call);
  void record_stop(engine::SessionIndex index);

 private:
  void append_line(std::string_view text);

  recording::FileWriter& writer_;
  std::shared_ptr<recording::FileWriter::File> file_;
};

}  // namespace pomona::service
