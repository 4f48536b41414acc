#include "net/logging.hpp"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <csignal>

namespace pomona::net {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 2048;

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
      std::make_shared<spdlog::async_logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>(),
                                             spdlog::thread_pool(), spdlog::async_overflow_policy::overrun_oldest),
      level);
}

LoggingScope::~LoggingScope() {
  install_logger(std::make_shared<spdlog::logger>("", spdlog::default_logger()->sinks().front()), spdlog::get_level());
  // Releasing the thread pool writes the queued lines.
  spdlog::details::registry::instance().set_tp(nullptr);
}

std::size_t get_dropped_log_line_count() {
  const auto thread_pool = spdlog::thread_pool();
  return thread_pool ? thread_pool->overrun_counter() : 0;
}

}  // namespace pomona::net
