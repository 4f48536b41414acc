// Asio's event loop and timer, behind declarations that are cheap to compile.
//
// Every object of this module that takes an EventLoop must be used from the loop's thread only (or while the loop is
// not running), and destroyed before the loop. No handler is called after its object has been destroyed.
#pragma once

#include <functional>
#include <memory>

#include "common/time.hpp"

#include <thread>

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace pomona::net {

class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Runs handlers until stop().
  void run();
  // Calls run() on a new thread called `name`. Destroying the result lets the tasks posted so far finish, then stops
  // the loop.
  [[nodiscard]] std::jthread start_thread(const char* name);
  // Waits up to `timeout` for a handler, then runs the handlers that are ready. For a thread with its own main loop.
  // Returns whether it ran any.
  bool run_ready_handlers(Duration timeout);

  // These may be called from any thread.
  void post_task(std::function<void()> task);
  void stop();
  bool is_stopped() const;

  boost::asio::io_context& get_context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> handler);
  ~Timer();

  // Each of these replaces the previous schedule.
  void schedule_at(TimePoint deadline);
  void schedule_every(Duration interval);
  void cancel();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace pomona::net
