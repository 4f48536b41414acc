#include "relay/event_log.hpp"

#include <spdlog/spdlog.h>

#include "api/status_json.hpp"

namespace pomona::relay {

void log_event(const control::Event& event) {
  using enum control::Event::Type;
  const std::string fields = fmt::format("event={} epoch={} cause={:?}", api::get_event_type_name(event.type),
                                         to_underlying(event.epoch), event.cause);
  const double duration_ms = to_milliseconds(event.duration);
  switch (event.type) {
    case takeover:
      return spdlog::warn("{} call_count={} duration_ms={:.1f}", fields, event.call_count, duration_ms);
    case repin:
      return spdlog::warn("{} engine={:?} call_count={} duration_ms={:.1f}", fields, event.subject, event.call_count,
                          duration_ms);
    case step_down:
      return spdlog::warn(fields);
    case engine_down:
      return spdlog::warn("{} engine={:?}", fields, event.subject);
    case engine_up:
      return spdlog::info("{} engine={:?}", fields, event.subject);
    // Thousands of these can occur at once, and would push the lines above out of the log queue.
    case call_reaped:
    case call_detached:
    case call_reattached:
    case call_wrong_source:
    case call_unpinned:
    case call_failed:
    case call_ended:
      return spdlog::debug("{} call={:?}", fields, event.subject);
  }
}

void log_notice(const failover::Notice& notice) {
  constexpr std::array kLevelBySeverity{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  spdlog::log(kLevelBySeverity.at(to_underlying(notice.severity)), notice.text);
}

}  // namespace pomona::relay
