#include "relay/poll_loop.hpp"

#include <gtest/gtest.h>

namespace pomona::relay {
namespace {

TEST(PollLoop, IteratesAfterAHandlerAndOtherwiseAtTheRequestedTime) {
  for (const bool busy_polls : {false, true}) {
    net::EventLoop loop;
    std::stop_source stop_source;
    std::vector<TimePoint> iteration_times;
    std::size_t iteration_count_at_task = 0;
    const auto run_iteration = [&] {
      iteration_times.push_back(Clock::now());
      if (iteration_times.size() == 2) loop.post_task([&] { iteration_count_at_task = iteration_times.size(); });
      if (iteration_times.size() == 3) stop_source.request_stop();
      return iteration_times.back() + 5ms;
    };
    run_poll_loop(loop, stop_source.get_token(), run_iteration, [&](TimePoint deadline) {
      while (busy_polls && !loop.run_ready_handlers(0s) && Clock::now() < deadline) {
      }
      return busy_polls;
    });
    EXPECT_GE(iteration_times.at(1) - iteration_times.at(0), 5ms) << busy_polls;
    EXPECT_EQ(iteration_count_at_task, 2U) << busy_polls;
  }
}

}  // namespace
}  // namespace pomona::relay
