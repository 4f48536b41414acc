#include "net/poll_loop.hpp"

#include <algorithm>

namespace pomona::net {

void run_poll_loop(EventLoop& loop, const std::stop_token& stop_token,
                   const std::function<TimePoint()>& run_iteration) {
  // A timer, because the event loop rounds its own timeout up to whole milliseconds. Setting it is a system call, so
  // it is only ever moved earlier.
  TimePoint timer_deadline = TimePoint::max();
  Timer timer(loop, [&] { timer_deadline = TimePoint::max(); });
  while (!stop_token.stop_requested()) {
    const TimePoint next_time = run_iteration();
    const TimePoint now = Clock::now();
    const TimePoint deadline = std::min(next_time, now + kMaxPollInterval);
    if (deadline > now && deadline < timer_deadline) timer.schedule_at(timer_deadline = deadline);
    loop.run_ready_handlers(deadline > now ? 1s : 0s);
  }
}

}  // namespace pomona::net
