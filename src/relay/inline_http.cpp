#include "relay/inline_http.hpp"

namespace pomona::relay {
namespace {

// The server's timers and the tasks that other threads post to it do not make its descriptor readable.
constexpr Duration kPollInterval = 2ms;

}  // namespace

void InlineHttp::poll_server(std::size_t response_count, TimePoint now) {
  policy_.record_responses(response_count);
  if (apply_policy(now) && (has_events_ || response_count > 0 || now >= last_poll_time_ + kPollInterval)) {
    run_handlers();
  }
}

bool InlineHttp::apply_policy(TimePoint now) {
  const bool is_inline = policy_.should_run_inline(now);
  if (is_inline && !event_descriptor_.is_open()) {
    event_descriptor_.assign(server_.get_event_descriptor());
    wait_for_events();
  } else if (!is_inline && event_descriptor_.is_open()) {
    has_events_ = false;
    event_descriptor_.release();
    server_.resume_threads();
  }
  return is_inline;
}

void InlineHttp::wait_for_events() {
  event_descriptor_.async_wait(boost::asio::posix::descriptor_base::wait_read, [this](boost::system::error_code error) {
    if (error || !event_descriptor_.is_open()) return;
    server_.clear_events();
    wait_for_events();
    has_events_ = true;
  });
}

void InlineHttp::run_handlers() {
  has_events_ = false;
  const TimePoint start_time = Clock::now();
  server_.poll_handlers(start_time + InlineHttpPolicy::kMaxPollDuration);
  last_poll_time_ = Clock::now();
  policy_.record_poll(start_time, last_poll_time_);
  apply_policy(last_poll_time_);
}

}  // namespace pomona::relay
