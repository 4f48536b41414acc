// Structured logging in logfmt. Log through spdlog's default logger, with key=value pairs that start with `event`,
// and format text from outside the process with {:?}, which quotes and escapes it:
//
//   spdlog::info("event=engine_up engine={:?} capacity={}", name, capacity);
#pragma once

#include <spdlog/spdlog.h>

#include "common/result.hpp"
#include "common/time.hpp"

namespace pomona::net {

// Parses debug, info, warning or error.
Result<spdlog::level::level_enum> parse_log_level(std::string_view text);

// While it exists, the default logger writes "time=... level=... MESSAGE" lines to standard error from a background
// thread. If standard error blocks, the oldest queued lines are dropped; a thread that logs never waits for it.
// The destructor waits for it for about 300 ms at most. It also makes the process ignore SIGPIPE.
class LoggingScope {
 public:
  explicit LoggingScope(spdlog::level::level_enum level = spdlog::level::info);
  ~LoggingScope();
  LoggingScope(const LoggingScope&) = delete;
  LoggingScope& operator=(const LoggingScope&) = delete;
};

std::size_t get_dropped_log_line_count();

// Limits a log line that a remote host can provoke to one in 10 s.
class LogThrottle {
 public:
  bool try_acquire() {
    const TimePoint now = Clock::now();
    if (now < next_time_) return false;
    next_time_ = now + 10s;
    return true;
  }

 private:
  TimePoint next_time_;
};

}  // namespace pomona::net
