#include "witness/journal_logger.hpp"

#include <array>

#include "net/logging.hpp"

namespace pomona::witness {

void JournalLogger::log_changes(const replication::JournalStatus& status, TimePoint now) {
  constexpr std::array kOriginNames{"none", "runtime_file", "disk_copy"};
  const auto group = to_underlying(group_);
  const bool was_loaded = std::exchange(is_loaded_, status.id != Incarnation{});
  if (!is_loaded_) {
    load_start_time_ = load_start_time_.value_or(now);
  } else if (!was_loaded) {
    if (!status.load_error.empty())
      spdlog::warn("event=journal_damaged group={} reason={:?}", group, status.load_error);
    spdlog::info("event=journal_loaded group={} origin={} journal={:016x} duration_ms={:.0f}", group,
                 kOriginNames.at(to_underlying(status.origin)), to_underlying(status.id),
                 to_milliseconds(now - std::exchange(load_start_time_, std::nullopt).value_or(now)));
  }
  if (has_write_error_ == !status.write_error.empty()) return;
  has_write_error_ = !has_write_error_;
  if (!has_write_error_) return spdlog::info("event=journal_write_resumed group={}", group);
  spdlog::error("event=journal_write_failed group={} reason={:?}", group, status.write_error);
}

}  // namespace pomona::witness
