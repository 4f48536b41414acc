#pragma once

#include <stop_token>

#include "net/event_loop.hpp"

namespace pomona::net {

inline constexpr Duration kMaxPollInterval = 10ms;

// Until a stop is requested, calls `run_iteration` after each batch of the handlers of `loop`, at the time that it
// last returned, and at least every kMaxPollInterval.
void run_poll_loop(EventLoop& loop, const std::stop_token& stop_token, const std::function<TimePoint()>& run_iteration);

}  // namespace pomona::net
