// Logs the start and the end of each period in which the measured packet capacity makes the relay refuse setups.
#pragma once

#include <spdlog/spdlog.h>

#include <optional>

#include "control/status.hpp"

namespace pomona::relay {

class OverloadLogger {
 public:
  void log_changes(const control::PacketStatus& status, TimePoint now) {
    if (status.refused_call_count != refused_call_count_) {
      if (!initial_refused_call_count_) {
        initial_refused_call_count_ = refused_call_count_;
        spdlog::warn("event=packet_overload load={:.2f} packet_rate={} capacity={}", status.load, status.rate,
                     status.capacity.value_or(0));
      }
      refused_call_count_ = status.refused_call_count;
      refusal_time_ = now;
    } else if (initial_refused_call_count_ && now >= refusal_time_ + kEndDelay) {
      spdlog::info("event=packet_overload_ended refused_calls={}", refused_call_count_ - *initial_refused_call_count_);
      initial_refused_call_count_.reset();
    }
  }

 private:
  // At the limit, refusals alternate with admissions.
  static constexpr Duration kEndDelay = 10s;

  std::uint64_t refused_call_count_ = 0;
  TimePoint refusal_time_;
  // Set during a period.
  std::optional<std::uint64_t> initial_refused_call_count_;
};

}  // namespace pomona::relay
