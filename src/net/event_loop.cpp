#include "net/event_loop.hpp"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>

namespace pomona::net {

namespace asio = boost::asio;

struct EventLoop::State {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}
EventLoop::~EventLoop() = default;

void EventLoop::run() { state_->context.run(); }

std::jthread EventLoop::start_thread(const char* name) {
  return std::jthread([this, name](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), name);
    const std::stop_callback stop_loop(stop_token, [this] { post_task([this] { stop(); }); });
    run();
  });
}

bool EventLoop::run_ready_handlers(Duration timeout) {
  // Bounded, so that a busy socket cannot starve the caller's own work.
  constexpr int kMaxHandlerCount = 64;
  if (timeout > Duration::zero() && state_->context.run_one_for(timeout) == 0) return false;
  int count = 0;
  while (count < kMaxHandlerCount && state_->context.poll_one() != 0) ++count;
  return timeout > Duration::zero() || count > 0;
}

void EventLoop::post_task(std::function<void()> task) { asio::post(state_->context, std::move(task)); }
void EventLoop::stop() { state_->context.stop(); }
bool EventLoop::is_stopped() const { return state_->context.stopped(); }
asio::io_context& EventLoop::get_context() { return state_->context; }

struct Timer::State : std::enable_shared_from_this<State> {
  State(EventLoop& loop, std::function<void()> handler) : timer(loop.get_context()), handler(std::move(handler)) {}

  void start_wait(TimePoint deadline, std::optional<Duration> interval) {
    timer.expires_at(deadline);
    timer.async_wait([self = shared_from_this(), interval, wait_generation = ++generation](boost::system::error_code) {
      // A wait that had already completed when it was cancelled reports no error, so the error code does not suffice.
      if (wait_generation != self->generation) return;
      if (interval) self->start_wait(Clock::now() + *interval, interval);
      self->handler();
    });
  }

  asio::steady_timer timer;
  std::function<void()> handler;
  std::uint64_t generation = 0;
};

Timer::Timer(EventLoop& loop, std::function<void()> handler)
    : state_(std::make_shared<State>(loop, std::move(handler))) {}
Timer::~Timer() { cancel(); }

void Timer::schedule_at(TimePoint deadline) { state_->start_wait(deadline, std::nullopt); }
void Timer::schedule_every(Duration interval) { state_->start_wait(Clock::now() + interval, interval); }

void Timer::cancel() {
  ++state_->generation;
  state_->timer.cancel();
}

}  // namespace pomona::net
