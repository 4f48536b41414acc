#include "net/logging.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>

#include <climits>
#include <csignal>

namespace pomona::net {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 2048;
constexpr Duration kExitFlushTimeout = 250ms;
constexpr int kPollTimeoutMs = 50;

// Writes to standard error only when that cannot block, so that the wait for a stalled reader can be ended.
class StandardErrorSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // If standard error is still blocked at `deadline`, all further output of the process is discarded.
  void set_deadline(TimePoint deadline) { deadline_ = deadline; }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    for (std::size_t offset = 0; offset < line.size();) {
      pollfd descriptor{.fd = STDERR_FILENO, .events = POLLOUT};
      if (poll(&descriptor, 1, kPollTimeoutMs) > 0) {
        const auto size = write(STDERR_FILENO, &line[offset], std::min<std::size_t>(line.size() - offset, PIPE_BUF));
        if (size < 0) return;
        offset += size;
      } else if (Clock::now() >= deadline_.load() && dup2(open("/dev/null", O_WRONLY), STDERR_FILENO) < 0) {
        return;
      }
    }
  }
  void flush_() override {}

  std::atomic<TimePoint> deadline_ = TimePoint::max();
};

void install_logger(const std::shared_ptr<spdlog::logger>& logger, spdlog::level::level_enum level) {
  logger->set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);
  logger->set_level(level);
  spdlog::set_default_logger(logger);
}

}  // namespace

Result<spdlog::level::level_enum> parse_log_level(std::string_view text) {
  const spdlog::level::level_enum level = spdlog::level::from_str(std::string(text));
  if (level >= spdlog::level::debug && level <= spdlog::level::err) return level;
  return make_error("expected debug, info, warning or error, got {:?}", text);
}

LoggingScope::LoggingScope(spdlog::level::level_enum level) {
  // The reader of standard error may go away.
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::init_thread_pool(kMaxQueuedLineCount, 1);
  install_logger(
      std::make_shared<spdlog::async_logger>("", std::make_shared<StandardErrorSink>(), spdlog::thread_pool(),
                                             spdlog::async_overflow_policy::overrun_oldest),
      level);
}

LoggingScope::~LoggingScope() {
  const auto sink = std::static_pointer_cast<StandardErrorSink>(spdlog::default_logger()->sinks().front());
  sink->set_deadline(Clock::now() + kExitFlushTimeout);
  install_logger(std::make_shared<spdlog::logger>("", sink), spdlog::get_level());
  // Releasing the thread pool writes the queued lines.
  spdlog::details::registry::instance().set_tp(nullptr);
}

std::size_t get_dropped_log_line_count() {
  const auto thread_pool = spdlog::thread_pool();
  return thread_pool ? thread_pool->overrun_counter() : 0;
}

}  // namespace pomona::net
