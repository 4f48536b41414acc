#pragma once

#include "replication/journal.hpp"

namespace pomona::witness {

// Logs the end of a journal's load, and when its writes fail or resume.
class JournalLogger {
 public:
  explicit JournalLogger(GroupId group) : group_(group) {}

  void log_changes(const replication::JournalStatus& status, TimePoint now);

 private:
  const GroupId group_;
  std::optional<TimePoint> load_start_time_;
  bool is_loaded_ = false;
  bool has_write_error_ = false;
};

}  // namespace pomona::witness
